//! The timed requests. Each write is prepared so that it changes something.

use std::cell::Cell;

use anyhow::Result;
use tokio::process::Command;
use zimra_orbit::Location;
use zimra_protocol::api::AccountRequest::*;
use zimra_protocol::api::ConversationRequest::*;
use zimra_protocol::api::PostRequest::*;
use zimra_protocol::api::{MessageRange, PageQuery, Password, SyncPosition};

use super::fixture::{Fixture, generate_text};
use super::timer::RouteTimer;
use crate::cluster::find_executable;

const HANDLE: &str = "ada";
const PASSWORD: &str = "correct horse";
const NAME_BYTES: usize = 16;

pub(super) async fn measure_cases(fixture: &Fixture, timer: &mut RouteTimer) -> Result<()> {
    measure_credentials(fixture, timer).await?;
    // Feed pages come before follows, whose posts replace the feed's oldest entries.
    measure_posts(fixture, timer).await?;
    measure_profiles_and_relations(fixture, timer).await?;
    measure_messages(fixture, timer).await?;
    measure_conversations(fixture, timer).await?;
    timer.measure_subscription(&fixture.create_session(0)).await?;
    let mut command = Command::new(find_executable()?);
    let directory = fixture.cluster.admin.get_cluster().directory.get_root();
    command.args(["status", "--data-dir"]).arg(directory);
    timer.measure_command("`zimra status`", &mut command).await
}

/// Uses a new account, because an imported one has no password and no directory entry.
async fn measure_credentials(fixture: &Fixture, timer: &mut RouteTimer) -> Result<()> {
    let (client, Location { latitude, longitude, .. }) = (&fixture.client, Location::LAGOS);
    let user = &client.create_session(client.sign_up(HANDLE, PASSWORD).await?.token);
    let create_password = || Password(PASSWORD.to_owned());
    let sign_up = async || {
        let (handle, password) = (generate_text(NAME_BYTES), create_password());
        Ok(SignUp { handle, password, latitude, longitude, source: 0 })
    };
    timer.measure_write(user, sign_up).await?;
    timer.measure_read(user, LookUpHandle { handle: HANDLE.to_owned() }, None).await?;
    for _ in 1..fixture.size.session_count {
        client.sign_in(HANDLE, PASSWORD).await?;
    }
    // A retried sign-in opens a further session.
    let session_count = user.list_sessions().await?.len() as u32;
    timer.measure_read(user, ListSessions, session_count).await?;
    let change =
        ChangePassword { current_password: create_password(), password: create_password() };
    timer.measure_write(user, async || Ok(change.clone())).await?;
    let revoke_session = async || {
        Ok(RevokeSession { session_id: client.sign_in(HANDLE, PASSWORD).await?.token.session_id })
    };
    timer.measure_write(user, revoke_session).await?;
    let sign_in =
        async || Ok(SignIn { handle: HANDLE.to_owned(), password: create_password(), source: 0 });
    timer.measure_write(user, sign_in).await?;
    let user = &client.create_session(client.sign_in(HANDLE, PASSWORD).await?.token);
    timer
        .measure_write(user, async || Ok(CreateRecoveryCode { password: create_password() }))
        .await?;
    let recover_account = async || {
        let session = client.create_session(client.sign_in(HANDLE, PASSWORD).await?.token);
        let code = session.create_recovery_code(PASSWORD).await?;
        Ok(Recover { handle: HANDLE.to_owned(), code, password: create_password() })
    };
    timer.measure_write(user, recover_account).await
}

