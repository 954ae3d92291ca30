//! The sign-ins of a phase. Preloaded accounts have no password, so one account signs up for them.

use std::rc::Rc;

use zimra_protocol::api::{AccountRequest, Operation, Password, Request};
use zimra_protocol::{ErrorCode, Timestamp};

use super::{Generator, Terminal};
use crate::clock;
use crate::population::get_centre;
use crate::random::sample_interval;
use crate::samples::{Sample, SampleKind};

pub(super) async fn run_sign_ins(terminal: Rc<Terminal>, phase_index: usize) {
    let Generator { plan, measurement, tasks, .. } = &*terminal.generator;
    let phase = &plan.scenario.load.phases[phase_index];
    let (handle, password) =
        (format!("phase_{phase_index}"), Password("benchmark password".into()));
    let sign_in =
        AccountRequest::SignIn { handle: handle.clone(), password: password.clone(), source: 0 };
    let zimra_orbit::Location { latitude, longitude, .. } = get_centre(terminal.cell);
    let sign_up = AccountRequest::SignUp { handle, password, latitude, longitude, source: 0 };
    // If this fails, so does every sign-in, which the report shows.
    execute_request(&terminal, sign_up).await;

    let interval = phase.get_interval(measurement.start);
    let (mut time, mut random) = (interval.start, terminal.create_rng("sign-ins"));
    while time < interval.end.min(measurement.end) {
        clock::sleep_until(time).await;
        tasks.spawn_local(measure_sign_in(terminal.clone(), sign_in.clone(), time));
        time = time + sample_interval(1.0 / f64::from(phase.sign_ins_per_s), &mut random);
    }
}

async fn measure_sign_in(terminal: Rc<Terminal>, request: AccountRequest, scheduled_at: Timestamp) {
    let generator_lag = clock::get_time() - scheduled_at;
    let error = execute_request(&terminal, request).await;
    terminal.generator.write_sample(&Sample {
        kind: SampleKind::SignIn,
        terminal: terminal.id,
        cells: [terminal.cell; 2],
        scheduled_at,
        generator_lag,
        is_generator_stalled: false,
        latency: clock::get_time() - scheduled_at,
        retry_signal: None,
        error,
    });
}

async fn execute_request(terminal: &Terminal, request: AccountRequest) -> Option<ErrorCode> {
    let operation = Operation::Account(request);
    let request = Request { token: None, idempotency_key: None, operation };
    terminal.get_client().handle.execute(request).await.err().map(|error| error.code)
}
