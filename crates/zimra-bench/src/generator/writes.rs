//! Writes, with the lost acknowledgements, deletions and late duplicates that a scenario adds.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use zimra_protocol::api::{ConversationRequest, Message, Operation, PostRequest, Response};
use zimra_protocol::{PostId, Timestamp};

use super::device::{Device, Label};
use crate::clock;
use crate::random::{generate_text, sample_interval};
use crate::samples::{Sample, SampleKind};
use crate::scenario::Load;

/// About one local write, so that a retry arrives before, during or after the first commit.
const MAX_ABANDON_DELAY: Duration = Duration::from_millis(30);
/// An application repeats a queued write after its retry delay, and no sooner than this.
const MIN_REPEAT_DELAY: Duration = Duration::from_secs(1);

/// What happens to one write apart from its request.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct WriteSteps {
    is_acknowledgement_lost: bool,
    is_duplicated: bool,
    is_deleted: bool,
}

impl WriteSteps {
    pub(super) fn sample(load: &Load, random: &mut SmallRng) -> Self {
        Self {
            is_acknowledgement_lost: load.lost_acknowledgement_share.sample(random),
            is_duplicated: load.late_duplicate_share.sample(random),
            is_deleted: load.delete_share.sample(random),
        }
    }
}

impl Device {
    pub(super) fn create_post(&self, reply_to: Option<PostId>, random: &mut SmallRng) -> Operation {
        let text = generate_text(self.get_generator().population.parameters.post_bytes, random);
        Operation::Post(PostRequest::CreatePost { text, reply_to, attachments: Vec::new() })
    }

    /// Returns `None` if a step failed or would start after the load has ended.
    pub(super) async fn execute_write(
        self,
        mut label: Label,
        operation: Operation,
        steps: WriteSteps,
        mut random: SmallRng,
    ) -> Option<()> {
        let (request, random) = (self.create_request(operation), &mut random);
        if steps.is_acknowledgement_lost {
            self.abandon_request(request.clone(), MAX_ABANDON_DELAY.mul_f64(random.random())).await;
            label = label.to_follow_up();
        }
        let duplicate = steps.is_duplicated.then(|| request.clone());
        let response = self.execute_request(Some(label), request).await.ok()?;
        if steps.is_deleted
            && let Some(deletion) = create_deletion(&response)
        {
            self.wait_before_repeat(random).await?;
            self.execute_operation(Some(label.to_follow_up()), deletion).await.ok()?;
        }
        if let Some(duplicate) = duplicate {
            self.wait_before_repeat(random).await?;
            self.execute_request(Some(label.to_follow_up()), duplicate).await.ok()?;
        }
        Some(())
    }

    /// Repeats a write after each retry signal, as an application's outbox does, until the load ends.
    pub(super) async fn store_queued_write(
        self,
        mut label: Label,
        operation: Operation,
        earliest_end: Timestamp,
    ) {
        let (request, generator) = (self.create_request(operation), self.get_generator());
        let total = Label { kind: SampleKind::QueuedWrite, scheduled_at: earliest_end, ..label };
        let error = loop {
            let error = self.execute_request(Some(label), request.clone()).await.err();
            let Some(signal) = error.as_ref().filter(|it| it.code.is_retryable()) else {
                break error;
            };
            let delay = Duration::from_millis(signal.retry_after_ms.into()).max(MIN_REPEAT_DELAY);
            if clock::get_time() + delay >= generator.measurement.end {
                break error;
            }
            tokio::time::sleep(delay).await;
            label = label.to_follow_up();
        };
        let error = error.map(|error| error.code);
        generator.write_sample(&Sample { error, ..self.create_sample(total, clock::get_time()) });
    }

    async fn wait_before_repeat(&self, random: &mut SmallRng) -> Option<()> {
        let generator = self.get_generator();
        let delay = sample_interval(generator.plan.scenario.load.repeat_delay_s.0, random);
        let time = clock::get_time() + delay;
        let outage = self.terminal.find_next_outage(time).filter(|it| it.interval.contains(&time));
        let time = outage.map_or(time, |outage| outage.interval.end);
        (time < generator.measurement.end).then(|| clock::sleep_until(time))?.await;
        Some(())
    }
}

fn create_deletion(response: &Response) -> Option<Operation> {
    Some(match *response {
        Response::Message(Message { conversation_id, sequence, .. }, _) => {
            Operation::Conversation(ConversationRequest::DeleteMessage {
                conversation_id,
                sequence,
            })
        }
        Response::Post(ref post, _) => {
            Operation::Post(PostRequest::DeletePost { post_id: post.decode().ok()?.post_id })
        }
        _ => return None,
    })
}
