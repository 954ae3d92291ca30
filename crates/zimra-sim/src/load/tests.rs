//! Directed faults and loads, seen by the real client's logic. Simulated time makes them strict.

use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use zimra_client::Client;
use zimra_client::sans_io::{Command, Reply, SharedStatus};
use zimra_config::ClusterConfig;
use zimra_orbit::Location;
use zimra_protocol::api::{
    AccountRequest, Operation, PageQuery, Password, PostRequest, Request, Response,
};
use zimra_protocol::limits::{MAX_PAGE_ITEMS, MAX_REQUEST_BYTES, MAX_TEXT_BYTES};
use zimra_protocol::{ErrorCode, IdempotencyKey, Token};

use super::terminal::{CommandSender, GroundQuality, start_terminal};
use crate::cluster::{Condition, Hardware, MachineSize, NetworkQuality};
use crate::parameters::Parameters;
use crate::random::Random;
use crate::simulation::{Simulation, run_simulation};

const WRITE_INTERVAL: Duration = Duration::from_millis(25);
const MAX_LATENCY: Duration = Duration::from_millis(250);

/// Runs `scenario` on a host whose interface sends about 90 MB a second.
fn run_scenario(time_scale: f64, scenario: impl AsyncFnOnce(Rc<Simulation>) + 'static) {
    run_on_interface(60_000, time_scale, scenario);
}

fn run_on_interface(
    packets_per_s: u32,
    time_scale: f64,
    scenario: impl AsyncFnOnce(Rc<Simulation>) + 'static,
) {
    let (random, mut config) = (Random::new(0), ClusterConfig::load_dev());
    let parameters = Parameters::new(&random);
    (config.time_scale, config.password_hash) = (time_scale, parameters.config.password_hash);
    let parameters = Parameters {
        config: config.into(),
        hardware: Hardware {
            max_turn_delay_us: 20,
            turn_step_duration: Duration::ZERO,
            max_sync_delay_us: 600,
            max_clock_drift_ppm: 0,
            pause_stops_clock: false,
        },
        network: NetworkQuality::default(),
        state_comparison_interval: 1024,
        ..parameters
    };
    let report = run_simulation(0, parameters, random, async move |simulation| {
        let size = MachineSize { core_count: 32, packets_per_s, cost_scale: 1 };
        simulation.cluster.borrow_mut().install_machines(size);
        simulation.sleep_for(Duration::from_secs(2)).await;
        simulation.cluster.borrow_mut().start_charging();
        scenario(simulation).await;
        Ok(())
    });
    assert!(report.violations.is_empty(), "{report}");
}

struct User {
    simulation: Rc<Simulation>,
    terminal: CommandSender,
    status: SharedStatus,
    token: Option<Token>,
}

impl User {
    /// Returns `N` accounts that share one terminal.
    async fn sign_up<const N: usize>(simulation: &Rc<Simulation>, home: Location) -> [Self; N] {
        let delay = Duration::from_millis(3);
        let ground = GroundQuality { delay, loss_probability: 0.0, has_resets: true };
        let status = SharedStatus::default();
        let terminal = start_terminal(simulation, home.to_cell(), ground, status.clone());
        let mut users = [(); N].map(|()| Self {
            simulation: simulation.clone(),
            terminal: terminal.clone(),
            status: status.clone(),
            token: None,
        });
        for user in &mut users {
            let handle = format!("user{}", simulation.workload.allocate_number());
            let (password, Location { latitude, longitude, .. }) =
                (Password("password".into()), home);
            let request =
                AccountRequest::SignUp { handle, password, latitude, longitude, source: 0 };
            let Ok(Response::Credentials(credentials)) = user.execute(request).await.0 else {
                panic!("the sign-up has no credentials");
            };
            user.token = Some(credentials.token);
        }
        users
    }

    async fn execute(&self, operation: impl Into<Operation>) -> Reply {
        let (operation, (reply, receiver)) = (operation.into(), tokio::sync::oneshot::channel());
        let key_bits = u128::from(self.simulation.get_time().0 / 1000) << 80
            | u128::from(self.simulation.workload.allocate_number());
        let key = IdempotencyKey::TimeOrdered(key_bits.to_be_bytes());
        let idempotency_key = operation.is_write().then_some(key);
        let is_prompt = operation.is_write() && !operation.hashes_password();
        let timeout =
            if is_prompt { Client::DEFAULT_WRITE_TIMEOUT } else { Client::DEFAULT_TIMEOUT };
        let request = Request { token: self.token, idempotency_key, operation };
        let command = Command::Execute { request, timeout, reply };
        assert!(self.terminal.unbounded_send(command).is_ok());
        receiver.await.unwrap()
    }