async fn measure_profiles_and_relations(fixture: &Fixture, timer: &mut RouteTimer) -> Result<()> {
    let (user, limit) = (&fixture.create_session(0), fixture.size.page_limit);
    let followed_id = fixture.get_account_id(1);
    let blocked_id = fixture.get_account_id(fixture.size.follow_count + 1);
    for account_id in [None, Some(followed_id)] {
        timer.measure_read(user, GetProfile { account_id }, None).await?;
    }
    let lookup = GetAccounts { account_ids: vec![followed_id], handles: Vec::new() };
    timer.measure_read(user, lookup, 1).await?;
    timer.measure_read(user, Export { cursor: None }, None).await?;
    let update_profile = async || {
        let [display_name, bio] = [NAME_BYTES; 2].map(generate_text).map(Some);
        Ok(UpdateProfile { display_name, bio })
    };
    timer.measure_write(user, update_profile).await?;
    let page = PageQuery { cursor: None, limit };
    timer.measure_read(user, ListFollowing { page }, limit).await?;
    timer.measure_read(user, ListBlocks { page }, limit).await?;
    for is_set in [false, true] {
        let set_following = async || {
            user.set_following(followed_id, !is_set).await?;
            Ok(SetFollowing { account_id: followed_id, is_following: is_set })
        };
        timer.measure_write(user, set_following).await?;
        let set_blocked = async || {
            user.set_blocked(blocked_id, !is_set).await?;
            Ok(SetBlocked { account_id: blocked_id, is_blocked: is_set })
        };
        timer.measure_write(user, set_blocked).await?;
    }
    Ok(())
}

async fn measure_posts(fixture: &Fixture, timer: &mut RouteTimer) -> Result<()> {
    let (user, limit) = (&fixture.create_session(0), fixture.size.page_limit);
    let (post_id, page) = (fixture.get_post_id(), PageQuery { cursor: None, limit });
    timer.measure_read(user, GetFeed { position: SyncPosition::Newest, limit }, limit).await?;
    let position = SyncPosition::Since(user.get_feed(SyncPosition::Newest, 1).await?.since_cursor);
    timer.measure_read(user, GetFeed { position, limit }, 0).await?;
    timer.measure_read(user, GetPost { post_id }, None).await?;
    timer.measure_read(user, ListReplies { post_id, page }, limit).await?;
    timer.measure_read(user, ListPosts { account_id: None, page }, limit).await?;
    let create_text = || generate_text(fixture.size.text_bytes);
    let create_post =
        async || Ok(CreatePost { text: create_text(), reply_to: None, attachments: Vec::new() });
    timer.measure_write(user, create_post).await?;
    let delete_post = async || {
        Ok(DeletePost { post_id: user.create_post(create_text(), None, None).await?.value.post_id })
    };
    let remove_reply = async || {
        let reply_id = user.create_post(create_text(), Some(post_id), None).await?.value.post_id;
        Ok(RemoveReply { post_id, reply_id })
    };
    timer.measure_write(user, remove_reply).await?;
    timer.measure_write(user, delete_post).await?;
    timer.measure_read(user, GetPosts { post_ids: vec![post_id] }, 1).await?;
    timer.measure_write(user, async || Ok(Repost { post_id, text: create_text() })).await?;
    for is_liked in [true, false] {
        let set_liked = async || {
            user.set_liked(post_id, !is_liked).await?;
            Ok(SetLiked { post_id, is_liked })
        };
        timer.measure_write(user, set_liked).await?;
    }
    timer.measure_read(user, ListLikes { page }, None).await?;
    timer.measure_read(user, ListNotifications { page }, None).await?;
    timer.measure_write(user, async || Ok(MarkNotificationsRead { sequence: 0 })).await
}

