//! The random requests of a signed-in device.

use std::cell::Cell;

use strum::VariantArray;
use zimra_protocol::api::{
    AccountRequest, ConversationRequest, MessageRange, Operation, PageQuery, PostRequest, Request,
    Response, Role, SyncPosition,
};
use zimra_protocol::limits::MAX_TEXT_BYTES;
use zimra_protocol::{AccountId, Cursor};

use super::Session;
use crate::checks::{CONFLICTING_TEXT, format_write_tag};
use crate::random::Random;
use crate::simulation::Simulation;

#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub(crate) enum Action {
    Roam,
    LookUpHandle,
    SetDisplayName,
    CreatePost,
    CreateReply,
    DeletePost,
    GetPost,
    ListPosts,
    ListReplies,
    GetFeed,
    Follow,
    Unfollow,
    SetBlocked,
    OpenDirectConversation,
    CreateGroup,
    ListConversations,
    DeleteMessage,
    SendMessage,
    ListMessages,
    GetConversation,
    MarkRead,
    SetTitle,
    AddMember,
    RemoveMember,
}

impl Action {
    /// The actions that every seed has.
    pub(crate) const BASE_MIX: &[Self] = &[
        Self::OpenDirectConversation,
        Self::SendMessage,
        Self::SendMessage,
        Self::SendMessage,
        Self::SendMessage,
        Self::ListMessages,
        Self::ListMessages,
        Self::ListConversations,
        Self::Follow,
        Self::CreatePost,
        Self::GetFeed,
        Self::GetFeed,
    ];
}

/// The cursors of a device's latest pages.
#[derive(Default)]
pub(super) struct Cursors {
    feed: PageCursors,
    conversations: PageCursors,
}

#[derive(Default)]
struct PageCursors {
    next: Cell<Option<Cursor>>,
    since: Cell<Option<Cursor>>,
}

impl PageCursors {
    fn record_page(&self, next_cursor: Option<Cursor>, since_cursor: Cursor) {
        self.next.set(next_cursor);
        self.since.set(Some(since_cursor));
    }

    fn choose_position(&self, random: &Random) -> SyncPosition {
        let before = self.next.get().map(SyncPosition::Before);
        let since = self.since.get().map(SyncPosition::Since);
        random.choose_item(&[None, before, since]).unwrap_or(SyncPosition::Newest)
    }
}

impl Session {
    pub(super) async fn run_actions(&self) -> Result<(), String> {
        let simulation = &self.device.simulation;
        let Simulation { random, parameters, workload, .. } = &**simulation;
        while !workload.is_stopping.get() {
            let operation = match parameters.has_rich_actions && random.draw_bool(0.3) {
                true => self.build_rich_request().map(Operation::from),
                false => self.build_operation(random.choose_item(&parameters.actions)),
            };
            if let Some(operation) = operation {
                self.perform_request(self.device.build_request(operation)).await?;
            }
            simulation.sleep_for(random.draw_duration(0..parameters.max_action_interval_ms)).await;
            simulation.wait_until(|| !simulation.cluster.borrow().is_stopped()).await;
        }
        Ok(())
    }

    pub(super) async fn perform_request(&self, mut request: Request) -> Result<(), String> {
        let random = &self.device.simulation.random;
        let is_retried = request.operation.is_write() && random.draw_bool(0.7);
        let max_retry_count = if is_retried { u32::MAX } else { 0 };
        self.record_positions(&request.operation, false);
        let Ok(response) = self.device.send_request(&request, max_retry_count).await else {
            return Ok(());
        };
        self.record_positions(&request.operation, true);
        let is_message = matches!(response, Response::Message(..));
        self.record_response(&request, response)?;
        if is_message && random.draw_bool(0.2) {
            // The sender's inbox row may not be committed yet.
            let (position, limit) = (SyncPosition::Newest, self.choose_limit());
            let list =
                ConversationRequest::ListConversations { position, limit, allow_unresolved: false };
            _ = self.device.send_request(&self.device.build_request(list), 0).await;
        }
        if let Operation::Post(PostRequest::CreatePost { text, .. })
        | Operation::Conversation(ConversationRequest::SendMessage { text, .. }) =
            &mut request.operation
            && random.draw_bool(0.03)
        {
            *text = CONFLICTING_TEXT.into();
            if let Ok(response) = self.device.send_request(&request, 0).await {
                return Err(format!("a key was reused with other text, and got {response:?}"));
            }
        }
        Ok(())
    }

