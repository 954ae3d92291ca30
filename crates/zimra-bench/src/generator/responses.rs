//! The positions and reactions with which applications respond to messages.
//!
//! Most recipients are offline, and would respond after the run. So a sender responds to its own
//! message in their place, which has the same route and cost, and every message is covered.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use zimra_protocol::ConversationId;
use zimra_protocol::api::{ConversationRequest, Message, MessageContent, PositionUpdate};
use zimra_protocol::limits::MAX_POSITION_UPDATES;

use super::device::Label;
use super::session::Session;
use crate::clock;
use crate::samples::SampleKind;

/// An application collects positions for this long. A reaction follows its message after that time too.
const BATCH_INTERVAL: Duration = Duration::from_secs(2);

/// The next batch of a session. A task waits to send it unless it is empty.
pub(super) type PendingPositions = RefCell<BTreeMap<ConversationId, PositionUpdate>>;

impl Session {
    pub(super) fn respond_to_message(self: &Rc<Self>, message: &Message) {
        let generator = self.device.get_generator();
        let (load, &Message { conversation_id, sequence, .. }) =
            (&generator.plan.scenario.load, message);
        if load.position_share.0 + load.reaction_share.0 == 0.0
            || !matches!(message.content, MessageContent::Text(_))
        {
            return;
        }
        let is_own = message.idempotency_key.is_some();
        let [has_reaction, has_position] = [load.reaction_share, load.position_share]
            .map(|it| it.sample(&mut *self.random.borrow_mut()));
        if is_own && has_reaction {
            let request = ConversationRequest::SetReaction {
                conversation_id,
                sequence,
                emoji: Some("👍".into()),
            };
            let session = self.clone();
            generator.tasks.spawn_local(async move {
                session.wait_for_interval().await?;
                session.execute_response(request).await
            });
        }
        if has_position {
            // An offline recipient reads when it connects. An online one reads a batch after the delivery.
            let read_sequence = if is_own { sequence } else { 0 };
            self.add_position(PositionUpdate {
                conversation_id,
                delivered_sequence: sequence,
                read_sequence,
            });
        }
    }

    fn add_position(self: &Rc<Self>, update: PositionUpdate) {
        let mut pending = self.pending_positions.borrow_mut();
        if pending.is_empty() {
            self.device.get_generator().tasks.spawn_local(self.clone().send_positions());
        }
        let item = pending.entry(update.conversation_id).or_insert(update);
        item.delivered_sequence = item.delivered_sequence.max(update.delivered_sequence);
        item.read_sequence = item.read_sequence.max(update.read_sequence);
    }

    async fn send_positions(self: Rc<Self>) -> Option<()> {
        self.wait_for_interval().await?;
        let items = Vec::from_iter(self.pending_positions.take().into_values());
        for item in items.iter().filter(|it| it.read_sequence < it.delivered_sequence) {
            self.add_position(PositionUpdate { read_sequence: item.delivered_sequence, ..*item });
        }
        for items in items.chunks(MAX_POSITION_UPDATES) {
            self.execute_response(ConversationRequest::SetPositions { items: items.into() })
                .await?;
        }
        Some(())
    }

    /// Returns `None` if the load ends first.
    async fn wait_for_interval(&self) -> Option<()> {
        let time = clock::get_time() + BATCH_INTERVAL;
        (time < self.device.get_generator().measurement.end)
            .then(|| clock::sleep_until(time))?
            .await;
        Some(())
    }

    async fn execute_response(&self, request: ConversationRequest) -> Option<()> {
        let label = Label::new(SampleKind::Other, clock::get_time());
        self.device.execute_operation(Some(label), request.into()).await.ok().map(drop)
    }
}
