//! The flows that take turns on the link: one for each account.
//!
//! A token does not show its account. So a session is a flow of its own until it competes for the link, and
//! its satellite has named the account's flow.

use std::time::Duration;

use zimra_protocol::SessionId;
use zimra_protocol::api::{ClientFrame, Flow, TrafficClass};

use super::{Context, Network};

/// The questions for requests without a file are this far apart, so that they add little to an overload.
const QUESTION_INTERVAL: Duration = Duration::from_millis(250);

impl<N: Network> Context<N> {
    pub(super) fn select_flow(&mut self, class: TrafficClass, session_id: SessionId) -> Flow {
        let (primary, now) = (self.router.get_primary(), self.now.monotonic);
        let (network, own_flow) = (self.pool.read_network(), Flow::from_id(session_id.0));
        let is_file = class == TrafficClass::File && network.get_windows(primary).is_some();
        if !is_file && !network.is_link_busy(primary) {
            return own_flow;
        }
        if let Some(&flow) = self.status.lock().flows.get(&session_id) {
            return flow;
        }
        if (is_file || now >= self.next_flow_question_at)
            && self.try_send(primary, &ClientFrame::GetFlow { session_id })
        {
            self.next_flow_question_at = now + QUESTION_INTERVAL;
            self.status.lock().record_flow(session_id, own_flow);
        }
        own_flow
    }
}
