//! Conversations and event streams, through whole requests. This file has the shared helpers.

mod admissions;
mod annotations;
mod backlog_limits;
mod busy_streams;
mod capacity;
mod clock_steps;
mod closed_sessions;
mod deleted_members;
mod deletions;
mod eventless_changes;
mod events;
mod exact_counts;
mod finality;
mod gap_distances;
mod group_admins;
mod groups;
mod harassment;
mod identities;
mod intents;
mod invites;
mod large_inboxes;
mod late_calls;
mod lists;
mod model;
mod monotonic_reads;
mod notice_commands;
mod own_messages;
mod paging;
mod positions;
mod previews;
mod push;
mod push_progress;
mod queued_sends;
mod readable_annotations;
mod recovery;
mod refusals;
mod repeats;
mod replicated_lists;
mod sender_erasure;
mod sending;
mod standby;
mod synchronization;
mod unreachable;
mod unread;
mod write_contract;

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_protocol::api::{
    Conversation, ConversationRequest, Event, EventBody, Message, MessageRange, PostRequest,
    Request, Response, SyncPage, SyncPosition,
};
use zimra_protocol::{ConversationId, ConversationKey, ErrorCode};

use crate::testing::TestCluster;
use crate::testing::user::{DHAKA, LAGOS, TestUser};

/// Long enough for every notice and event to arrive.
const DELIVERY_TIME: Duration = Duration::from_secs(1);

/// Returns a cluster without limits on the rate of writes, whose background commits are slow.
fn create_cluster() -> TestCluster {
    create_cluster_with(|_| {})
}

fn create_cluster_with(edit_config: impl FnOnce(&mut ClusterConfig)) -> TestCluster {
    let cluster = TestCluster::with_config(|config| {
        config.limits.account_writes.burst = u32::MAX;
        config.limits.account_new_conversations.burst = u32::MAX;
        edit_config(config);
    });
    cluster.set_background_delay(Duration::from_millis(100));
    cluster
}

/// Returns two users in different cells, and their conversation, whose home is the first one's cell.
fn create_far_pair(cluster: &TestCluster) -> (TestUser<'_>, TestUser<'_>, ConversationId) {
    let first = TestUser::sign_up(cluster, "amara", LAGOS);
    let second = TestUser::sign_up(cluster, "bashir", DHAKA);
    let conversation_id = first.create_conversation(&[second], None).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    let home_cell = ConversationKey::from_pair(first.key, second.key).get_home_cell();
    let (near, far) = if home_cell == first.key.cell { (first, second) } else { (second, first) };
    (near, far, conversation_id)
}

/// Returns an admin in the home cell of the group "Old", a member in another cell, and the group.
fn create_far_group(cluster: &TestCluster) -> (TestUser<'_>, TestUser<'_>, ConversationId) {
    let admin = TestUser::sign_up(cluster, "amara", LAGOS);
    let member = TestUser::sign_up(cluster, "bashir", DHAKA);
    let conversation_id = admin.create_conversation(&[member], Some("Old")).unwrap();
    cluster.advance_time(60 * DELIVERY_TIME);
    (admin, member, conversation_id)
}

fn to_message(response: Response) -> Message {
    match response {
        Response::Message(message, _) => message,
        response => panic!("expected a message, got {response:?}"),
    }
}

fn to_conversation(response: Response) -> Conversation {
    match response {
        Response::Conversation(conversation) => *conversation,
        response => panic!("expected a conversation, got {response:?}"),
    }
}

fn select_messages(events: &[Event]) -> Vec<Message> {
    let messages = events.iter().filter_map(|event| match &event.body {
        EventBody::Message(message) => Some(message.clone()),
        _ => None,
    });
    messages.collect()
}

fn list_sequences(messages: &[Message]) -> Vec<u64> {
    messages.iter().map(|message| message.sequence).collect()
}

impl TestUser<'_> {
    pub(crate) fn create_conversation(
        &self,
        members: &[TestUser],
        title: Option<&str>,
    ) -> Result<ConversationId, ErrorCode> {
        let member_ids = members.iter().map(|member| member.id).collect();
        let title = title.map(str::to_owned);
        let response =
            self.execute(ConversationRequest::CreateConversation { member_ids, title })?;
        Ok(to_conversation(response).conversation_id)
    }

    fn build_send(&self, conversation_id: ConversationId, text: &str) -> Request {
        self.build_request(ConversationRequest::SendMessage {
            conversation_id,
            text: text.into(),
            options: None,
        })
    }

    pub(crate) fn send_text(
        &self,
        conversation_id: ConversationId,
        text: &str,
    ) -> Result<Message, ErrorCode> {
        self.execute(self.build_send(conversation_id, text).operation).map(to_message)
    }

    pub(crate) fn list_page(
        &self,
        conversation_id: ConversationId,
        range: MessageRange,
        limit: u32,
    ) -> Result<(Vec<Message>, bool), ErrorCode> {
        match self.execute(ConversationRequest::ListMessages { conversation_id, range, limit })? {
            Response::Messages { items, has_more } => Ok((items, has_more)),
            response => panic!("expected messages, got {response:?}"),
        }
    }

    fn list_history(&self, conversation_id: ConversationId) -> Vec<Message> {
        self.list_page(conversation_id, MessageRange::After(0), 200).unwrap().0
    }

    pub(crate) fn get_conversation(
        &self,
        conversation_id: ConversationId,
    ) -> Result<Conversation, ErrorCode> {
        self.execute(ConversationRequest::GetConversation { conversation_id }).map(to_conversation)
    }

    fn list_conversations(&self, position: SyncPosition, limit: u32) -> SyncPage<Conversation> {
        match self.execute(ConversationRequest::ListConversations {
            position,
            limit,
            allow_unresolved: false,
        }) {
            Ok(Response::Conversations(page)) => page,
            result => panic!("expected conversations, got {result:?}"),
        }
    }

    fn try_list(
        &self,
        position: SyncPosition,
        allow_unresolved: bool,
    ) -> Result<SyncPage<Conversation>, ErrorCode> {
        let request =
            ConversationRequest::ListConversations { position, limit: 20, allow_unresolved };
        match self.execute(request)? {
            Response::Conversations(page) => Ok(page),
            response => panic!("expected conversations, got {response:?}"),
        }
    }

    /// Commits an addition as if the member's cell had been unreachable, or had answered earlier.
    fn add_unchecked_member(
        &self,
        id: ConversationId,
        member: TestUser,
        role: Option<zimra_protocol::api::Role>,
    ) {
        use zimra_social::messaging::{ChangeGroup, GroupChange};
        let conversation =
            self.cluster.get_access_service().shared.cipher.decrypt_conversation(id).unwrap();
        let (change, now) =
            (GroupChange::AddMember(member.key, role), self.cluster.get_time().wall);
        let command = ChangeGroup {
            conversation,
            actor: self.key,
            change,
            is_blocked: false,
            write: None,
            now,
        };
        let cell = conversation.get_home_cell();
        self.cluster
            .block_on(self.cluster.get_holder(cell).propose_command(cell, command))
            .unwrap();
    }

    fn set_blocked(&self, other: TestUser, is_blocked: bool) {
        self.execute(PostRequest::SetBlocked { account_id: other.id, is_blocked }).unwrap();
    }
}
