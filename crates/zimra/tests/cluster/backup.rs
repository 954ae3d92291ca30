//! `zimra backup` under load and faults, and `zimra restore`.

use std::fs;
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, ChildStderr, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};
use zimra_admin::{AdminClient, BackupOptions, Cluster};

use crate::abandoned_history::restore_host;
use crate::harness::{
    DHAKA, Environment, LAGOS, SATELLITE_COUNT, Server, copy_directory, send_signal, wait_until,
};
use crate::http::{Conversation, User, get_text, list_texts, resume_cluster};
use crate::maintenance::{initialize_cluster, start_healthy_hosts};
use crate::media::upload_file;
use crate::operator_faults::{UNLIMITED_MS, kill_satellites, list_replica_ids};

const LIMA: &str = "-12.05,-77.04";
const FILE_BYTES: usize = 40_000;

/// Repeats the request after a retry signal.
fn retry_request(user: &User, method: &str, path: &str, key: &str, body: &Value) -> Value {
    let mut result = (0, Value::Null);
    wait_until("a request has a result", || {
        result = user.send_request(method, path, key, body.clone());
        ![429, 503].contains(&result.0)
    });
    assert!((200..300).contains(&result.0), "{method} {path} returned {result:?}");
    result.1
}

fn read_path(user: &User, path: &str) -> Value {
    retry_request(user, "GET", path, "", &Value::Null)
}

fn generate_content(number: usize) -> String {
    format!("{number:09}\n").repeat(FILE_BYTES / 10)
}

/// A user who writes in turn with others. Each turn is a message to the user's own group, and follows a
/// read of the previous user's. So every message causes the next one, in another cell.
struct Writer {
    user: User,
    handle: String,
    acknowledged_count: AtomicUsize,
}

impl Writer {
    /// Returns the row of this user's group in the list of `reader`. Ids change at a restore.
    fn find_row(&self, reader: &User) -> Value {
        let mut row = None;
        wait_until("the list has the group", || {
            let rows = read_path(reader, "/v1/conversations")["items"].take();
            row = rows.as_array().unwrap().iter().find(|it| it["title"] == self.handle).cloned();
            row.is_some()
        });
        row.unwrap()
    }

    fn get_messages_path(&self) -> String {
        let id = get_text(&self.find_row(&self.user), "conversation_id");
        format!("/v1/conversations/{id}/messages")
    }

    fn read_history(&self, reader: &User) -> Vec<String> {
        let (path, mut texts) = (self.get_messages_path(), Vec::new());
        loop {
            match list_texts(&read_path(reader, &format!("{path}?after={}", texts.len()))) {
                page if page.is_empty() => return texts,
                page => texts.extend(page),
            }
        }
    }
}

/// Three writers in distant cells, of whom the first also posts files, and deletes all but the last two.
struct Workload {
    terminals: [Server; 3],
    writers: Vec<Writer>,
    post_count: AtomicUsize,
}

/// What was acknowledged at some time.
struct Counts {
    messages: Vec<usize>,
    posts: usize,
}

impl Workload {
    fn new(environment: &Environment) -> Self {
        let terminals = [LAGOS, DHAKA, LIMA].map(|location| environment.start_terminal(location));
        let writers =
            Vec::from_iter(terminals.iter().zip(["ada", "rafi", "luz"]).map(|(it, handle)| {
                let user = User::sign_up_with_retries(it, handle);
                Writer { user, handle: handle.to_owned(), acknowledged_count: AtomicUsize::new(0) }
            }));
        let ids = Vec::from_iter(writers.iter().map(|writer| &writer.user.account_id));
        for Writer { user, handle, .. } in &writers {
            let others = Vec::from_iter(ids.iter().filter(|id| **id != &user.account_id));
            let body = json!({"member_ids": others, "title": handle});
            retry_request(user, "POST", "/v1/conversations", "group", &body);
        }
        let path = format!("/v1/following/{}", ids[0]);
        retry_request(&writers[1].user, "PUT", &path, "follow", &Value::Null);
        Self { terminals, writers, post_count: AtomicUsize::new(0) }
    }

    fn get_counts(&self) -> Counts {
        let messages = self.writers.iter().map(|it| it.acknowledged_count.load(SeqCst)).collect();
        Counts { messages, posts: self.post_count.load(SeqCst) }
    }

