//! Reads of files.

use zimra_history::{Call, Reply, StreamKey, ViolationKind};
use zimra_protocol::ErrorCode;
use zimra_protocol::api::MessageRange;

use crate::builder::{
    ALICE, BOB, History, MESSAGES, create_digest, create_entry, create_fingerprint,
};

const NOT_FOUND: Reply = Reply::Failed(ErrorCode::NotFound);

/// Alice sends file 1, whose content is 2, as message 1.
fn send_file() -> History {
    let (mut history, [file, content]) = (History::default(), [1, 2].map(create_fingerprint));
    history.push(ALICE, Call::DeclareFile { content }, Reply::File(file));
    let (key, digest, attachment) = (file, create_digest(1), Some(file));
    let call = Call::Append {
        stream: MESSAGES,
        key,
        digest,
        kind: zimra_history::AppendKind::Plain,
        attachment,
    };
    history.push(ALICE, call, Reply::Appended { entry: create_entry(1, 1), receipt: None });
    history
}

fn read_file(mut history: History, reply: Reply) -> History {
    history.push(BOB, Call::ReadFile { owner: ALICE, file: create_fingerprint(1) }, reply);
    history
}

fn create_content(number: u32) -> Reply {
    Reply::FileContent(Some(create_fingerprint(number)))
}

#[test]
fn file_must_have_its_declared_content() {
    read_file(send_file(), create_content(2)).assert_violations(&[]);
    read_file(send_file(), create_content(3)).assert_violations(&[ViolationKind::WrongText]);
    read_file(send_file(), NOT_FOUND).assert_violations(&[ViolationKind::LostWrite]);
}

#[test]
fn unanswered_deletion_of_a_message_removes_no_file_while_that_message_is_live() {
    let StreamKey::Conversation(conversation) = MESSAGES else { panic!("expected a conversation") };
    let mut history = send_file();
    history.push(ALICE, Call::Delete { stream: MESSAGES, sequence: 1 }, Reply::Unanswered);
    let mut history = read_file(history, NOT_FOUND);
    let page = Reply::Messages { entries: vec![create_entry(1, 1)], has_more: false };
    history.push(ALICE, Call::ListMessages { conversation, range: MessageRange::Newest }, page);
    history.assert_violations(&[ViolationKind::LostWrite]);
}

#[test]
fn file_is_gone_exactly_after_its_deletion_or_that_of_its_message() {
    for call in
        [Call::DeleteFile(create_fingerprint(1)), Call::Delete { stream: MESSAGES, sequence: 1 }]
    {
        let delete_file = |reply| {
            let mut history = send_file();
            history.push(ALICE, call, reply);
            history
        };
        for reply in [NOT_FOUND, create_content(2)] {
            read_file(delete_file(Reply::Unanswered), reply).assert_violations(&[]);
        }
        read_file(delete_file(Reply::Done), NOT_FOUND).assert_violations(&[]);
        read_file(delete_file(Reply::Done), create_content(2))
            .assert_violations(&[ViolationKind::BackwardRead]);
        read_file(delete_file(Reply::Failed(ErrorCode::Overloaded)), NOT_FOUND)
            .assert_violations(&[ViolationKind::LostWrite]);
    }
}
