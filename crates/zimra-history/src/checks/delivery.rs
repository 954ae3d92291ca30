//! Checks that an event stream delivers each conversation's messages once, in order and in time.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zimra_protocol::{CellId, ConversationKey, Timestamp};

use super::losses::find_lost_deliveries;
use super::streams::StoredEntry;
use super::{AccountHistory, Relations, Streams};
use crate::{Call, Findings, Operation, Reply, StreamKey, ViolationKind, Violations};

/// The arrival of a message at a recipient whose event stream was open when it was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    /// The start of the first attempt to send the message.
    pub sent_at: Timestamp,
    /// The time from `sent_at` to the event's arrival.
    pub delay: Duration,
    /// The home cells of the sender, the conversation and the recipient.
    pub cells: [CellId; 3],
}

struct Subscription<'a> {
    opening: &'a Operation,
    last_resumption: Option<&'a Operation>,
    /// The last delivered sequence number of each conversation, and its event.
    last_events: FxHashMap<ConversationKey, (u64, &'a Operation)>,
    /// The last sequence number of each conversation that was reported as omitted.
    last_omissions: FxHashMap<ConversationKey, u64>,
    /// The `backlog_limit` of the current connection, until it has caught up.
    backlog_limit: Option<u32>,
}

impl Subscription<'_> {
    /// Returns the last entry of `conversation` that was delivered or reported as omitted.
    fn get_last_sequence(&self, conversation: ConversationKey) -> Option<u64> {
        let delivered = self.last_events.get(&conversation).map(|(sequence, _)| *sequence);
        delivered.max(self.last_omissions.get(&conversation).copied())
    }
}

struct DeliveryCheck<'a> {
    history: &'a AccountHistory,
    streams: &'a Streams,
    relations: &'a Relations,
}

pub(super) fn check_delivery(
    history: &AccountHistory,
    streams: &Streams,
    relations: &Relations,
    findings: &mut Findings,
) {
    let check = DeliveryCheck { history, streams, relations };
    let mut conversations = list_conversations(history);
    let (keys, violations) = (conversations.iter().copied(), &mut findings.violations);
    let lost_conversations = find_lost_deliveries(history, keys, streams, relations, violations);
    conversations.retain(|conversation| !lost_conversations.contains(conversation));
    let mut subscriptions = FxHashMap::default();
    for operation in &history.operations {
        match (operation.call, &operation.reply) {
            (Call::Subscribe, Reply::Done) => {
                let (last_events, last_omissions) = Default::default();
                let subscription = Subscription {
                    opening: operation,
                    last_resumption: None,
                    last_events,
                    last_omissions,
                    backlog_limit: None,
                };
                subscriptions.insert(operation.device, subscription);
            }
            (Call::ResumeStream, _) => {
                if let Some(subscription) = subscriptions.get_mut(&operation.device) {
                    subscription.last_resumption = Some(operation);
                }
            }
            (_, &Reply::MessageEvent { conversation, entry }) => {
                if let Some(subscription) = subscriptions.get_mut(&operation.device) {
                    let sequence = entry.sequence;
                    check.check_event(subscription, conversation, sequence, operation, findings);
                }
            }
            (_, &Reply::GapEvent { conversation, after, before }) => {
                if let Some(subscription) = subscriptions.get_mut(&operation.device) {
                    check.check_gap(subscription, conversation, after, before, operation, findings);
                }
            }
            (Call::SetBacklogLimit(limit), _) => {
                subscriptions.entry(operation.device).and_modify(|it| it.backlog_limit = limit);
            }
            (_, Reply::CaughtUpEvent) => {
                subscriptions.entry(operation.device).and_modify(|it| it.backlog_limit = None);
            }
            (Call::Unsubscribe, _) => {
                let Some(subscription) = subscriptions.remove(&operation.device) else { continue };
                for &conversation in &conversations {
                    let violations = &mut findings.violations;
                    check.check_undelivered(&subscription, conversation, operation, violations);
                }
            }
            _ => {}
        }
    }
}

