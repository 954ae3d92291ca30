//! Two users in two cells who use the API's requests. A step returns `None` if a request fails.

use std::time::Duration;

use zimra_protocol::api::{
    AccountRequest, Attachment, ClientFrame, ContactPolicy, ConversationRequest, ConversationState,
    Credentials, FileBytes, FileDescriptor, MediaPurpose, MediaRequest, MessageRange, Operation,
    PageQuery, Password, PositionUpdate, PostRequest, Request, Response, SendOptions, ServerFrame,
    SyncPosition,
};
use zimra_protocol::moderation::{ReportReason, Target};
use zimra_protocol::{IdempotencyKey, MediaId, Token};

use crate::Cluster;

const PASSWORD: &str = "correct horse";
const NOTIFICATION_DELAY: Duration = Duration::from_secs(1);

/// Runs the whole scenario.
pub fn run_scenario(cluster: &mut Cluster) -> Option<()> {
    let first = sign_up(cluster, "amara", 6.52, 3.38)?;
    let second = sign_up(cluster, "rafiq", 23.81, 90.41)?;
    use_posts(cluster, first, second)?;
    use_conversations(cluster, first, second)?;
    use_account(cluster, first)?;
    let token = second.token;
    cluster.exchange_frame(ClientFrame::Subscribe {
        id: 0,
        token,
        since: None,
        is_resumed: false,
        credit_bytes: u32::MAX,
        backlog_limit: None,
    })?;
    Some(())
}

fn execute_operation(
    cluster: &mut Cluster,
    token: impl Into<Option<Token>>,
    operation: impl Into<Operation>,
) -> Option<Response> {
    let id = cluster.client_frames.len() as u64 + 1;
    let idempotency_key = Some(IdempotencyKey::Text(id.to_string().into()));
    let request = Request { token: token.into(), idempotency_key, operation: operation.into() };
    match cluster.exchange_frame(ClientFrame::Request { id, request, elapsed_ms: 0 })? {
        ServerFrame::Response { result, .. } => result.ok(),
        _ => None,
    }
}

fn execute_operations(
    cluster: &mut Cluster,
    token: Token,
    operations: impl IntoIterator<Item: Into<Operation>>,
) -> Option<()> {
    operations.into_iter().try_for_each(|next| execute_operation(cluster, token, next).map(drop))
}

fn sign_up(
    cluster: &mut Cluster,
    handle: &str,
    latitude: f64,
    longitude: f64,
) -> Option<Credentials> {
    let (handle, password) = (handle.into(), Password(PASSWORD.into()));
    let request = AccountRequest::SignUp { handle, password, latitude, longitude, source: 0 };
    match execute_operation(cluster, None, request)? {
        Response::Credentials(credentials) => Some(credentials),
        _ => None,
    }
}

fn use_posts(cluster: &mut Cluster, author: Credentials, reader: Credentials) -> Option<()> {
    use PostRequest::*;
    let attachments = vec![Attachment::new(upload_file(cluster, author, MediaPurpose::Post)?)];
    let create = CreatePost { text: "ሰላም".into(), reply_to: None, attachments };
    let Response::Post(post, _) = execute_operation(cluster, author.token, create)? else {
        return None;
    };
    let (post_id, account_id) = (post.decode().ok()?.post_id, author.account_id);
    let page = PageQuery { cursor: None, limit: 2 };
    let operations = [
        SetBlocked { account_id, is_blocked: true },
        ListBlocks { page },
        SetBlocked { account_id, is_blocked: false },
        SetFollowing { account_id, is_following: true },
        CreatePost {
            text: "reply to @amara".into(),
            reply_to: Some(post_id),
            attachments: Vec::new(),
        },
        GetFeed { position: SyncPosition::Newest, limit: 2 },
        GetPost { post_id },
        ListReplies { post_id, page },
        ListPosts { account_id: Some(account_id), page },
        ListFollowing { page },
        FollowWithBackfill { account_id, backfill_count: 1 },
        Repost { post_id, text: String::new() },
        GetPosts { post_ids: vec![post_id] },
        SetLiked { post_id, is_liked: true },
        ListLikes { page },
    ];
    execute_operations(cluster, reader.token, operations)?;
    let (target, reason) = (Target::Post(post_id), ReportReason::Spam);
    let report = AccountRequest::Report { target, reason, comment: "comment".into() };
    execute_operation(cluster, reader.token, report)?;
    cluster.advance_time(NOTIFICATION_DELAY);
    let operations = [
        ListFollowers { page },
        ListNotifications { page },
        MarkNotificationsRead { sequence: 1 },
        DeletePost { post_id },
    ];
    execute_operations(cluster, author.token, operations)
}