    /// Runs `take_backup` under load. Returns the counts from before it.
    fn run_during(&self, environment: &Environment, take_backup: impl FnOnce() + Send) -> Counts {
        let is_stopped = AtomicBool::new(false);
        thread::scope(|scope| {
            scope.spawn(|| self.send_messages(&is_stopped));
            scope.spawn(|| self.post_files(&is_stopped));
            let backup = scope.spawn(|| {
                wait_until("writes are archived", || {
                    let Counts { messages, posts } = self.get_counts();
                    let metrics = environment.get_status("")["metrics"].take();
                    messages[2] >= 3
                        && posts >= 6
                        && metrics["archive_batches_total"].as_u64() > Some(0)
                });
                let counts = self.get_counts();
                take_backup();
                counts
            });
            let result = backup.join();
            is_stopped.store(true, SeqCst);
            result.unwrap()
        })
    }

    fn send_messages(&self, is_stopped: &AtomicBool) {
        let paths = Vec::from_iter(self.writers.iter().map(Writer::get_messages_path));
        for index in (0..3).cycle().take_while(|_| !is_stopped.load(SeqCst)) {
            let (writer, path) = (&self.writers[index], &paths[index]);
            let sequence = writer.acknowledged_count.load(SeqCst) + 1;
            let text = sequence.to_string();
            retry_request(&writer.user, "POST", path, &text, &json!({"text": text}));
            writer.acknowledged_count.store(sequence, SeqCst);
            let path = format!("{path}?after={}", sequence - 1);
            wait_until("the next writer has read the message", || {
                list_texts(&read_path(&self.writers[(index + 1) % 3].user, &path)) == [&*text]
            });
        }
    }

    fn post_files(&self, is_stopped: &AtomicBool) {
        let (user, mut post_ids) = (&self.writers[0].user, Vec::new());
        for number in (1..).take_while(|_| !is_stopped.load(SeqCst)) {
            let (key, mut result) = (number.to_string(), (0, Value::Null));
            wait_until("a file is uploaded", || {
                result = upload_file(user, &key, "image/png", &generate_content(number));
                ![429, 503].contains(&result.0)
            });
            let body = json!({"text": key, "attachments": [{"media_id": result.1["media_id"]}]});
            post_ids
                .push(get_text(&retry_request(user, "POST", "/v1/posts", &key, &body), "post_id"));
            self.post_count.store(number, SeqCst);
            if post_ids.len() > 2 {
                let path = format!("/v1/posts/{}", post_ids.remove(0));
                retry_request(user, "DELETE", &path, "", &Value::Null);
            }
            thread::sleep(Duration::from_millis(100));
        }
    }

    /// Asserts that the restored cluster has all of `before`, no effect without its cause, and new ids.
    fn check_restore(&self, environment: &Environment, before: &Counts) {
        environment.expect_success("status --wait-healthy 120 --data-dir restored-1");
        let mut counts = Vec::new();
        for (writer, minimum) in self.writers.iter().zip(&before.messages) {
            let texts = writer.read_history(&writer.user);
            assert!(texts.len() >= *minimum, "{} has {texts:?}, expected {minimum}", writer.handle);
            assert_eq!(texts, Vec::from_iter((1..=texts.len()).map(|it| it.to_string())));
            for Writer { user, .. } in &self.writers {
                wait_until("each cell has the group's last sequence number", || {
                    writer.find_row(user)["last_sequence"] == texts.len()
                });
                assert_eq!(writer.read_history(user), texts);
            }
            counts.push(texts.len());
        }
        let is_causal =
            counts.is_sorted_by(|left, right| left >= right) && counts[0] <= counts[2] + 1;
        assert!(is_causal, "a message lacks its cause: the groups have {counts:?}");
        self.check_posts(before.posts);
        for (Writer { user, .. }, count) in self.writers.iter().zip(&counts) {
            let path = format!("/v1/accounts/{}", user.account_id);
            assert_eq!(user.send_request("GET", &path, "", Value::Null).0, 404);
            let writer = self.writers.iter().find(|it| it.user.token == user.token).unwrap();
            let body = json!({"text": "after the restore"});
            let message = retry_request(user, "POST", &writer.get_messages_path(), "new", &body);
            assert_eq!(message["sequence"], count + 1);
        }
        User::sign_up_with_retries(&self.terminals[0], "newcomer");
    }