/// Returns the conversations of which the account is known to be a member.
fn list_conversations(history: &AccountHistory) -> BTreeSet<ConversationKey> {
    let mut conversations: BTreeSet<_> = history.imported_conversations.iter().copied().collect();
    let mut add_stream = |stream| {
        if let StreamKey::Conversation(conversation) = stream {
            conversations.insert(conversation);
        }
    };
    for operation in &history.operations {
        match (operation.call, &operation.reply) {
            (Call::Append { stream, .. }, Reply::Appended { .. }) => add_stream(stream),
            _ => operation.visit_entries(|stream, _| add_stream(stream)),
        }
    }
    conversations
}

impl DeliveryCheck<'_> {
    fn check_event<'a>(
        &self,
        subscription: &mut Subscription<'a>,
        conversation: ConversationKey,
        sequence: u64,
        event: &'a Operation,
        findings: &mut Findings,
    ) {
        let key = StreamKey::Conversation(conversation);
        let find_live_entry = |sequence| self.find_live_entry(subscription, key, sequence);
        if let Some(&(last_sequence, previous)) = subscription.last_events.get(&conversation)
            && sequence <= last_sequence
        {
            let description = format_args!("{key} delivered #{sequence} again or out of order");
            findings.violations.push(
                ViolationKind::DuplicateDelivery,
                &[previous, event],
                description,
            );
            return;
        }
        self.check_predecessor(
            subscription,
            conversation,
            sequence.saturating_sub(1),
            event,
            findings,
        );
        if let Some(acknowledged_at) = find_live_entry(sequence).and_then(|it| it.acknowledged_at) {
            let resumption = subscription.last_resumption.filter(|it| it.end > acknowledged_at);
            let due_since = resumption.map_or(acknowledged_at, |it| it.end);
            if self.is_overdue(due_since, event) && self.relations.has_full_view(event.account, key)
            {
                let wait = event.start - due_since;
                let description =
                    format_args!("{key} delivered #{sequence} after {wait:?} on an open stream");
                let operations = [resumption.unwrap_or(subscription.opening), event];
                findings.violations.push(ViolationKind::LateDelivery, &operations, description);
            }
        }
        if let Some(entry) = find_live_entry(sequence)
            && entry.account != event.account
            && !self.history.stalls.is_mostly_stalled(event.clock, entry.sent_at..event.end)
        {
            findings.deliveries.push(Delivery {
                sent_at: entry.sent_at,
                delay: event.end - entry.sent_at,
                cells: [entry.account.cell, conversation.get_home_cell(), event.account.cell],
            });
        }
        subscription.last_events.insert(conversation, (sequence, event));
    }

    /// Returns whether the lag limit had passed at the start of `operation`, without its client's stalls.
    fn is_overdue(&self, due_since: Timestamp, operation: &Operation) -> bool {
        let AccountHistory { global_timing, stalls, .. } = self.history;
        let stalled_time = stalls.measure_stalled_time(operation.clock, due_since..operation.start);
        global_timing.get_deadline(due_since) + stalled_time < operation.start
    }

    /// Checks that `backlog_limit` permits the omission of the entries between `after` and `before`.
    fn check_gap(
        &self,
        subscription: &mut Subscription<'_>,
        conversation: ConversationKey,
        after: u64,
        before: u64,
        event: &Operation,
        findings: &mut Findings,
    ) {
        self.check_predecessor(subscription, conversation, after, event, findings);
        let last_omission = before.saturating_sub(1);
        let reason = match subscription.backlog_limit {
            None => "it has no backlog_limit, or has caught up",
            Some(_) if last_omission <= after => "that range is empty",
            Some(limit)
                if !self.may_exist(
                    conversation,
                    last_omission.saturating_add(limit.into()),
                    event,
                ) =>
            {
                "fewer than backlog_limit entries follow them"
            }
            Some(_) => {
                let known = subscription.last_omissions.entry(conversation).or_default();
                *known = last_omission.max(*known);
                return;
            }
        };
        let key = StreamKey::Conversation(conversation);
        let description = format_args!(
            "a stream omitted the entries of {key} between #{after} and #{before}, but {reason}"
        );
        findings.violations.push(ViolationKind::DeliveryGap, &[event], description);
    }

    /// Returns whether `conversation` may have had the entry `sequence` when `event` arrived.
    fn may_exist(&self, conversation: ConversationKey, sequence: u64, event: &Operation) -> bool {
        let (key, history) = (StreamKey::Conversation(conversation), self.history);
        let stream = self.streams.get(key);
        // A group also numbers its changes, which only reads reveal.
        let exceeds_writes = matches!(conversation, ConversationKey::Direct(..))
            && sequence > stream.count_possible_entries() as u64;
        let is_sent_later = (stream.find_last_entry(sequence))
            .is_some_and(|it| history.global_timing.is_before(event.end, it.sent_at));
        let ends_earlier = |list: &Operation| {
            matches!(&list.reply, Reply::Conversations { rows, .. }
                if history.own_timing.is_before(event.end, list.start)
                    && rows.iter().any(|it| it.conversation == conversation && it.last_sequence < sequence))
        };
        let is_absent_later = self.relations.has_full_view(event.account, key)
            && history.operations.iter().any(ends_earlier);
        !(exceeds_writes || is_sent_later || is_absent_later)
    }

    /// Returns the entry `sequence`, if it was sent after the stream had opened.
    fn find_live_entry(
        &self,
        subscription: &Subscription<'_>,
        key: StreamKey,
        sequence: u64,
    ) -> Option<&StoredEntry> {
        let entry = self.streams.get(key).get_entry(sequence)?;
        self.history
            .global_timing
            .is_before(subscription.opening.end, entry.sent_at)
            .then_some(entry)
    }

    /// Checks that the stream has delivered `predecessor`, which `event` follows, or has reported its omission.
    fn check_predecessor(
        &self,
        subscription: &Subscription<'_>,
        conversation: ConversationKey,
        predecessor: u64,
        event: &Operation,
        findings: &mut Findings,
    ) {
        let key = StreamKey::Conversation(conversation);
        let has_gap = match subscription.get_last_sequence(conversation) {
            Some(last_sequence) => last_sequence < predecessor,
            None => self.find_live_entry(subscription, key, predecessor).is_some(),
        };
        if has_gap && self.relations.has_full_view(event.account, key) {
            let previous =
                subscription.last_events.get(&conversation).map_or(subscription.opening, |it| it.1);
            let description = format_args!("{key} did not deliver #{predecessor}");
            findings.violations.push(ViolationKind::DeliveryGap, &[previous, event], description);
        }
    }

    /// Checks that no message of `conversation` was overdue when the stream was closed.
    fn check_undelivered(
        &self,
        subscription: &Subscription<'_>,
        conversation: ConversationKey,
        closing: &Operation,
        violations: &mut Violations,
    ) {
        let (key, timing) = (StreamKey::Conversation(conversation), self.history.global_timing);
        let Subscription { opening, last_resumption, .. } = subscription;
        let last_sequence = subscription.get_last_sequence(conversation).unwrap_or(0);
        let mut undelivered = self.streams.get(key).list_acknowledged_after(last_sequence);
        if let Some((sequence, _, acknowledged_at)) =
            undelivered.find(|(_, entry, _)| timing.is_before(opening.end, entry.sent_at))
            && self.is_overdue(acknowledged_at, closing)
            && self.relations.has_full_view(closing.account, key)
        {
            let wait = closing.start - acknowledged_at;
            let resumption = last_resumption.filter(|it| it.end > acknowledged_at);
            let open_time = resumption.map_or(wait, |it| closing.start - it.end);
            let description = format_args!(
                "{key} had not delivered #{sequence} after {wait:?}, with its stream open for the \
                 last {open_time:?}"
            );
            let operations = [Some(*opening), resumption, Some(closing)];
            let operations = Vec::from_iter(operations.into_iter().flatten());
            violations.push(ViolationKind::LateDelivery, &operations, description);
        }
    }
}