fn upload_file(
    cluster: &mut Cluster,
    owner: Credentials,
    purpose: MediaPurpose,
) -> Option<MediaId> {
    use MediaRequest::*;
    let content = b"content";
    let file = FileDescriptor::new("image/png".parse().ok()?, content);
    let mut get_upload = |request| match execute_operation(cluster, owner.token, request)? {
        Response::Upload(upload) => Some(Some(upload)),
        _ => Some(None),
    };
    let upload_id = get_upload(CreateUpload { purpose, file, content: None })??.upload_id;
    get_upload(WritePart { upload_id, offset: 0, bytes: FileBytes(content[..].into()) })?;
    get_upload(GetUpload { upload_id })?;
    let media_id = get_upload(CompleteUpload { upload_id })??.media?.media_id;
    execute_operation(cluster, owner.token, ReadMedia { media_id, offset: 1, limit_bytes: 4 })?;
    Some(media_id)
}

fn use_conversations(cluster: &mut Cluster, admin: Credentials, member: Credentials) -> Option<()> {
    use ConversationRequest::*;
    let account_id = member.account_id;
    let mut create_conversation = |title| {
        let create = CreateConversation { member_ids: vec![account_id], title };
        match execute_operation(cluster, admin.token, create)? {
            Response::Conversation(conversation) => Some(conversation.conversation_id),
            _ => None,
        }
    };
    let direct_id = create_conversation(None)?;
    let conversation_id = create_conversation(Some("group".into()))?;
    let attachments = vec![Attachment::new(upload_file(cluster, admin, MediaPurpose::Message)?)];
    let options = SendOptions { reply_to_sequence: Some(1), read_sequence: Some(1), attachments };
    let position =
        PositionUpdate { conversation_id: direct_id, delivered_sequence: 2, read_sequence: 1 };
    let (state, allow_unresolved) = (ConversationState::Hidden, true);
    let operations = [
        SendMessage { conversation_id: direct_id, text: "مرحبا".into(), options: None },
        SendMessage {
            conversation_id: direct_id,
            text: "quote".into(),
            options: options.into_field(),
        },
        EditMessage { conversation_id: direct_id, sequence: 1, text: "edit".into() },
        SetReaction { conversation_id: direct_id, sequence: 1, emoji: Some("👍".into()) },
        SetPositions { items: vec![position] },
        UpdateRow { conversation_id: direct_id, is_hidden: Some(true), muted_until: None },
        ListConversationsInState {
            state,
            position: SyncPosition::Newest,
            limit: 2,
            allow_unresolved,
        },
        SendMessage { conversation_id, text: "নমস্কার".into(), options: None },
        SetTitle { conversation_id, title: "title".into() },
        RemoveMember { conversation_id, account_id },
        AddMember { conversation_id, account_id, role: None },
        DeleteMessage { conversation_id, sequence: 1 },
        MarkRead { conversation_id, sequence: 2 },
        ListMessages { conversation_id, range: MessageRange::After(0), limit: 3 },
        ListConversations { position: SyncPosition::Newest, limit: 2, allow_unresolved: false },
        GetConversation { conversation_id },
    ];
    execute_operations(cluster, admin.token, operations)?;
    let Response::InviteToken(token) =
        execute_operation(cluster, admin.token, CreateInvite { conversation_id })?
    else {
        return None;
    };
    execute_operations(cluster, member.token, [GetInvite { token }, AcceptInvite { token }])?;
    execute_operations(cluster, admin.token, [RevokeInvite { conversation_id }])
}

fn use_account(cluster: &mut Cluster, user: Credentials) -> Option<()> {
    use AccountRequest::*;
    let password = Password(PASSWORD.into());
    let sign_in = SignIn { handle: "amara".into(), password: password.clone(), source: 0 };
    execute_operation(cluster, None, sign_in)?;
    let media_id = upload_file(cluster, user, MediaPurpose::Avatar)?;
    let operations = [
        MediaRequest::SetAvatar { media_id: Some(media_id) },
        MediaRequest::DeleteMedia { media_id },
    ];
    execute_operations(cluster, user.token, operations)?;
    let operations = [
        UpdateProfile { display_name: Some("Amara".into()), bio: Some("bio".into()) },
        GetProfile { account_id: Some(user.account_id) },
        LookUpHandle { handle: "rafiq".into() },
        ListSessions,
        GetAccounts { account_ids: vec![user.account_id], handles: vec!["rafiq".into()] },
        SearchAccounts { prefix: "raf".into(), limit: 2 },
        UpdateSettings {
            share_read_position: Some(false),
            conversations_from: Some(ContactPolicy::Following),
        },
        GetSettings,
        GetPushStatus,
        SetPushSubscription { subscription: None },
        Export { cursor: None },
        CreateRecoveryCode { password: password.clone() },
        ChangePassword { current_password: password.clone(), password },
    ];
    execute_operations(cluster, user.token, operations)
}