    async fn create_post(&self, size_bytes: usize) -> Reply {
        self.execute(PostRequest::CreatePost {
            text: "x".repeat(size_bytes),
            reply_to: None,
            attachments: Vec::new(),
        })
        .await
    }

    /// Posts for `duration_s`, and counts the posts that fail, are sent twice or are late.
    async fn count_disturbed_posts(&self, size_bytes: usize, duration_s: u32) -> usize {
        let post_count = Duration::from_secs(duration_s.into()).div_duration_f32(WRITE_INTERVAL);
        let posts = (0..post_count as u32).map(async |index| {
            self.simulation.sleep_for(WRITE_INTERVAL * index).await;
            let start = self.simulation.get_time();
            let (result, trace) = self.create_post(size_bytes).await;
            let is_late = self.simulation.get_time() - start > MAX_LATENCY;
            usize::from(result.is_err() || trace.retry_count > 0 || is_late)
        });
        join_all(posts).await.into_iter().sum()
    }
}

#[test]
fn large_reads_and_requests_cause_no_retry_and_no_failover_for_another_account() {
    [60_000, 15_000].into_iter().for_each(check_large_reads_and_requests);
}

fn check_large_reads_and_requests(packets_per_s: u32) {
    run_on_interface(packets_per_s, 0.001, async |simulation| {
        let [user, other] = User::sign_up(&simulation, Location::LAGOS).await;
        for _ in 0..MAX_PAGE_ITEMS {
            user.create_post(MAX_TEXT_BYTES).await.0.unwrap();
        }
        let page = PageQuery { cursor: None, limit: MAX_PAGE_ITEMS };
        let reads =
            (0..64).map(|_| user.execute(PostRequest::ListPosts { account_id: None, page }));
        let writes = (0..64).map(|_| user.create_post(MAX_REQUEST_BYTES - 1024));
        let requests = join(join_all(reads), join_all(writes));
        let ((reads, writes), count) = join(requests, other.count_disturbed_posts(100, 3)).await;
        assert_eq!(count, 0);
        assert_eq!(other.status.get_statistics().failover_count, 0);
        assert!(reads.iter().any(|(result, _)| result.is_ok()));
        for (replies, expected) in [(reads, ErrorCode::RateLimited), (writes, ErrorCode::TooLarge)]
        {
            for (result, trace) in replies {
                assert_eq!(
                    (result.err().map_or(expected, |it| it.code), trace.retry_count),
                    (expected, 0)
                );
            }
        }
    });
}

#[test]
fn slow_satellite_disturbs_no_other_cell_and_its_own_only_until_two_seconds_after_the_fault() {
    for condition in [
        Condition::LinkThrottle { bytes_per_second: 5000 },
        Condition::LinkThrottle { bytes_per_second: 50_000 },
        Condition::CpuShortage { run_queue_delay: Duration::from_millis(40) },
    ] {
        run_scenario(0.001, async move |simulation| {
            let [user] = User::sign_up(&simulation, Location::LAGOS).await;
            let [other] = User::sign_up(&simulation, Location::new(-12.0, -77.0).unwrap()).await;
            let tenure =
                simulation.schedule.get_tenure(Location::LAGOS.to_cell(), simulation.get_time());
            simulation.cluster.borrow_mut().add_condition(
                tenure.owner,
                condition,
                Duration::from_secs(4),
            );
            let own_posts = async {
                let during = user.count_disturbed_posts(1000, 6);
                let after = async {
                    simulation.sleep_for(Duration::from_secs(6)).await;
                    user.count_disturbed_posts(1000, 2).await
                };
                join(during, after).await.1
            };
            let counts = join(own_posts, other.count_disturbed_posts(1000, 8)).await;
            assert_eq!(counts, (0, 0), "{condition:?}");
        });
    }
}

#[test]
fn client_follows_the_lease_past_a_throttled_successor() {
    for bytes_per_second in [125_000, 200_000, 250_000] {
        run_scenario(1.0, async move |simulation| {
            let [user] = User::sign_up(&simulation, Location::LAGOS).await;
            let tenures =
                simulation.schedule.list_tenures(Location::LAGOS.to_cell(), simulation.get_time());
            let successor = tenures.take(3).last().unwrap();
            simulation
                .sleep_for(successor.start - simulation.get_time() - Duration::from_secs(6))
                .await;
            let throttle = Condition::LinkThrottle { bytes_per_second };
            simulation.cluster.borrow_mut().add_condition(
                successor.owner,
                throttle,
                Duration::from_secs(60),
            );
            assert_eq!(user.count_disturbed_posts(2000, 15).await, 0, "{bytes_per_second}");
        });
    }
}
