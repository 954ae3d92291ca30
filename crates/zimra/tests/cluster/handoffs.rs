//! The main job: conversations and feeds while cells hand off, and across a restart.

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use rustix::process::Signal;
use serde_json::{Value, json};
use zimra_config::DataDirectory;
use zimra_orbit::{Heading, Location, Schedule};
use zimra_protocol::CellId;

use crate::harness::{DHAKA, Environment, Server, wait_until};
use crate::http::{Conversation, User, get_text, list_texts, resume_cluster};

const MAX_FEED_LAG: Duration = Duration::from_secs(10);

/// Reads a feed by repeating `since`, as an application does.
struct FeedReader {
    cursor: String,
    texts: Vec<String>,
}

impl FeedReader {
    fn new(user: &User) -> Self {
        Self { cursor: get_text(&user.get("/v1/feed"), "since_cursor"), texts: Vec::new() }
    }

    fn read_page(&mut self, user: &User) {
        let page = user.get(&format!("/v1/feed?since={}", self.cursor));
        self.cursor = get_text(&page, "since_cursor");
        self.texts.extend(list_texts(&page).into_iter().rev());
    }

    fn check_posts(&mut self, user: &User, expected: &[String]) {
        let start = Instant::now();
        while self.texts.len() < expected.len() && start.elapsed() < MAX_FEED_LAG {
            self.read_page(user);
        }
        assert_eq!(self.texts, expected);
    }
}

