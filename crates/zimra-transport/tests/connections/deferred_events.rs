//! Events share the packet of their connection's next reply.

use std::thread;

use zimra_protocol::Cursor;
use zimra_protocol::api::{AccountRequest, ClientFrame, Request, Response, ServerFrame};
use zimra_transport::{Event, Role};

use crate::harness::{FIRST, TestCluster, repeat_until};

fn create_events() -> ServerFrame {
    ServerFrame::Events { id: 0, events: Vec::new(), cursor: Cursor([0; 16]), account_id: None }
}

fn create_response() -> ServerFrame {
    ServerFrame::Response { id: 1, result: Ok(Response::Done) }
}

#[test]
fn events_wait_only_for_an_unanswered_request_and_leave_without_its_reply_too() {
    let mut cluster = TestCluster::without_emulation();
    let mut satellite = cluster.start_worker(FIRST);
    let (connector, location) =
        (cluster.create_connector(Role::Terminal), cluster.locate_first_satellite());
    let run_client = async move {
        let mut connection = connector.connect_terminal(FIRST, location).await.unwrap();
        let operation = AccountRequest::ListSessions.into();
        let request = Request { token: None, idempotency_key: None, operation };
        connection.send(&ClientFrame::Request { id: 1, request, elapsed_ms: 0 }).unwrap();
        for expected in [create_events(), create_events(), create_response(), create_events()] {
            assert_eq!(connection.receive().await.unwrap(), expected);
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client = thread::spawn(move || runtime.block_on(run_client));
    let mut connection = None;
    repeat_until(|| {
        connection = satellite.run_turn().into_iter().find_map(|event| match event {
            Event::TerminalFrame { connection, .. } => Some(connection),
            _ => None,
        });
        connection.is_some()
    });
    let connection = connection.unwrap();
    satellite.endpoint.flush_output();

    satellite.endpoint.send_to_terminal(connection, &mut create_events());
    assert!(satellite.endpoint.is_idle(), "events were due before the reply");
    let sent_bytes = satellite.get_metric("ground_sent_bytes_total");
    repeat_until(|| {
        satellite.run_turn();
        satellite.get_metric("ground_sent_bytes_total") > sent_bytes
    });
    for frames in [vec![create_events(), create_response()], vec![create_events()]] {
        frames
            .into_iter()
            .for_each(|mut it| satellite.endpoint.send_to_terminal(connection, &mut it));
        assert!(!satellite.endpoint.is_idle(), "output waited without an unanswered request");
        satellite.endpoint.flush_output();
    }
    client.join().unwrap();
}