async fn measure_messages(fixture: &Fixture, timer: &mut RouteTimer) -> Result<()> {
    let (user, limit) = (&fixture.create_session(0), fixture.size.page_limit);
    let conversation_id = fixture.get_group_id();
    let middle_sequence = u64::from(fixture.size.message_count) / 2;
    for range in
        [MessageRange::Newest, MessageRange::After(0), MessageRange::Before(middle_sequence)]
    {
        timer.measure_read(user, ListMessages { conversation_id, range, limit }, limit).await?;
    }
    let create_text = || generate_text(fixture.size.text_bytes);
    let send_message =
        async || Ok(SendMessage { conversation_id, text: create_text(), options: None });
    timer.measure_write(user, send_message).await?;
    // Deletes from the oldest message on. The sends above ensure that there are enough.
    let deleted_count = Cell::new(0);
    let delete_message = async || {
        deleted_count.update(|count| count + 1);
        Ok(DeleteMessage { conversation_id, sequence: deleted_count.get() })
    };
    timer.measure_write(user, delete_message).await?;
    let mark_read = async || {
        let sent = fixture.create_session(1).send_message(conversation_id, "unread", None).await?;
        Ok(MarkRead { conversation_id, sequence: sent.value.sequence })
    };
    timer.measure_write(user, mark_read).await?;
    let send_target = async || {
        anyhow::Ok(user.send_message(conversation_id, "target", None).await?.value.sequence)
    };
    let edit_message = async || {
        Ok(EditMessage { conversation_id, sequence: send_target().await?, text: create_text() })
    };
    timer.measure_write(user, edit_message).await?;
    for emoji in [Some("👍"), None] {
        let set_reaction = async || {
            Ok(SetReaction {
                conversation_id,
                sequence: send_target().await?,
                emoji: emoji.map(Into::into),
            })
        };
        timer.measure_write(user, set_reaction).await?;
    }
    let set_positions = async || {
        let read_sequence = send_target().await?;
        Ok(SetPositions {
            items: vec![zimra_protocol::api::PositionUpdate {
                conversation_id,
                delivered_sequence: 0,
                read_sequence,
            }],
        })
    };
    timer.measure_write(user, set_positions).await?;
    timer
        .measure_write(user, async || {
            Ok(UpdateSettings { share_read_position: Some(true), conversations_from: None })
        })
        .await?;
    timer.measure_write(user, async || Ok(SetPushSubscription { subscription: None })).await?;
    timer.measure_read(user, GetPushStatus, None).await?;
    timer.measure_read(user, GetSettings, None).await
}

async fn measure_conversations(fixture: &Fixture, timer: &mut RouteTimer) -> Result<()> {
    let (user, limit) = (&fixture.create_session(0), fixture.size.page_limit);
    let since_cursor = user.list_conversations(SyncPosition::Newest, 1).await?.since_cursor;
    for (position, count) in [(SyncPosition::Newest, limit), (SyncPosition::Since(since_cursor), 0)]
    {
        timer
            .measure_read(
                user,
                ListConversations { position, limit, allow_unresolved: false },
                count,
            )
            .await?;
    }
    let (conversation_id, member_count) = (fixture.get_group_id(), fixture.size.member_count);
    timer.measure_read(user, GetConversation { conversation_id }, member_count).await?;
    for is_hidden in [Some(true), Some(false)] {
        let update_row = UpdateRow { conversation_id, is_hidden, muted_until: None };
        timer.measure_write(user, async || Ok(update_row.clone())).await?;
    }
    let set_title = async || Ok(SetTitle { conversation_id, title: generate_text(NAME_BYTES) });
    timer.measure_write(user, set_title).await?;
    let account_id = fixture.get_account_id(2);
    let add_member = async || {
        user.remove_member(conversation_id, account_id).await?;
        Ok(AddMember { conversation_id, account_id, role: None })
    };
    timer.measure_write(user, add_member).await?;
    let remove_member = async || {
        user.add_member(conversation_id, account_id, None).await?;
        Ok(RemoveMember { conversation_id, account_id })
    };
    timer.measure_write(user, remove_member).await?;
    let create_group = async || {
        let member_ids = (1..member_count).map(|number| fixture.get_account_id(number)).collect();
        Ok(CreateConversation { member_ids, title: Some(generate_text(NAME_BYTES)) })
    };
    timer.measure_write(user, create_group).await
}