    fn check_posts(&self, minimum: usize) {
        let [author, follower] = [0, 1].map(|index| &self.writers[index].user);
        let posts = read_path(author, "/v1/accounts/me/posts");
        let numbers =
            Vec::from_iter(list_texts(&posts).iter().map(|it| it.parse::<usize>().unwrap()));
        assert!(numbers[0] >= minimum && (2..=3).contains(&numbers.len()), "{numbers:?}");
        for (post, number) in posts["items"].as_array().unwrap().iter().zip(numbers.clone()) {
            let path = format!("/v1/media/{}", get_text(&post["attachments"][0], "media_id"));
            let mut response = follower.send_raw_request("GET", &path, &[], "");
            let content = response.body_mut().read_to_string().unwrap();
            assert!(
                content == generate_content(number),
                "file {number} of {numbers:?} gives {}",
                response.status()
            );
        }
        wait_until("the feed has the author's posts", || {
            list_texts(&read_path(follower, "/v1/feed")) == list_texts(&posts)
        });
    }
}

fn create_environment() -> Environment {
    let environment = Environment::new();
    environment.extend_profile("archive_tail_age_s = 1");
    environment
}

/// A `zimra backup` of 1 MiB a second that has taken its cut.
struct SlowBackup(Child, BufReader<ChildStderr>);

impl SlowBackup {
    fn start(environment: &Environment, name: &str) -> Self {
        let mut command =
            environment.build_command(&format!("backup {name} --max-mib-per-second 1"));
        let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let (mut reader, mut output) =
            (BufReader::new(child.stderr.take().unwrap()), String::new());
        while !output.contains("copied 0.0 MiB of") {
            assert!(reader.read_line(&mut output).unwrap() > 0, "the backup printed {output:?}");
        }
        Self(child, reader)
    }

    /// Returns whether it has succeeded, and the rest of its standard error.
    fn wait_for_exit(mut self) -> (bool, String) {
        let output = io::read_to_string(&mut self.1).unwrap();
        (self.0.wait().unwrap().success(), output)
    }
}