    fn record_response(&self, request: &Request, response: Response) -> Result<(), String> {
        let user = &self.user;
        match response {
            Response::Post(post, _) if request.operation.is_write() => {
                let post_id = post.decode().map_err(|error| error.to_string())?.post_id;
                user.posts.borrow_mut().push(post_id);
                self.device.simulation.workload.posts.borrow_mut().push(post_id);
            }
            Response::InviteToken(token) => {
                self.device.simulation.workload.invites.borrow_mut().push(token)
            }
            Response::Feed(page) => {
                self.cursors.feed.record_page(page.next_cursor, page.since_cursor)
            }
            Response::Message(message, _) => {
                user.record_sequence(message.conversation_id, message.sequence);
                if let Operation::Conversation(ConversationRequest::SendMessage { .. }) =
                    request.operation
                {
                    user.messages.borrow_mut().push((message.conversation_id, message.sequence));
                }
            }
            Response::Conversation(row) => {
                user.record_sequence(row.conversation_id, row.last_sequence);
            }
            Response::Conversations(page) => {
                self.cursors.conversations.record_page(page.next_cursor, page.since_cursor);
                for row in page.items {
                    user.record_sequence(row.conversation_id, row.last_sequence);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns `None` if the action needs no request, or something that does not exist yet.
    fn build_operation(&self, action: Action) -> Option<Operation> {
        let Simulation { random, parameters, workload, .. } = &*self.device.simulation;
        match action {
            Action::Roam => {
                self.device.cell.set(random.choose_item(&parameters.locations).to_cell());
                None
            }
            Action::LookUpHandle => {
                let handle = random.choose_item(&workload.sessions.borrow()).user.handle.clone();
                Some(AccountRequest::LookUpHandle { handle }.into())
            }
            Action::SetDisplayName => {
                let display_name = Some(format!("Name {}", workload.allocate_number()));
                Some(AccountRequest::UpdateProfile { display_name, bio: None }.into())
            }
            _ => (self.build_post_request(action).map(Operation::from))
                .or_else(|| self.build_inbox_request(action).map(Operation::from))
                .or_else(|| self.build_conversation_request(action).map(Operation::from)),
        }
    }

    fn build_post_request(&self, action: Action) -> Option<PostRequest> {
        let Simulation { random, workload, .. } = &*self.device.simulation;
        let choose_post = || random.try_choose_item(&workload.posts.borrow());
        let page = PageQuery { cursor: None, limit: self.choose_limit() };
        Some(match action {
            Action::CreatePost => PostRequest::CreatePost {
                text: self.generate_text(),
                reply_to: None,
                attachments: Vec::new(),
            },
            Action::CreateReply => PostRequest::CreatePost {
                reply_to: Some(choose_post()?),
                text: self.generate_text(),
                attachments: Vec::new(),
            },
            Action::DeletePost => PostRequest::DeletePost {
                post_id: random.try_choose_item(&self.user.posts.borrow())?,
            },
            Action::GetPost => PostRequest::GetPost { post_id: choose_post()? },
            Action::ListPosts => {
                let account_id = self.choose_peer().filter(|_| random.draw_bool(0.5));
                PostRequest::ListPosts { account_id, page }
            }
            Action::ListReplies => PostRequest::ListReplies { post_id: choose_post()?, page },
            Action::GetFeed => PostRequest::GetFeed {
                position: self.cursors.feed.choose_position(random),
                limit: page.limit,
            },
            Action::Follow | Action::Unfollow => PostRequest::SetFollowing {
                account_id: self.choose_peer()?,
                is_following: action == Action::Follow,
            },
            Action::SetBlocked => PostRequest::SetBlocked {
                account_id: self.choose_peer()?,
                is_blocked: random.draw_bool(0.15),
            },
            _ => return None,
        })
    }

    fn build_inbox_request(&self, action: Action) -> Option<ConversationRequest> {
        let random = &self.device.simulation.random;
        Some(match action {
            Action::OpenDirectConversation => ConversationRequest::CreateConversation {
                member_ids: vec![self.choose_peer()?],
                title: None,
            },
            // Few groups, so that each gets many messages.
            Action::CreateGroup if self.user.conversations.borrow().len() < 5 => {
                let peers = Some(self.list_peers()).filter(|peers| !peers.is_empty())?;
                let member_ids = random.choose_subset(&peers, 0.6);
                ConversationRequest::CreateConversation { member_ids, title: Some("Group".into()) }
            }
            Action::ListConversations => ConversationRequest::ListConversations {
                position: self.cursors.conversations.choose_position(random),
                limit: self.choose_limit(),
                allow_unresolved: false,
            },
            Action::DeleteMessage => {
                let (conversation_id, sequence) =
                    random.try_choose_item(&self.user.messages.borrow())?;
                ConversationRequest::DeleteMessage { conversation_id, sequence }
            }
            _ => return None,
        })
    }

    fn build_conversation_request(&self, action: Action) -> Option<ConversationRequest> {
        let Simulation { random, workload, .. } = &*self.device.simulation;
        let conversations = Vec::from_iter(self.user.conversations.borrow().clone());
        let (conversation_id, last_sequence) = random.try_choose_item(&conversations)?;
        let sequence = random.draw_number(0..=last_sequence);
        Some(match action {
            Action::SendMessage => ConversationRequest::SendMessage {
                conversation_id,
                text: self.generate_text(),
                options: None,
            },
            Action::ListMessages => {
                use MessageRange::{After, Before, Newest};
                let range = random.choose_item(&[Newest, After(sequence), Before(sequence + 1)]);
                let limit = self.choose_limit();
                ConversationRequest::ListMessages { conversation_id, range, limit }
            }
            Action::GetConversation => ConversationRequest::GetConversation { conversation_id },
            Action::MarkRead => ConversationRequest::MarkRead { conversation_id, sequence },
            Action::SetTitle => {
                let title = format!("Title {}", workload.allocate_number());
                ConversationRequest::SetTitle { conversation_id, title }
            }
            Action::AddMember => ConversationRequest::AddMember {
                conversation_id,
                account_id: self.choose_peer()?,
                role: random.choose_item(&[None, Some(Role::Member), Some(Role::Admin)]),
            },
            Action::RemoveMember => {
                let account_id = random.choose_item(&workload.sessions.borrow()).user.account_id;
                ConversationRequest::RemoveMember { conversation_id, account_id }
            }
            _ => return None,
        })
    }

    fn list_peers(&self) -> Vec<AccountId> {
        let sessions = self.device.simulation.workload.sessions.borrow();
        let accounts = sessions.iter().map(|session| session.user.account_id);
        accounts.filter(|account_id| *account_id != self.user.account_id).collect()
    }

    fn choose_peer(&self) -> Option<AccountId> {
        self.device.simulation.random.try_choose_item(&self.list_peers())
    }

    fn choose_limit(&self) -> u32 {
        self.device.simulation.random.choose_item(&[1, 3, 20])
    }

    pub(super) fn generate_text(&self) -> String {
        let Simulation { random, parameters, workload, .. } = &*self.device.simulation;
        let tag = format_write_tag(workload.allocate_number());
        let is_long = random.draw_bool(parameters.long_text_probability);
        let max_padding_bytes = if is_long { MAX_TEXT_BYTES - tag.len() } else { 300 };
        tag + &" ".repeat(random.draw_number(0..=max_padding_bytes))
    }
}
