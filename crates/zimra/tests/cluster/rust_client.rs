//! Every typed method of `zimra-client`.

use std::time::Duration;

use futures::TryStreamExt;
use zimra_client::api::{EventBody, MessageContent, MessageRange, PageQuery, Role, SyncPosition};
use zimra_client::{
    AccountId, Client, Cluster, Error, ErrorCode, IdempotencyKey, Session, generate_key,
};

use crate::harness::{DHAKA, Environment, LAGOS, wait_until};
use crate::http::PASSWORD;

const FIRST_PAGE: PageQuery = PageQuery { cursor: None, limit: 10 };

fn create_client(environment: &Environment, location: &str) -> Client {
    let cluster = Cluster::open(environment.get_path("zimra-data")).unwrap();
    Client::new(&cluster, location.parse().unwrap()).unwrap().with_timeout(Client::DEFAULT_TIMEOUT)
}

pub(crate) async fn sign_up(
    environment: &Environment,
    handle: &str,
    location: &str,
) -> (AccountId, Session) {
    let client = create_client(environment, location);
    let credentials = client.sign_up(handle, PASSWORD).await.unwrap();
    (credentials.account_id, client.create_session(credentials.token))
}

#[tokio::test]
async fn account_methods_work() -> Result<(), Error> {
    let environment = Environment::new();
    let _server = environment.start_cluster("");
    let (ada_id, ada) = sign_up(&environment, "ada", LAGOS).await;
    let profile = ada.update_profile(Some("Ada".into()), Some("bio".into())).await?;
    assert_eq!((&*profile.account.display_name, &*profile.bio), ("Ada", "bio"));
    assert_eq!(ada.get_own_profile().await?, profile);
    assert_eq!(ada.get_profile(ada_id).await?, profile);
    assert_eq!(ada.look_up_handle("ADA").await?, profile);

    let refusal = ada.change_password("wrong one", "battery staple").await.unwrap_err();
    assert!(refusal.idempotency_key.is_some(), "a repeat by `with_key_of` would get a new key");
    ada.change_password(PASSWORD, "battery staple").await?;
    let session_id = ada.get_client().sign_in("ada", "battery staple").await?.token.session_id;
    assert!(ada.list_sessions().await?.iter().any(|session| session.session_id == session_id));
    ada.revoke_session(session_id).await?;
    assert!(ada.list_sessions().await?.iter().all(|session| session.session_id != session_id));
    Ok(())
}

#[tokio::test]
async fn post_methods_work() -> Result<(), Error> {
    let environment = Environment::new();
    let _server = environment.start_cluster("");
    let (ada_id, ada) = sign_up(&environment, "ada", LAGOS).await;
    let (rafi_id, rafi) = sign_up(&environment, "rafi", DHAKA).await;
    let key = Some(generate_key());
    let post = ada.create_post("post", None, key.clone()).await?.value;
    let text_key = key.as_ref().map(|key| IdempotencyKey::Text(key.to_string().into()));
    for key in [key, text_key] {
        assert_eq!(ada.create_post("post", None, key).await?.value, post);
    }
    assert_eq!(rafi.get_post(post.post_id).await?, post);
    let feed = ada.get_feed(SyncPosition::Newest, 10).await?;
    assert_eq!(rafi.list_posts(Some(ada_id), FIRST_PAGE).await?.items, feed.items);
    let reply = rafi.create_post("reply", Some(post.post_id), None).await?.value;
    assert_eq!(rafi.list_replies(post.post_id, FIRST_PAGE).await?.items, [reply]);
    ada.delete_post(post.post_id).await?;
    assert_eq!(ada.list_posts(None, FIRST_PAGE).await?.items, []);

    rafi.set_following(ada_id, true).await?;
    assert_eq!(rafi.list_following(FIRST_PAGE).await?.items[0].account_id, ada_id);
    ada.set_blocked(rafi_id, true).await?;
    assert_eq!(ada.list_blocks(FIRST_PAGE).await?.items[0].account_id, rafi_id);
    Ok(())
}

#[tokio::test]
async fn conversation_methods_work() -> Result<(), Error> {
    let environment = Environment::new();
    let _server = environment.start_cluster("");
    let (ada_id, ada) = sign_up(&environment, "ada", LAGOS).await;
    let (rafi_id, rafi) = sign_up(&environment, "rafi", DHAKA).await;
    let direct = ada.open_direct_conversation(rafi_id).await?.conversation_id;
    assert_eq!(rafi.open_direct_conversation(ada_id).await?.conversation_id, direct);
    let mut events = rafi.subscribe(None).await?;
    ada.send_message(direct, "hello", None).await?;
    let event = events.try_next().await?.unwrap();
    assert!(matches!(event.body, EventBody::Message(message) if message.sender_id == ada_id));
    assert_eq!(events.get_cursor(), Some(event.cursor));
    rafi.mark_read(direct, 1).await?;
    assert_eq!(rafi.list_conversations(SyncPosition::Newest, 10).await?.items[0].read_sequence, 1);

    let group = ada.create_group(vec![rafi_id], "old", None).await?.conversation_id;
    ada.send_message(group, "hello", None).await?;
    ada.delete_message(group, 1).await?;
    ada.add_member(group, rafi_id, Some(Role::Admin)).await?;
    ada.remove_member(group, rafi_id).await?;
    assert_eq!(ada.set_title(group, "new").await?, ada.get_conversation(group).await?);
    let messages = ada.list_messages(group, MessageRange::After(0), 10).await?.items;
    let expected = [
        MessageContent::Deleted,
        MessageContent::RoleChanged { account: rafi_id, role: Role::Admin },
        MessageContent::MemberRemoved { account: rafi_id },
        MessageContent::TitleChanged("new".into()),
    ];
    assert_eq!(messages.into_iter().map(|message| message.content).collect::<Vec<_>>(), expected);
    Ok(())
}

#[tokio::test]
async fn default_timeout_fails_no_write_across_handoffs() -> Result<(), Error> {
    let environment = Environment::new();
    let _server = environment.start_cluster("");
    let (_, ada) = sign_up(&environment, "ada", LAGOS).await;
    let cluster = Cluster::open(environment.get_path("zimra-data")).unwrap();
    let client = Client::new(&cluster, LAGOS.parse().unwrap()).unwrap();
    let session = client.create_session(ada.get_token());
    let mut post_count = session.get_own_profile().await?.post_count;
    while client.list_satellite_changes().len() < 2 {
        session.create_post("text", None, None).await?;
        post_count += 1;
        assert!(post_count < 1200, "the client does not change satellites");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(session.get_own_profile().await?.post_count, post_count);
    Ok(())
}

#[tokio::test]
async fn oversized_request_leaves_connection_open() -> Result<(), Error> {
    let environment = Environment::new();
    let _server = environment.start_cluster("--time-scale 0.001");
    let (_, ada) = sign_up(&environment, "ada", LAGOS).await;
    // The satellite refuses the shorter texts, and the client those that do not fit in a frame.
    for text_bytes in 256 * 1024 - 80..256 * 1024 {
        let error = ada.create_post("a".repeat(text_bytes), None, None).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::TooLarge);
    }
    ada.create_post("a", None, None).await?;
    assert_eq!(ada.get_client().get_connection_error(), None);
    Ok(())
}

#[test]
fn client_connects_without_a_request_to_wake_it() {
    let environment = Environment::new();
    let _server = environment.start_cluster("--time-scale 0.001");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _guard = runtime.enter();
    let client = create_client(&environment, LAGOS);
    wait_until("the client is connected", || client.is_connected());
    assert_eq!(client.get_statistics().failover_count, 0);
}