impl Drop for SlowBackup {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

fn replace_cluster(environment: &Environment, server: Server) -> Server {
    server.stop(Signal::TERM);
    fs::remove_dir_all(environment.get_path("zimra-data")).unwrap();
    environment.expect_success("restore backup --data-dir restored-1");
    environment.start_server("up --data-dir restored-1")
}

fn has_snapshot(environment: &Environment, id: u64) -> bool {
    let entries = fs::read_dir(environment.get_path(&format!("zimra-data/satellites/{id}")));
    let mut names = entries.into_iter().flatten().flatten().map(|entry| entry.file_name());
    names.any(|name| name.to_string_lossy().starts_with("snapshot-"))
}

/// The requests take about 10 s, in which cells hand off and dozens of messages cause each other.
#[test]
fn cut_is_consistent_although_the_satellites_are_asked_one_after_the_other() {
    let environment = create_environment();
    let server = environment.start_cluster("");
    let workload = Workload::new(&environment);
    let before = workload.run_during(&environment, || {
        let cluster = Cluster::open(&environment.get_path("zimra-data")).unwrap();
        let request_interval = Duration::from_millis(300);
        let options = BackupOptions { max_bytes_per_second: u64::MAX, request_interval };
        let (admin, path) = (AdminClient::new(&cluster).unwrap(), environment.get_path("backup"));
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(admin.create_backup(&path, options, drop)).unwrap();
    });
    wait_until("the snapshots are deleted", || {
        !(0..SATELLITE_COUNT).any(|id| has_snapshot(&environment, id.into()))
    });
    let _server = replace_cluster(&environment, server);
    workload.check_restore(&environment, &before);
}

/// Returns the output of a backup under load, whose download meets `fault` on a replica of a busy cell.
fn check_backup_with_fault(fault: &str) -> String {
    let environment = create_environment();
    let server = environment.start_cluster("");
    let (workload, mut output) = (Workload::new(&environment), String::new());
    let before = workload.run_during(&environment, || {
        // The download starts with the lowest ids, and is paused until the fault has had its effect.
        let cells = [LAGOS, DHAKA, LIMA].map(|it| environment.get_status(&format!("--at {it}")));
        let id =
            cells.iter().flat_map(list_replica_ids).filter_map(|it| it.as_u64()).max().unwrap();
        let get_pid = || environment.get_status("")["satellites"][id as usize]["pid"].take();
        let (pid, backup) = (get_pid(), SlowBackup::start(&environment, "backup"));
        send_signal(backup.0.id().into(), Signal::STOP);
        assert!(has_snapshot(&environment, id));
        environment.expect_success(&format!("fault {fault} --satellite {id}"));
        wait_until("the fault has had its effect", || {
            get_pid() != pid || !has_snapshot(&environment, id)
        });
        send_signal(backup.0.id().into(), Signal::CONT);
        let is_successful;
        (is_successful, output) = backup.wait_for_exit();
        assert!(is_successful, "{output}");
    });
    let _server = replace_cluster(&environment, server);
    workload.check_restore(&environment, &before);
    output
}

#[test]
fn download_continues_after_a_satellite_loses_power() {
    let output = check_backup_with_fault("power-loss");
    assert!(!output.contains("starting again") && !output.contains("note:"), "{output}");
}

#[test]
fn backup_succeeds_although_a_satellite_loses_its_disk() {
    let output = check_backup_with_fault("empty-disk");
    assert!(output.contains("starting again") || output.contains("gave no snapshot"), "{output}");
}

#[test]
fn satellite_with_a_full_disk_gives_up_its_snapshot() {
    let output = check_backup_with_fault("full-disk");
    assert!(output.contains("nearly full") || output.contains("gave no snapshot"), "{output}");
}

#[test]
fn three_hosts_are_restored_from_a_backup_that_lacks_one() {
    let environment = create_environment();
    initialize_cluster(&environment, 3);
    let [first, second, third] = start_healthy_hosts(&environment);
    let workload = Workload::new(&environment);
    let before = workload.run_during(&environment, || {
        environment.expect_success("status --wait-healthy");
        second.stop(Signal::KILL);
        environment.expect_success("backup backup");
    });
    assert!(!environment.get_path("backup/host-1").exists());
    let format_options = |number| format!("--host 127.0.0.{number} --data-dir restored-{number}");
    let early_command = format!("restore backup {}", format_options(3));
    environment.expect_error(&early_command, "host 127.0.0.1 was not restored from this backup");
    [first, third].into_iter().for_each(|host| _ = host.stop(Signal::TERM));
    environment.expect_error(&early_command, "host 127.0.0.1 does not answer");
    environment.expect_error("restore backup --data-dir restored-1", "pass --host");
    environment.expect_error("restore backup --hosts a,b", "the backup has 3 hosts");
    let _hosts = [1, 2, 3].map(|number| restore_host(&environment, number));
    workload.check_restore(&environment, &before);
    // A second restore that skips the first host would keep the generation.
    let late_command = "restore backup --host 127.0.0.3 --data-dir again";
    environment.expect_error(late_command, "was already restored into the cluster");
}

#[test]
fn backup_whose_first_host_is_retired_is_restored_from_the_second() {
    let environment = &Environment::new();
    initialize_cluster(environment, 4);
    let [first, others @ ..] = start_healthy_hosts::<4>(environment);
    let mut user = User::sign_up(&others[0], "ada");
    user.post("/v1/posts", "post", json!({"text": "kept"}));
    first.stop(Signal::KILL);
    let status = environment.get_status("");
    for it in status["satellites"].as_array().unwrap().iter().filter(|it| it["host"] == "127.0.0.1")
    {
        environment.expect_success(&format!("retire --satellite {}", it["id"]));
    }
    environment.expect_success("status --wait-healthy");
    environment.expect_success("backup backup");
    others.into_iter().for_each(|host| _ = host.stop(Signal::TERM));
    let hosts = [2, 3, 4, 1].map(|number| restore_host(environment, number));
    user.set_terminal(&hosts[0]);
    assert_eq!(list_texts(&read_path(&user, "/v1/accounts/me/posts")), ["kept"]);
}

#[test]
fn backup_that_would_lack_two_voters_of_a_cell_fails() {
    let environment = Environment::new();
    let server = environment.start_cluster("--time-scale 0.001");
    User::sign_up(&server, "ada");
    environment.expect_success("status --wait-healthy");
    let voters = list_replica_ids(&environment.get_lagos_status());
    kill_satellites(&environment, &voters[..2], UNLIMITED_MS);
    environment.expect_error("backup backup", "may have no current copy on the others");
    environment.expect_error("restore backup --data-dir restored", "was interrupted");
}

#[test]
fn restarts_neither_prolong_nor_repeat_the_snapshots_of_an_interrupted_backup() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let user = User::sign_up(&server, "ada");
    upload_file(&user, "large", "image/png", &"x".repeat(1 << 20));
    drop(SlowBackup::start(&environment, "interrupted"));
    server.stop(Signal::TERM);
    // The last request was 2 minutes ago for all but one satellite, whose frames keep the number.
    let list_entries = |id: u16| {
        let path = environment.get_path(&format!("zimra-data/satellites/{id}"));
        fs::read_dir(path).unwrap().map(|entry| entry.unwrap())
    };
    for (id, entry) in (1..SATELLITE_COUNT).flat_map(|id| list_entries(id).map(move |it| (id, it)))
    {
        if !entry.file_name().to_string_lossy().starts_with("snapshot-") {
        } else if id % 2 == 0 {
            let time = std::time::SystemTime::now() - Duration::from_secs(120);
            fs::File::open(entry.path()).unwrap().set_modified(time).unwrap();
        } else {
            fs::remove_dir_all(entry.path()).unwrap();
        }
    }
    let _server = environment.start_cluster("");
    wait_until("only satellite 0 has a snapshot", || {
        !(1..SATELLITE_COUNT).any(|id| has_snapshot(&environment, id.into()))
    });
    environment.expect_success("backup backup");
}