#[test]
fn conversation_and_feed_survive_five_handoffs_a_plane_change_and_a_cluster_kill() {
    let environment = Environment::new();
    let lagos = environment.start_cluster("--time-scale 4");
    let dhaka = environment.start_terminal(DHAKA);
    let (mut ada, bilal) = (User::sign_up(&lagos, "ada"), User::sign_up(&dhaka, "bilal"));
    bilal.expect_success("PUT", &format!("/v1/following/{}", ada.account_id), "", json!(null));
    let mut conversation = Conversation::create(&ada, &bilal);
    let (mut live_feed, mut restored_feed) = (FeedReader::new(&bilal), FeedReader::new(&bilal));

    let (mut owners, mut planes, mut lease_numbers) =
        (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    let mut posts = Vec::new();
    wait_until("the cell has had six owners in two planes", || {
        for sender in [&ada, &bilal] {
            lease_numbers
                .extend(conversation.send_message(sender)["receipt"]["lease_number"].as_u64());
        }
        let text = format!("post-{}", posts.len());
        ada.post("/v1/posts", &text, json!({"text": text}));
        assert_eq!(list_texts(&ada.get("/v1/feed"))[0], text);
        posts.push(text);
        live_feed.read_page(&bilal);
        let owner = &environment.get_lagos_status()["owner"];
        owners.extend(owner["id"].as_u64());
        planes.extend(owner["plane"].as_u64());
        owners.len() > 5 && lease_numbers.len() > 5 && planes.len() > 1
    });
    live_feed.check_posts(&bilal, &posts);
    conversation.send_message(&bilal);

    drop(lagos);
    let lagos = environment.start_server("up");
    ada.set_terminal(&lagos);
    conversation.check_history(&ada);
    conversation.check_history(&bilal);
    restored_feed.check_posts(&bilal, &posts);
    conversation.send_message(&ada);
}

#[test]
fn worker_count_can_change_while_the_cluster_is_stopped() {
    let environment = Environment::new();
    let mut lagos = environment.start_cluster("");
    let (mut ada, chidi) = (User::sign_up(&lagos, "ada"), User::sign_up(&lagos, "chidi"));
    let mut conversation = Conversation::create(&ada, &chidi);
    conversation.send_message(&chidi);
    for counts in [[2, 3], [3, 1]] {
        drop(lagos);
        let [old_line, new_line] = counts.map(|count| format!("worker_count = {count}"));
        environment.edit_file("zimra-data/cluster.toml", &old_line, &new_line);
        lagos = environment.start_server("up");
        ada.set_terminal(&lagos);
        conversation.send_message(&ada);
        conversation.check_history(&ada);
    }
}

#[test]
fn r28_cell_returns_to_its_scheduled_owner_after_a_stop_of_half_an_orbit() {
    let environment = Environment::new();
    let lagos = environment.start_cluster("");
    let (mut ada, chidi) = (User::sign_up(&lagos, "ada"), User::sign_up(&lagos, "chidi"));
    let mut conversation = Conversation::create(&ada, &chidi);
    conversation.send_message(&chidi);
    drop(lagos);

    let config = DataDirectory::new(environment.get_path("zimra-data")).load_config().unwrap();
    let period = config.build_schedule().unwrap().get_orbit_period();
    let half_orbit_s = period.as_secs_f64() * config.constellation.speed_scale / 2.0;
    let start_offset = format!("start_offset_s = {half_orbit_s}");
    environment.edit_file("zimra-data/cluster.toml", "start_offset_s = 0.0", &start_offset);

    let lagos = environment.start_cluster("");
    User::sign_up(&lagos, "dayo");
    ada.set_terminal(&lagos);
    conversation.send_message(&ada);
    conversation.check_history(&ada);
    wait_until("the scheduled owner holds the lease", || {
        let status = environment.get_lagos_status();
        status["owner"]["id"] == status["scheduled_owner"]
    });
}

/// Without phase offsets, Mumbai has the northbound owners that it had before version 0.4.0.
#[test]
fn cells_move_to_southbound_owners_and_other_workers_with_their_data() {
    let (schedule, cell) = check_schedule_change(
        "phase_offsets = false",
        &[
            ("phase_offsets = false", "phase_offsets = true"),
            ("zone_resolution = 5", "zone_resolution = 3"),
        ],
    );
    assert_eq!(schedule.get_heading(cell), Heading::Southbound);
}

#[test]
fn cells_move_to_displaced_owners_with_their_data() {
    let (schedule, cell) = check_schedule_change(
        "zone_resolution = 3",
        &[("displacements = false", "displacements = true")],
    );
    assert!(schedule.get_displacement(cell).is_some());
}

/// Writes in Mumbai with `profile_line`, restarts with `replacements` in cluster.toml, and reads back.
/// Returns the new schedule and Mumbai's cell.
fn check_schedule_change(profile_line: &str, replacements: &[(&str, &str)]) -> (Schedule, CellId) {
    const MUMBAI: &str = "19.07,72.88";
    let environment = Environment::new();
    environment.extend_profile(profile_line);
    let (lagos, mumbai) = (environment.start_cluster(""), environment.start_terminal(MUMBAI));
    let (mut ada, mut meera) = (User::sign_up(&lagos, "ada"), User::sign_up(&mumbai, "meera"));
    let mut conversation = Conversation::create(&meera, &ada);
    conversation.send_message(&meera);
    meera.post("/v1/posts", "first", json!({"text": "before"}));
    drop((mumbai, lagos.stop(Signal::TERM)));

    for (old, new) in replacements {
        environment.edit_file("zimra-data/cluster.toml", old, new);
    }
    let _lagos = resume_cluster(&environment, &mut ada);
    let mumbai = environment.start_terminal(MUMBAI);
    meera.set_terminal(&mumbai);
    let config = DataDirectory::new(environment.get_path("zimra-data")).load_config().unwrap();
    let (schedule, cell) =
        (config.build_schedule().unwrap(), MUMBAI.parse::<Location>().unwrap().to_cell());
    wait_until("the scheduled owner holds the lease", || {
        let holder = environment.get_status(&format!("--at {MUMBAI}"))["owner"]["id"].clone();
        holder == schedule.get_tenure(cell, SystemTime::now().into()).owner.0
    });
    conversation.send_message_with_retries(&meera);
    conversation.check_history(&ada);
    assert_eq!(list_texts(&meera.get("/v1/feed")), ["before"]);
    (schedule, cell)
}

/// Returns an account of `home` that uses the terminal `far`, and the path of a group in the cell
/// of `far` that it administers.
fn create_far_group_admin(home: &Server, far: &Server, index: usize) -> (User, String) {
    let mut admin = User::sign_up_with_retries(home, &format!("near{index}"));
    let creator = User::sign_up_with_retries(far, &format!("far{index}"));
    let send_with_retries = |method, path: &str, key, body: Value| {
        let (mut status, mut reply) = (0, Value::Null);
        wait_until("a setup request is acknowledged", || {
            (status, reply) = creator.send_request(method, path, key, body.clone());
            status != 503
        });
        assert!((200..300).contains(&status), "{method} {path} returned {status}: {reply}");
        reply
    };
    let body = json!({"member_ids": [admin.account_id], "title": "test"});
    let group = send_with_retries("POST", "/v1/conversations", "group", body);
    let path = format!("/v1/conversations/{}", get_text(&group, "conversation_id"));
    let member_path = format!("{path}/members/{}", admin.account_id);
    send_with_retries("PUT", &member_path, "role", json!({"role": "admin"}));
    admin.set_terminal(far);
    (admin, path)
}

#[test]
#[ignore = "takes a minute and depends on timing: cargo test -p zimra --test cluster far_rename -- --ignored"]
fn far_rename_succeeds_across_handoffs() {
    const RENAME_DURATION: Duration = Duration::from_secs(42);
    let environment = Environment::new();
    environment.extend_profile("emulation.hop_delay_ms = 33");
    let start = Instant::now();
    let lagos = environment.start_cluster("");
    let suva = environment.start_server("terminal --latitude=-18.14 --longitude=178.44");
    let run_renames = &|index| {
        let (admin, path) = create_far_group_admin(&lagos, &suva, index);
        let (deadline, mut replies) = (Instant::now() + RENAME_DURATION, Vec::new());
        while Instant::now() < deadline {
            let title = format!("title-{}", replies.len());
            let (status, reply) =
                admin.send_request("PATCH", &path, &title, json!({"title": title}));
            assert!(status == 200 || reply["code"] == "outcome_unknown", "{status}: {reply}");
            replies.push((status, start.elapsed()));
        }
        replies
    };
    let replies: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> =
            (0..15).map(|index| scope.spawn(move || run_renames(index))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let errors: Vec<_> = replies.iter().filter(|(status, _)| *status != 200).collect();
    assert!(
        errors.is_empty(),
        "{} of {} far renames got outcome_unknown: {errors:.1?}",
        errors.len(),
        replies.len()
    );
}
