//! What a user does, and how often.

use std::rc::Rc;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use smallvec::{SmallVec, smallvec};
use zimra_client::sans_io::Reply;
use zimra_history::Relation;
use zimra_protocol::api::{
    ConversationRequest, MessageRange, Operation, PostRequest, Response, SyncPosition,
};
use zimra_protocol::limits::{DEFAULT_MESSAGE_PAGE_ITEMS, DEFAULT_PAGE_ITEMS};
use zimra_protocol::{ConversationKey, Cursor, ErrorCode, Timestamp};

use super::Generator;
use super::device::{Label, StartedRequest};
use super::session::{Membership, Session};
use super::writes::WriteSteps;
use crate::random::generate_text;
use crate::samples::SampleKind;
use crate::scenario::{Load, OperationKind, Quantity};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Action {
    LoadFirstFeedPage,
    LoadFeedPage,
    RefreshFeed,
    SendMessage,
    SendBulkMessage,
    PublishPost,
    ReadHistory,
    ReadConversation,
    ChangeRelation(Relation),
}

impl Action {
    pub(super) fn get_kind(self) -> OperationKind {
        match self {
            Self::LoadFirstFeedPage | Self::LoadFeedPage | Self::RefreshFeed => {
                OperationKind::FeedLoads
            }
            Self::SendMessage => OperationKind::Sends,
            Self::SendBulkMessage => OperationKind::BulkSends,
            Self::PublishPost => OperationKind::Posts,
            Self::ReadHistory => OperationKind::HistoryPages,
            Self::ReadConversation => OperationKind::ConversationReads,
            Self::ChangeRelation(Relation::Follow) => OperationKind::FollowChanges,
            Self::ChangeRelation(Relation::Block) => OperationKind::BlockChanges,
        }
    }
}

/// One session's actions a second.
pub(super) struct ActionRates(SmallVec<[(Action, f64); 9]>);

impl ActionRates {
    pub(super) fn from_load(load: &Load, write_weight: f64, is_bulk_sender: bool) -> Self {
        let get_share = |total: Quantity| total.0 / f64::from(load.session_count.get());
        let feed_loads_per_s = get_share(load.feed_loads_per_s);
        Self(smallvec![
            (Action::RefreshFeed, feed_loads_per_s * (1.0 - load.full_page_share.0)),
            (Action::LoadFeedPage, feed_loads_per_s * load.full_page_share.0),
            (Action::SendMessage, get_share(load.sends_per_s) * write_weight),
            (Action::PublishPost, get_share(load.posts_per_s) * write_weight),
            (Action::ReadHistory, get_share(load.history_pages_per_s)),
            (Action::ReadConversation, get_share(load.conversation_reads_per_s)),
            (Action::ChangeRelation(Relation::Follow), get_share(load.follow_changes_per_s)),
            (Action::ChangeRelation(Relation::Block), get_share(load.block_changes_per_s)),
            (Action::SendBulkMessage, f64::from(is_bulk_sender) * load.bulk_sends_per_s.0),
        ])
    }

    pub(super) fn from_sends(sends_per_s: f64) -> Self {
        Self(smallvec![(Action::SendMessage, sends_per_s)])
    }

    pub(super) fn get_total(&self) -> f64 {
        self.0.iter().map(|(_, rate)| rate).sum()
    }

    pub(super) fn sample_action(&self, random: &mut SmallRng) -> Action {
        let mut remainder = random.random::<f64>() * self.get_total();
        let selected = self.0.iter().find(|(_, rate)| {
            remainder -= rate;
            remainder < 0.0
        });
        selected.unwrap_or(&self.0[0]).0
    }
}

/// An action that waits for its only request.
pub(super) struct StartedAction {
    pub(super) session: Rc<Session>,
    request: StartedRequest,
}