#[test]
fn backup_omits_a_satellite_whose_log_is_stalled() {
    let environment = Environment::new();
    let server = environment.start_cluster("--time-scale 0.001");
    let user = User::sign_up(&server, "ada");
    let mut conversation = Conversation::create(&user, &User::sign_up(&server, "chidi"));
    environment.expect_success("status --wait-healthy");
    let id = environment.get_lagos_status()["owner"]["id"].take();
    environment.expect_success(&format!(
        "fault slow-disk --sync-delay-ms 600000 --satellite {id} --duration-ms {UNLIMITED_MS}"
    ));
    conversation.send_message_with_retries(&user);
    let output = environment.run_command("backup backup");
    let notes = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && notes.contains("gave no snapshot"), "{notes}");
}

#[test]
fn interrupted_superseded_or_damaged_backup_is_refused() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let mut user = User::sign_up(&server, "ada");
    Conversation::create(&user, &User::sign_up(&server, "chidi")).send_message(&user);
    upload_file(&user, "large", "image/png", &"x".repeat(1 << 20));
    drop(SlowBackup::start(&environment, "interrupted"));
    environment.expect_error("restore interrupted --data-dir restored", "was interrupted");
    let superseded = SlowBackup::start(&environment, "superseded");
    environment.expect_success("backup backup");
    let (is_successful, output) = superseded.wait_for_exit();
    assert!(!is_successful && output.contains("has superseded this one"), "{output}");
    environment.expect_error("backup backup", "is not empty");
    environment.expect_error("restore backup", "is not empty");
    server.stop(Signal::TERM);
    environment.expect_error("backup other", "needs a running cluster");

    for name in ["backup", "backup/manifest", "backup/host-0", "backup/host-0/7.snapshot"] {
        let mode = environment.get_path(name).metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{name}");
    }
    type Damage = fn(&mut Vec<u8>);
    let flip_bit: Damage = |content| *content.iter_mut().rev().nth(20).unwrap() ^= 1;
    for (name, damage, expected) in [
        ("manifest", flip_bit, "manifest does not match its checksum"),
        ("host-0/7.snapshot", flip_bit, "7.snapshot does not match its checksum"),
        ("host-0/7.snapshot", |content| content.truncate(9), "7.snapshot has 9 bytes"),
    ] {
        let path = environment.get_path(&format!("backup/{name}"));
        let mut content = fs::read(&path).unwrap();
        let original = content.clone();
        damage(&mut content);
        fs::write(&path, content).unwrap();
        environment.expect_error("restore backup --verify-only", expected);
        environment.expect_error("restore backup --data-dir restored", expected);
        fs::write(&path, original).unwrap();
    }

    // Each restore of one backup has ids of its own, and its directory cannot be copied unnoticed.
    let mut account_ids = vec![json!(user.account_id)];
    for _ in 0..2 {
        fs::remove_dir_all(environment.get_path("zimra-data")).unwrap();
        environment.expect_success("restore backup");
        let _server = resume_cluster(&environment, &mut user);
        let account_id = user.get("/v1/accounts/me")["account_id"].take();
        assert!(!account_ids.contains(&account_id));
        account_ids.push(account_id);
    }
    environment.expect_success("restore backup --data-dir restored");
    copy_directory(&environment.get_path("restored"), &environment.get_path("copy"));
    environment.expect_refused_start("up --data-dir copy", "is a copy");
}
