use zimra_history::{Call, Content, Digest, FeedPosition, Reply, Translator};
use zimra_protocol::api::{
    AccountSummary, ConversationRequest, FeedPage, Message, MessageContent, Operation, Post,
    Request, Response,
};
use zimra_protocol::codec::Encoded;
use zimra_protocol::{AccountKey, Cursor, IdCipher, PostKey, Timestamp};

use crate::builder::*;

#[test]
fn acknowledgement_matches_its_send_only_with_the_same_sender_and_text() {
    let cipher = IdCipher::new([7; 16]);
    let translator = Translator::new(cipher.clone());
    let conversation_id = cipher.encrypt_conversation(CONVERSATION);
    let send =
        ConversationRequest::SendMessage { conversation_id, text: "hello".into(), options: None };
    let idempotency_key = Some("key".parse().unwrap());
    let request =
        Request { token: None, idempotency_key, operation: Operation::Conversation(send) };
    let call = translator.translate_request(ALICE, &request);
    let Call::Append { stream: MESSAGES, digest, .. } = call else { panic!("{call:?}") };

    let is_match = |sender: AccountKey, text: &str| {
        let message = Message {
            details: None,
            conversation_id,
            sequence: 1,
            sender_id: cipher.encrypt_account(sender),
            content: MessageContent::Text(text.into()),
            created_at: Timestamp(0),
            idempotency_key: None,
        };
        let reply = translator.translate_result(&call, &Ok(Response::Message(message, None)));
        matches!(reply, Reply::Appended { entry, .. } if entry.content == Content::Text(digest))
    };
    assert!(is_match(ALICE, "hello"));
    assert!(!is_match(ALICE, "hello "));
    assert!(!is_match(BOB, "hello"));
    assert_eq!(translator.translate_result(&call, &Ok(Response::Done)), Reply::Malformed);
}

#[test]
fn feed_page_yields_the_key_author_and_text_of_each_post() {
    let (cipher, key) = (IdCipher::new([7; 16]), PostKey { author: BOB, sequence: 3 });
    let (account_id, post_id) = (cipher.encrypt_account(BOB), cipher.encrypt_post(key));
    let author = AccountSummary { account_id, handle: "bob".into(), display_name: "Bob".into() };
    let post = Post {
        counts: None,
        repost_of: None,
        attachments: Vec::new(),
        post_id,
        author,
        text: "hello".into(),
        reply_to: Some(post_id),
        created_at: Timestamp(9),
    };
    let page = FeedPage {
        items: Encoded::new(&vec![post; 2]),
        next_cursor: None,
        since_cursor: Cursor([0; 16]),
        has_more: false,
        removed_post_ids: Vec::new(),
    };
    let (call, result) = (Call::GetFeed(FeedPosition::Newest), Ok(Response::Feed(page)));
    let Reply::Feed { posts, .. } = Translator::new(cipher).translate_result(&call, &result) else {
        panic!("the page is malformed");
    };
    assert_eq!(posts, [(key, Digest::new(account_id, b"hello")); 2]);
}
