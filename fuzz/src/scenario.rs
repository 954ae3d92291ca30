//! Two users in two cells who use every kind of request. A step returns `None` if a request fails.

use zimra_protocol::api::{
    AccountRequest, ClientFrame, ConversationRequest, Credentials, MessageRange, Operation,
    PageQuery, Password, PostRequest, Request, Response, ServerFrame, SyncPosition,
};
use zimra_protocol::{IdempotencyKey, Token};

use crate::Cluster;

const PASSWORD: &str = "correct horse";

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
    let create = CreatePost { text: "ሰላም".into(), reply_to: None, attachments: Vec::new() };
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
        CreatePost { text: "reply".into(), reply_to: Some(post_id), attachments: Vec::new() },
        GetFeed { position: SyncPosition::Newest, limit: 2 },
        GetPost { post_id },
        ListReplies { post_id, page },
        ListPosts { account_id: Some(account_id), page },
        ListFollowing { page },
    ];
    execute_operations(cluster, reader.token, operations)?;
    execute_operations(cluster, author.token, [DeletePost { post_id }])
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
    let operations = [
        SendMessage { conversation_id: direct_id, text: "مرحبا".into(), options: None },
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
    execute_operations(cluster, admin.token, operations)
}

fn use_account(cluster: &mut Cluster, user: Credentials) -> Option<()> {
    use AccountRequest::*;
    let password = Password(PASSWORD.into());
    let sign_in = SignIn { handle: "amara".into(), password: password.clone(), source: 0 };
    execute_operation(cluster, None, sign_in)?;
    let operations = [
        UpdateProfile { display_name: Some("Amara".into()), bio: Some("bio".into()) },
        GetProfile { account_id: Some(user.account_id) },
        LookUpHandle { handle: "rafiq".into() },
        ListSessions,
        ChangePassword { current_password: password.clone(), password },
    ];
    execute_operations(cluster, user.token, operations)
}
