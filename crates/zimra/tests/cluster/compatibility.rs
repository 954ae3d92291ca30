//! Data directories of released versions, which every later version must open.
//!
//! A fixture is an archive of a stopped cluster's directory, and of the responses that the cluster
//! gave. It has no credentials: each run generates them, with a constant id key. To write this
//! version's fixture, run `cargo test -p zimra --test cluster -- --ignored write_fixture`.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::harness::{DHAKA, Environment, Server, wait_until};
use crate::http::{User, get_text, list_texts};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const ID_KEY_HEADER: &str = "-----BEGIN ZIMRA ID KEY-----\n";
const ID_KEY_CONTENT: &str = "AAAAAAAAAAAAAAAAAAAAAA==\n-----END ZIMRA ID KEY-----\n";
const RECORD_COUNT: usize = 60;

/// What one account read before the cluster stopped.
#[derive(Serialize, Deserialize)]
struct Recording {
    token: String,
    responses_by_path: BTreeMap<String, Value>,
}

#[test]
fn data_directories_of_released_versions_read_back_and_accept_writes() {
    check_fixtures(false);
}

#[test]
fn data_directories_of_released_versions_read_back_after_the_finalization() {
    check_fixtures(true);
}

fn check_fixtures(is_finalized: bool) {
    let archives: Vec<_> = fs::read_dir(FIXTURE_DIRECTORY).unwrap().collect();
    assert!(!archives.is_empty());
    archives.into_iter().for_each(|entry| check_fixture(&entry.unwrap().path(), is_finalized));
}

fn check_fixture(archive: &Path, is_finalized: bool) {
    let environment = Environment::new();
    create_cluster(&environment);
    // As for any moved directory, that file must be absent, or `up` refuses an unmarked copy.
    run_tar(&environment, archive, "--extract --no-same-owner --exclude=last-start.json");
    let start_cluster = || {
        let server = environment.start_server(&format!("up --base-port {}", environment.base_port));
        environment.expect_success("status --wait-healthy");
        server
    };
    if is_finalized {
        // The next start converts every cell at its first lease.
        let server = start_cluster();
        environment.expect_success("upgrade finalize");
        server.stop(Signal::TERM);
    }
    let server = start_cluster();
    let recordings = fs::read(environment.get_path("recordings.json")).unwrap();
    let recordings: [Recording; 3] = serde_json::from_slice(&recordings).unwrap();
    let newcomer = User::sign_up(&server, "newcomer");
    for Recording { token, responses_by_path } in &recordings {
        // The member's only row is a group with unread messages of its blocker, which count again.
        let is_unblocked = *token == recordings[2].token
            && end_block(
                &newcomer.with_token(&recordings[1].token),
                &newcomer.with_token(token),
                responses_by_path,
            );
        for (path, expected) in responses_by_path {
            let (user, mut expected) = (newcomer.with_token(token), expected.clone());
            if path.starts_with("/v1/feed") {
                // The recorded cursor has the same position, but no digest of the removed posts.
                let since = get_text(&expected, "since_cursor");
                let refresh = user.get(&format!("/v1/feed?since={since}"));
                assert_eq!(refresh["items"], json!([]));
                let removed_ids = refresh["removed_post_ids"].as_array().unwrap();
                let mut posts = expected["items"].as_array().unwrap().iter();
                assert!(posts.all(|post| !removed_ids.contains(&post["post_id"])), "{refresh}");
                expected["since_cursor"] = refresh["since_cursor"].clone();
            }
            let actual = user.get(path);
            if path == "/v1/conversations" {
                let rows = expected["items"].as_array_mut().unwrap().iter_mut();
                let rows = rows.filter_map(|row| {
                    (recount_row(row, responses_by_path) || is_unblocked).then_some(row)
                });
                let recounted_rows = json!(Vec::from_iter(rows));
                let since = get_text(&expected, "since_cursor");
                let refresh = user.get(&format!("{path}?since={since}"));
                assert_includes(&refresh["items"], &recounted_rows, "the rows by since");
                if recounted_rows != json!([]) {
                    expected["since_cursor"] = refresh["since_cursor"].clone();
                }
            } else if expected.get("members").is_some() {
                recount_row(&mut expected, responses_by_path);
            }
            assert_includes(&actual, &expected, path);
        }
    }
    assert!(get_metric(&environment, "archive_queries_total") > 0, "no read used the archive");

    let (author, _) = newcomer.with_token(&recordings[0].token).add_device();
    let posts = author.get("/v1/accounts/me/posts?limit=100");
    let first_post = posts["items"].as_array().unwrap().last().unwrap();
    assert_eq!(write_record(&author, "/v1/posts", 0)["post_id"], first_post["post_id"]);
    let text = get_text(&write_record(&author, "/v1/posts", RECORD_COUNT), "text");
    wait_for_post(&newcomer.with_token(&recordings[1].token), &text);
    // Each recorded cursor has kept its position: it delivers the new post, and no other.
    for (recording, expected) in recordings.iter().zip([&[&*text][..], &[&*text], &[]]) {
        let since = get_text(&recording.responses_by_path["/v1/feed?limit=100"], "since_cursor");
        let refresh = newcomer.with_token(&recording.token).get(&format!("/v1/feed?since={since}"));
        assert_eq!(list_texts(&refresh), expected);
    }
}

