//! Push subscriptions, and what a push may reveal.

use zimra_protocol::api::{
    AccountRequest, Conversation, PushContent, PushStatus, PushSubscription,
};

use super::Session;
use super::read_back::check_equal;

pub(crate) const PUSH_ORIGIN: &str = "https://push.example.org";
/// By device, the end of an endpoint, which selects the push service's answer.
const ENDPOINT_NAMES: [&str; 3] = ["accepted", "unavailable", "expired"];

/// The endpoint and content of every push.
#[derive(Default)]
pub(super) struct PushRecord(Vec<(String, PushContent)>);

impl Session {
    fn format_endpoint(&self, name: &str) -> String {
        format!("{PUSH_ORIGIN}/{}/{name}", self.user.account_id)
    }

    pub(super) async fn subscribe_to_push(&self, device_index: u64) -> Result<(), String> {
        let endpoint = self.format_endpoint(ENDPOINT_NAMES[device_index as usize]);
        let subscription = PushSubscription { endpoint, public_key: vec![4], auth_secret: [0; 16] };
        let request =
            AccountRequest::SetPushSubscription { subscription: Some(Box::new(subscription)) };
        self.device.execute_operation(request).await.map(drop).map_err(|error| error.to_string())
    }

    /// Checks that the first device has kept its subscription, and that the pushes to all devices of
    /// the account named only records of its final `rows`.
    pub(super) fn check_pushes(
        &self,
        status: PushStatus,
        rows: &[Conversation],
    ) -> Result<(), String> {
        let expected = Some(self.format_endpoint(ENDPOINT_NAMES[0]));
        check_equal("the endpoint of a subscription", status.endpoint, expected)?;
        let simulation = &self.device.simulation;
        let PushRecord(pushes) = &mut *simulation.workload.pushes.borrow_mut();
        pushes.extend(simulation.cluster.borrow().push_sender.take_pushes());
        let prefix = self.format_endpoint("");
        for (_, content) in pushes.iter().filter(|it| it.0.starts_with(&prefix)) {
            let invalid = content.conversations.iter().find(|item| {
                let row = rows.iter().find(|it| it.conversation_id == item.conversation_id);
                row.is_none_or(|it| it.last_sequence < item.last_sequence)
                    || !(1..=item.last_sequence).contains(&item.unread_count)
            });
            check_equal("a pushed conversation that the list contradicts", invalid, None)?;
        }
        Ok(())
    }
}
