//! Web Push: the subscriptions of sessions, and the [delivery] of pushes.

mod content;
mod delivery;
mod memory_sender;
mod pending;
mod sessions;

use zimra_protocol::api::{PushStatus, PushSubscription, Response};
use zimra_protocol::limits::MAX_PUSH_ENDPOINT_BYTES;
use zimra_protocol::{Error, SessionKey};
use zimra_social::push::{ExpireRevision, ExpireSubscription, SetSubscription};

use content::{BuildPush, BuildSessionPush, Push, SessionPush};
use delivery::ReportLostEvents;
pub(crate) use delivery::{
    WorkerState, handle_effect, list_metrics, record_stream_position, record_stream_start,
    report_lost_events,
};
pub use memory_sender::MemoryPushSender;
use sessions::MergeSessionRecords;
pub(crate) use sessions::handle_lease_released;

use crate::Service;
use crate::calls::define_cell_calls;
use crate::validation::create_field_error;
use crate::writes::{Caller, KeyScope, WriteId, WriteOperation};

define_cell_calls! {
    Push(service, cell, call) {
        BuildPush -> Push = content::build_push(service, cell, call).await,
        ExpireSubscription -> () = service.propose_in_background(cell, call.clone()).await,
        BuildSessionPush -> SessionPush = content::build_session_push(service, cell, call).await,
        ExpireRevision -> () = service.propose_in_background(cell, call.clone()).await,
        ReportLostEvents -> () = delivery::handle_lost_events(service, call),
        MergeSessionRecords -> () = sessions::merge_records(service, cell, call),
    }
}

pub(crate) fn get_status(service: &Service, session: SessionKey) -> Result<Response, Error> {
    let state = service.host.read_cell(session.account.cell)?;
    let mut subscriptions = state.push.list_subscriptions(session.account.index).iter();
    Ok(Response::Push(PushStatus {
        application_server_key: service.shared.push_sender.as_ref().map(|it| it.get_public_key()),
        endpoint: subscriptions.find(|it| it.0 == session.number).map(|it| it.1.endpoint.clone()),
    }))
}

pub(crate) struct SubscriptionChange<'a>(Option<&'a PushSubscription>);

impl<'a> WriteOperation<'a> for SubscriptionChange<'a> {
    type Input = Option<&'a PushSubscription>;
    type Identity = WriteId;

    fn prepare_write(
        caller: Caller<'a>,
        subscription: Self::Input,
    ) -> Result<(Self, WriteId), Error> {
        subscription.map(|it| check_subscription(caller.service, it)).transpose()?;
        let content = (caller.session_number, subscription);
        Ok((Self(subscription), WriteId::in_scope(caller, KeyScope::Account, &"push", &content)))
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let Caller { service, account, session_number, .. } = caller;
        let command = SetSubscription {
            index: account.index,
            session_number,
            subscription: self.0.cloned().map(Box::new),
            write: id.get_fingerprint(),
            now: service.host.get_time().wall,
        };
        service.propose_write(&id, command).await.map(|_| Response::Done)
    }
}

fn check_subscription(service: &Service, subscription: &PushSubscription) -> Result<(), Error> {
    let config = &service.cluster.push;
    Error::check_length("endpoint", &subscription.endpoint, 1..=MAX_PUSH_ENDPOINT_BYTES)?;
    let Some(sender) = &service.shared.push_sender else {
        return Err(create_field_error("endpoint", "this cluster sends no pushes"));
    };
    if !config.is_permitted(&subscription.endpoint) {
        let detail = format!("endpoint must be a URL at one of {}", config.origins.join(", "));
        return Err(create_field_error("endpoint", detail));
    }
    sender.check_subscription(subscription)
}