/// Checks that the stored block hides the reply and the group's messages of `blocker`. Ends it for the recordings
/// of versions up to 0.5.0, which show both, and returns whether it did.
fn end_block(blocker: &User, member: &User, responses_by_path: &BTreeMap<String, Value>) -> bool {
    let path = responses_by_path.keys().find(|path| path.ends_with("/replies")).unwrap();
    assert_eq!(member.get(path)["items"], json!([]));
    // The author has sent half of the messages, and deleted one.
    let [row] = &member.get("/v1/conversations")["items"].as_array().unwrap().clone()[..] else {
        panic!("expected one row")
    };
    assert_eq!(row["unread_count"], RECORD_COUNT / 2 - 1);
    if responses_by_path[path]["items"] == json!([]) {
        return false;
    }
    let member_id = get_text(&responses_by_path["/v1/accounts/me"], "account_id");
    blocker.expect_success("DELETE", &format!("/v1/blocks/{member_id}"), "", Value::Null);
    wait_until("the block has ended", || member.get(path)["items"] != json!([]));
    true
}

/// Corrects the `unread_count` of a recorded `row`, in which versions up to 0.3.0 counted deleted
/// messages. Returns whether it was wrong.
fn recount_row(row: &mut Value, responses_by_path: &BTreeMap<String, Value>) -> bool {
    let id = get_text(row, "conversation_id");
    let page = &responses_by_path[&format!("/v1/conversations/{id}/messages?after=0&limit=200")];
    let messages = page["items"].as_array().unwrap().iter();
    let is_unread = |it: &&Value| it["sequence"].as_u64() > row["read_sequence"].as_u64();
    let is_shown = |it: &&Value| it["kind"] == "text" && it["withheld"].is_null();
    let count = json!(messages.filter(is_unread).filter(is_shown).count());
    std::mem::replace(&mut row["unread_count"], count.clone()) != count
}

