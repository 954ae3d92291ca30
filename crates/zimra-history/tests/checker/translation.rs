use zimra_history::{Call, Content, Reply, Translator};
use zimra_protocol::api::{
    ConversationRequest, Message, MessageContent, Operation, Request, Response,
};
use zimra_protocol::{AccountKey, IdCipher, Timestamp};

use crate::builder::*;

#[test]
fn acknowledgement_matches_its_send_only_with_the_same_sender_and_text() {
    let cipher = IdCipher::new([7; 16]);
    let translator = Translator::new(cipher.clone());
    let conversation_id = cipher.encrypt_conversation(CONVERSATION);
    let send = ConversationRequest::SendMessage { conversation_id, text: "hello".into() };
    let idempotency_key = Some("key".parse().unwrap());
    let request =
        Request { token: None, idempotency_key, operation: Operation::Conversation(send) };
    let call = translator.translate_request(ALICE, &request);
    let Call::Append { stream: MESSAGES, digest, .. } = call else { panic!("{call:?}") };

    let is_match = |sender: AccountKey, text: &str| {
        let message = Message {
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