impl StartedAction {
    pub(super) fn finish_action(self, reply: Reply) {
        let (Self { session, request }, result) = (self, &reply.0);
        let kind = request.label.map(|label| label.kind);
        session.device.record_reply(request, &reply);
        session.feed_cursor.set(match result {
            Ok(Response::Feed(page)) => Some(page.since_cursor),
            Err(error)
                if error.code == ErrorCode::CursorExpired
                    && kind == Some(SampleKind::FeedRefresh) =>
            {
                None
            }
            _ => return,
        });
        if kind == Some(SampleKind::FirstLoad) {
            let mut readers = session.device.get_generator().readers.borrow_mut();
            readers.add_reader(&session.device, session.feed_cursor.get());
        }
    }
}

/// The device records every result, so an action that fails or has no target just returns `None`.
impl Session {
    pub(super) fn start_action(self: &Rc<Self>, action: Action, time: Timestamp) -> Option<()> {
        let mut random = SmallRng::from_rng(&mut *self.random.borrow_mut());
        let Generator { plan, tasks, .. } = self.device.get_generator();
        let create_feed_load = |kind, position| {
            let request = PostRequest::GetFeed { position, limit: DEFAULT_PAGE_ITEMS };
            (Label::new(kind, time), Operation::Post(request))
        };
        let (label, operation) = match (action, self.feed_cursor.get()) {
            (Action::LoadFirstFeedPage, _) => {
                create_feed_load(SampleKind::FirstLoad, SyncPosition::Newest)
            }
            (Action::RefreshFeed, Some(cursor)) => {
                create_feed_load(SampleKind::FeedRefresh, SyncPosition::Since(cursor))
            }
            (Action::LoadFeedPage | Action::RefreshFeed, _) => {
                create_feed_load(SampleKind::FeedPage, SyncPosition::Newest)
            }
            (Action::SendMessage | Action::SendBulkMessage, _) => {
                self.create_send(action, time, &mut random)?
            }
            (Action::PublishPost, _) => {
                (Label::new(SampleKind::Post, time), self.device.create_post(None, &mut random))
            }
            (Action::ReadHistory, _) => self.create_history_read(time, &mut random)?,
            (Action::ChangeRelation(relation), _) => {
                self.create_relation_change(relation, time, &mut random)?
            }
            (Action::ReadConversation, _) => {
                let key = self.sample_membership(&mut random)?.key;
                tasks.spawn_local(self.clone().read_conversation(key, time));
                return Some(());
            }
        };
        if action == Action::SendMessage && plan.scenario.load.file_share.sample(&mut random) {
            tasks.spawn_local(self.device.clone().send_with_file(label, operation, random));
        } else if operation.is_write()
            && let steps = WriteSteps::sample(&plan.scenario.load, &mut random)
            && steps != WriteSteps::default()
        {
            tasks.spawn_local(self.device.clone().execute_write(label, operation, steps, random));
        } else {
            let request = self.device.create_request(operation);
            let started = self.device.describe_start(Some(label), &request);
            let action = StartedAction { session: self.clone(), request: started };
            self.device.terminal.get_client().start_request(request, action);
        }
        Some(())
    }

    /// Sends a message at `time` that was written during an outage, which ended from `earliest_end` on.
    pub(super) fn start_queued_send(&self, time: Timestamp, earliest_end: Timestamp) -> Option<()> {
        let mut random = SmallRng::from_rng(&mut *self.random.borrow_mut());
        let (label, operation) = self.create_send(Action::SendMessage, time, &mut random)?;
        let write = self.device.clone().store_queued_write(label, operation, earliest_end);
        self.device.get_generator().tasks.spawn_local(write);
        Some(())
    }

    /// Returns the list's `since_cursor`.
    pub(super) async fn list_conversations(&self, label: Label) -> Option<Cursor> {
        let (position, limit) = (SyncPosition::Newest, DEFAULT_PAGE_ITEMS);
        let request =
            ConversationRequest::ListConversations { position, limit, allow_unresolved: false };
        match self.execute_conversation_request(label, request).await? {
            Response::Conversations(page) => Some(page.since_cursor),
            _ => None,
        }
    }

