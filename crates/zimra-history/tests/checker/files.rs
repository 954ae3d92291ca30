//! Reads of files.

use zimra_history::{Call, Reply, ViolationKind};
use zimra_protocol::ErrorCode;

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
