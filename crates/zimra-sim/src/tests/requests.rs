//! Single requests, for tests without a workload.

use futures::channel::mpsc::UnboundedReceiver;
use zimra_protocol::api::{
    AccountRequest, ClientFrame, Credentials, Operation, Password, Request, Response, ServerFrame,
};
use zimra_protocol::{ErrorCode, IdempotencyKey, SatelliteId, Token, WorkerAddress};

use crate::cluster::Cluster;

pub(super) fn start_request(
    cluster: &mut Cluster,
    satellite: SatelliteId,
    token: Option<Token>,
    operation: impl Into<Operation>,
) -> UnboundedReceiver<ServerFrame> {
    let key_bits = u128::from(cluster.get_time().0 / 1000) << 80;
    let idempotency_key = Some(IdempotencyKey::TimeOrdered(key_bits.to_be_bytes()));
    let request = Request { token, idempotency_key, operation: operation.into() };
    let frame = ClientFrame::Request { id: 0, request, elapsed_ms: 0 };
    cluster.open_connection(WorkerAddress { satellite, worker: 0 }, frame).1
}

/// Runs the cluster until `satellite` has answered.
pub(super) fn send_request(
    cluster: &mut Cluster,
    satellite: SatelliteId,
    token: Option<Token>,
    operation: impl Into<Operation>,
) -> Result<Response, ErrorCode> {
    let mut frames = start_request(cluster, satellite, token, operation);
    loop {
        if let Ok(ServerFrame::Response { result, .. }) = frames.try_recv() {
            return result.map_err(|error| error.code);
        }
        cluster.handle_next_event();
    }
}

pub(super) fn build_sign_up_request(handle: &str, latitude: f64, longitude: f64) -> AccountRequest {
    let (handle, password) = (handle.into(), Password("password".into()));
    AccountRequest::SignUp { handle, password, latitude, longitude, source: 0 }
}

pub(super) fn sign_up(
    cluster: &mut Cluster,
    handle: &str,
    latitude: f64,
    longitude: f64,
) -> Credentials {
    let operation = build_sign_up_request(handle, latitude, longitude);
    match send_request(cluster, SatelliteId(0), None, operation) {
        Ok(Response::Credentials(credentials)) => credentials,
        result => panic!("the sign-up got {result:?}"),
    }
}