/// Asserts equality, except that `actual` may have object members that a later version added.
fn assert_includes(actual: &Value, expected: &Value, path: &str) {
    match (actual, expected) {
        (Value::Object(_), Value::Object(members)) => {
            for (name, member) in members {
                assert_includes(&actual[name], member, &format!("{path}.{name}"));
            }
        }
        (Value::Array(actual_items), Value::Array(items)) if actual_items.len() == items.len() => {
            for (index, item) in items.iter().enumerate() {
                assert_includes(&actual[index], item, &format!("{path}[{index}]"));
            }
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

#[test]
#[ignore = "overwrites this version's fixture"]
fn write_fixture() {
    let environment = Environment::new();
    environment.extend_profile("archive_tail_age_s = 0");
    create_cluster(&environment);
    let server = environment.start_cluster("");
    let dhaka = environment.start_terminal(DHAKA);
    let (users, shared_paths) = write_sample_data(&server, &dhaka);
    // A name that changes just before the stop makes `since` repeat its peer's row after the start.
    users[0].expect_success("PATCH", "/v1/accounts/me", "", json!({"display_name": "ሰላም"}));
    wait_until("posts and messages are archived", || {
        get_metric(&environment, "archive_records_total") > 2 * RECORD_COUNT as u64
    });
    // After three handoffs every voter has a checkpoint of the above. The next write is a log entry.
    let get_lease_number = || environment.get_lagos_status()["lease_number"].as_u64().unwrap();
    let lease_number = get_lease_number();
    wait_until("the cell has new replicas", || get_lease_number() >= lease_number + 3);
    users[2].expect_success("PATCH", "/v1/accounts/me", "", json!({"bio": "A test account"}));

    let recordings = users.each_ref().map(|user| record_responses(user, &shared_paths));
    fs::write(environment.get_path("recordings.json"), json!(recordings).to_string()).unwrap();
    server.stop(Signal::TERM);
    run_tar(
        &environment,
        &Path::new(FIXTURE_DIRECTORY).join(concat!(env!("CARGO_PKG_VERSION"), ".tar.gz")),
        "--create --sparse --numeric-owner recordings.json zimra-data/cluster.toml zimra-data/satellites",
    );
}

/// Returns the accounts, and the paths of a post's replies and of a file.
fn write_sample_data(lagos: &Server, dhaka: &Server) -> ([User; 3], [String; 2]) {
    let users = [(lagos, "author"), (dhaka, "follower"), (lagos, "member")]
        .map(|(terminal, handle)| User::sign_up(terminal, handle));
    let [author, follower, member] = &users;
    for path in [
        format!("/v1/following/{}", author.account_id),
        format!("/v1/blocks/{}", member.account_id),
    ] {
        follower.expect_success("PUT", &path, "", Value::Null);
    }
    let posts: Vec<_> =
        (0..RECORD_COUNT).map(|index| write_record(author, "/v1/posts", index)).collect();
    let get_post_path = |index: usize| format!("/v1/posts/{}", get_text(&posts[index], "post_id"));
    wait_for_post(follower, &get_text(&posts[RECORD_COUNT - 1], "text"));
    follower.post("/v1/posts", "reply", json!({"text": "reply", "reply_to": posts[0]["post_id"]}));
    author.expect_success("DELETE", &get_post_path(1), "", Value::Null);
    follower.expect_success("PUT", &format!("{}/like", get_post_path(0)), "", Value::Null);
    let file =
        author.post("/v1/media?purpose=post&content_type=image/png", "file", json!("content"));
    author.post("/v1/posts", "photo", json!({"attachments": [{"media_id": file["media_id"]}]}));
    member.post("/v1/posts", "repost", json!({"repost_of": posts[2]["post_id"]}));
    member.post("/v1/reports", "report", json!({"post_id": posts[3]["post_id"], "reason": "spam"}));
    let settings = json!({"conversations_from": "everyone"});
    member.expect_success("PATCH", "/v1/accounts/me/settings", "", settings);
    for body in [
        json!({"member_ids": [follower.account_id]}),
        json!({"member_ids": [follower.account_id, member.account_id], "title": "group"}),
    ] {
        let conversation =
            author.post("/v1/conversations", &body["title"].to_string(), body.clone());
        let path = format!("/v1/conversations/{}", get_text(&conversation, "conversation_id"));
        for index in 0..RECORD_COUNT {
            write_record(&users[index % 2], &format!("{path}/messages"), index);
        }
        author.expect_success("DELETE", &format!("{path}/messages/3"), "", Value::Null);
        let message_path = format!("{path}/messages/5");
        author.expect_success("PATCH", &message_path, "edit", json!({"text": "edited"}));
        let reaction = json!({"emoji": "👍"});
        follower.expect_success("PUT", &format!("{message_path}/reaction"), "reaction", reaction);
        let position =
            json!({"conversation_id": conversation["conversation_id"], "read_sequence": 5});
        follower.expect_success("PUT", "/v1/positions", "", json!({"items": [position]}));
        author.expect_success(
            "PUT",
            &format!("{path}/read"),
            "",
            json!({"sequence": RECORD_COUNT}),
        );
    }
    // The file's content is a JSON string, so it is recorded like any other response.
    (
        users,
        [
            format!("{}/replies", get_post_path(0)),
            format!("/v1/media/{}", get_text(&file, "media_id")),
        ],
    )
}

fn write_record(user: &User, path: &str, index: usize) -> Value {
    let text = format!("record {index}: {}", "مرحبا নমস্কার 🛰 ".repeat(4));
    user.post(path, &format!("key-{index}"), json!({"text": text}))
}

fn wait_for_post(reader: &User, text: &str) {
    wait_until("the post is in the feed", || {
        list_texts(&reader.get("/v1/feed")).iter().any(|item| item == text)
    });
}

fn record_responses(user: &User, shared_paths: &[String]) -> Recording {
    let mut paths = Vec::from(
        [
            "/v1/accounts/me",
            "/v1/accounts/me/posts?limit=100",
            "/v1/accounts/lookup?handle=author",
            "/v1/sessions",
            "/v1/following",
            "/v1/blocks",
            "/v1/feed?limit=100",
            "/v1/conversations",
            "/v1/accounts/me/settings",
            "/v1/followers",
            "/v1/likes",
            "/v1/notifications",
        ]
        .map(str::to_owned),
    );
    paths.extend_from_slice(shared_paths);
    for conversation in user.get("/v1/conversations")["items"].as_array().unwrap() {
        let path = format!("/v1/conversations/{}", get_text(conversation, "conversation_id"));
        paths.extend([format!("{path}/messages?after=0&limit=200"), path]);
    }
    let responses_by_path = paths.iter().map(|path| (path.clone(), user.get(path))).collect();
    Recording { token: user.token.clone(), responses_by_path }
}

/// Creates a cluster with new certificates and the constant id key.
fn create_cluster(environment: &Environment) {
    environment.expect_success("init --profile profile.toml --hosts 127.0.0.1 --output zimra-data");
    for role in ["host", "admin"] {
        let path = environment.get_path(&format!("zimra-data/credentials/{role}.pem"));
        let credential = fs::read_to_string(&path).unwrap();
        let (tls_sections, _) = credential.split_once(ID_KEY_HEADER).unwrap();
        fs::write(path, [tls_sections, ID_KEY_HEADER, ID_KEY_CONTENT].concat()).unwrap();
    }
}

fn run_tar(environment: &Environment, archive: &Path, arguments: &str) {
    let mut command = Command::new("tar");
    command.args(["--gzip", "--file"]).arg(archive).args(arguments.split(' '));
    assert!(command.current_dir(environment.get_path("")).status().unwrap().success());
}

fn get_metric(environment: &Environment, name: &str) -> u64 {
    environment.get_status("")["metrics"][name].as_u64().unwrap()
}