    fn create_send(
        &self,
        action: Action,
        time: Timestamp,
        random: &mut SmallRng,
    ) -> Option<(Label, Operation)> {
        let generator = self.device.get_generator();
        let Membership { key, is_local } = self.sample_membership(random)?;
        let kind = match action {
            Action::SendBulkMessage => SampleKind::BulkSend,
            _ if is_local => SampleKind::LocalSend,
            _ => SampleKind::FarSend,
        };
        let operation = Operation::Conversation(ConversationRequest::SendMessage {
            conversation_id: generator.cipher.encrypt_conversation(key),
            text: generate_text(generator.population.parameters.message_bytes, random),
            options: None,
        });
        let label = Label::new(kind, time).with_data_cell(key.get_home_cell());
        Some((label, operation))
    }

    fn create_history_read(
        &self,
        time: Timestamp,
        random: &mut SmallRng,
    ) -> Option<(Label, Operation)> {
        let generator = self.device.get_generator();
        let key = self.sample_membership(random)?.key;
        let message_count = generator.population.count_messages(key).max(1);
        let depth = generator.plan.scenario.load.history_depth.get().min(message_count);
        let last_sequence = message_count - random.random_range(0..depth);
        let request = ConversationRequest::ListMessages {
            conversation_id: generator.cipher.encrypt_conversation(key),
            range: MessageRange::Before(u64::from(last_sequence) + 1),
            limit: DEFAULT_MESSAGE_PAGE_ITEMS,
        };
        let label = Label::new(SampleKind::HistoryPage, time).with_data_cell(key.get_home_cell());
        Some((label, request.into()))
    }

    async fn read_conversation(
        self: Rc<Self>,
        key: ConversationKey,
        time: Timestamp,
    ) -> Option<()> {
        let conversation_id = self.device.get_generator().cipher.encrypt_conversation(key);
        let label = Label::new(SampleKind::Other, time).with_data_cell(key.get_home_cell());
        let (range, limit) = (MessageRange::Newest, DEFAULT_MESSAGE_PAGE_ITEMS);
        let request = ConversationRequest::ListMessages { conversation_id, range, limit };
        let response = self.execute_conversation_request(label, request).await?;
        let Response::Messages { items, .. } = response else { return None };
        let sequence = items.last()?.sequence;
        let request = ConversationRequest::MarkRead { conversation_id, sequence };
        self.execute_conversation_request(label.to_follow_up(), request).await?;
        self.list_conversations(label.to_follow_up()).await.map(drop)
    }

    /// Ends one of the account's relations or starts a new one, with equal probability.
    fn create_relation_change(
        &self,
        relation: Relation,
        time: Timestamp,
        random: &mut SmallRng,
    ) -> Option<(Label, Operation)> {
        let (generator, account) = (self.device.get_generator(), self.device.account);
        let targets = if relation == Relation::Follow { &self.following } else { &self.blocked };
        let target_count = targets.borrow().len();
        let is_set = target_count == 0 || random.random();
        let target = if is_set {
            let target = generator.population.sample_author(account, random);
            *targets.borrow_mut().push_mut(Some(target).filter(|target| *target != account)?)
        } else {
            targets.borrow_mut().swap_remove(random.random_range(0..target_count))
        };
        let account_id = generator.cipher.encrypt_account(target);
        let operation = Operation::Post(match relation {
            Relation::Follow => PostRequest::SetFollowing { account_id, is_following: is_set },
            Relation::Block => PostRequest::SetBlocked { account_id, is_blocked: is_set },
        });
        let label = Label::new(SampleKind::RelationChange, time).with_data_cell(target.cell);
        Some((label, operation))
    }

    fn sample_membership(&self, random: &mut SmallRng) -> Option<Membership> {
        let (direct, groups) = self.memberships.split_at(self.direct_count);
        let group_send_share = self.device.get_generator().plan.scenario.load.group_send_share;
        let preferred = if group_send_share.sample(random) { groups } else { direct };
        preferred.choose(random).or_else(|| self.memberships.choose(random)).copied()
    }

    async fn execute_conversation_request(
        &self,
        label: Label,
        request: ConversationRequest,
    ) -> Option<Response> {
        self.device.execute_operation(Some(label), Operation::Conversation(request)).await.ok()
    }
}
