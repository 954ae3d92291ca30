//! What the final reads must cover.

use zimra_history::{Call, ConversationRow, FeedPosition, Reply, Unchecked, ViolationKind};
use zimra_protocol::api::MessageRange;
use zimra_protocol::{ErrorCode, PostKey};

use crate::builder::{
    ALICE, BOB, CONVERSATION, History, MESSAGES, create_entry, create_fingerprint,
};

const POST: PostKey = PostKey { author: BOB, sequence: 1 };
const REFUSAL: Reply = Reply::Failed(ErrorCode::Unavailable);

fn get_unchecked(history: &History) -> Unchecked {
    history.assert_violations(&[]);
    history.run_checker().statistics.unchecked
}

#[test]
fn each_kind_of_write_is_unchecked_until_a_final_read_returns_it() {
    let (mut history, [file, content]) = (History::default(), [1, 2].map(create_fingerprint));
    history.append_text(ALICE, MESSAGES, 1, 1);
    history.push(ALICE, Call::DeclareFile { content }, Reply::File(file));
    history.push(ALICE, Call::SetLiked { post: POST, is_liked: true }, Reply::Done);
    history.push(ALICE, Call::MarkRead { conversation: CONVERSATION, sequence: 1 }, Reply::Done);
    let row = ConversationRow {
        conversation: CONVERSATION,
        last_sequence: 1,
        read_sequence: 1,
        peer_positions: Default::default(),
        last_entry: None,
    };
    let reads = [
        (
            Call::ListMessages { conversation: CONVERSATION, range: MessageRange::Newest },
            Reply::Messages { entries: vec![create_entry(1, 1)], has_more: false },
        ),
        (Call::ReadFile { owner: ALICE, file }, Reply::FileContent(Some(content))),
        (
            Call::ListLikes { is_first_page: true },
            Reply::Likes { posts: vec![POST], has_more: false },
        ),
        (
            Call::ListConversations { is_first_page: true },
            Reply::Conversations { rows: vec![row], has_more: false },
        ),
    ];
    reads.iter().for_each(|(call, reply)| _ = history.push(ALICE, *call, reply.clone()));
    assert_eq!(get_unchecked(&history).write_count, 4);

    history.push(ALICE, Call::StartReadBack, Reply::Done);
    for (expected, (call, reply)) in (0..4).rev().zip(reads) {
        history.push(ALICE, call, REFUSAL);
        assert!(history.run_checker().statistics.unchecked.write_count >= expected);
        history.push(ALICE, call, reply);
        assert_eq!(get_unchecked(&history).write_count, expected, "{call:?}");
    }
}

#[test]
fn like_that_a_whole_pass_lacks_is_lost() {
    let mut history = History::default();
    history.push(ALICE, Call::SetLiked { post: POST, is_liked: true }, Reply::Done);
    history.push(ALICE, Call::StartReadBack, Reply::Done);
    let create_page = |has_more| Reply::Likes { posts: Vec::new(), has_more };
    history.push(ALICE, Call::ListLikes { is_first_page: true }, create_page(true));
    assert_eq!(get_unchecked(&history).write_count, 1);
    history.push(ALICE, Call::ListLikes { is_first_page: false }, create_page(false));
    history.assert_violations(&[ViolationKind::LostWrite]);
}

#[test]
fn reader_is_unchecked_until_its_settled_reads_are_answered() {
    let (load, since_cursor) = (Call::GetFeed(FeedPosition::Newest), create_fingerprint(1));
    let page = Reply::Feed { posts: Vec::new(), next_cursor: None, since_cursor, has_more: false };
    let (mut history, list) = (History::default(), Call::ListConversations { is_first_page: true });
    for (call, reply, expected) in [
        (load, page.clone(), 1),
        (Call::StartSettledReads, Reply::Done, 1),
        (load, REFUSAL, 1),
        (load, page, 0),
        (list, REFUSAL, 1),
        (list, Reply::Conversations { rows: Vec::new(), has_more: false }, 0),
    ] {
        history.push(ALICE, call, reply);
        assert_eq!(get_unchecked(&history).reader_count, expected, "{call:?}");
    }
}
