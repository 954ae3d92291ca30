//! What a user does, and how often.

use std::rc::Rc;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use smallvec::{SmallVec, smallvec};
use zimra_history::Relation;
use zimra_protocol::api::{
    ConversationRequest, MessageRange, Operation, PostRequest, Response, SyncPosition,
};
use zimra_protocol::limits::{DEFAULT_MESSAGE_PAGE_ITEMS, DEFAULT_PAGE_ITEMS};
use zimra_protocol::{ConversationKey, Cursor, ErrorCode, Timestamp};

use super::device::Label;
use super::session::{Membership, Session};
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

/// The device records every result, so an action that fails or has no target just returns `None`.
impl Session {
    pub(super) async fn perform_action(
        self: Rc<Self>,
        action: Action,
        time: Timestamp,
        mut random: SmallRng,
    ) -> Option<()> {
        let random = &mut random;
        match action {
            Action::LoadFirstFeedPage => self.load_feed(SampleKind::FirstLoad, None, time).await,
            Action::RefreshFeed if self.feed_cursor.get().is_some() => {
                self.load_feed(SampleKind::FeedRefresh, self.feed_cursor.get(), time).await
            }
            Action::LoadFeedPage | Action::RefreshFeed => {
                self.load_feed(SampleKind::FeedPage, None, time).await
            }
            Action::SendMessage | Action::SendBulkMessage => {
                self.send_message(action, time, random).await
            }
            Action::PublishPost => self.device.publish_post(None, time, random).await,
            Action::ReadHistory => self.read_history(time, random).await,
            Action::ReadConversation => self.read_conversation(time, random).await,
            Action::ChangeRelation(relation) => self.change_relation(relation, time, random).await,
        }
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

    async fn load_feed(
        &self,
        kind: SampleKind,
        since: Option<Cursor>,
        time: Timestamp,
    ) -> Option<()> {
        let position = since.map_or(SyncPosition::Newest, SyncPosition::Since);
        let operation =
            Operation::Post(PostRequest::GetFeed { position, limit: DEFAULT_PAGE_ITEMS });
        self.feed_cursor.set(
            match self.device.execute_operation(Some(Label::new(kind, time)), operation).await {
                Ok(Response::Feed(page)) => Some(page.since_cursor),
                Err(error) if error.code == ErrorCode::CursorExpired => None,
                _ => return None,
            },
        );
        if kind == SampleKind::FirstLoad {
            let mut readers = self.device.get_generator().readers.borrow_mut();
            readers.add_reader(&self.device, self.feed_cursor.get());
        }
        Some(())
    }

    async fn send_message(
        &self,
        action: Action,
        time: Timestamp,
        random: &mut SmallRng,
    ) -> Option<()> {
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
        });
        let label = Label::new(kind, time).with_data_cell(key.get_home_cell());
        self.device.execute_write(label, operation, random).await
    }

    async fn read_history(&self, time: Timestamp, random: &mut SmallRng) -> Option<()> {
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
        self.execute_conversation_request(label, request).await.map(drop)
    }

    async fn read_conversation(&self, time: Timestamp, random: &mut SmallRng) -> Option<()> {
        let key = self.sample_membership(random)?.key;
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
    async fn change_relation(
        &self,
        relation: Relation,
        time: Timestamp,
        random: &mut SmallRng,
    ) -> Option<()> {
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
        self.device.execute_write(label, operation, random).await
    }

    fn sample_membership(&self, random: &mut SmallRng) -> Option<Membership> {
        let is_direct = |it: &Membership| matches!(it.key, ConversationKey::Direct(..));
        let (direct, groups) =
            self.memberships.split_at(self.memberships.partition_point(is_direct));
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
