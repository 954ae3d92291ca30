//! The text of deleted posts and messages leaves every file of the data directory.

use std::process::Command;
use std::thread;
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::{DHAKA, Environment, Server, wait_until};
use crate::http::{PASSWORD, User, get_text, list_texts};

const RETENTION_S: u64 = 4;
const SECRET: &str = "confidential";
const PUBLIC: &str = "permanent";

fn create_environment() -> Environment {
    let environment = Environment::new();
    environment.extend_profile(&format!("deleted_text_retention_s = {RETENTION_S}"));
    environment
}

pub(crate) fn list_files_with_text(environment: &Environment, text: &str) -> Vec<String> {
    let mut command = Command::new("grep");
    let output = command.args(["-rlsF", text]).arg(environment.get_path("zimra-data")).output();
    String::from_utf8(output.unwrap().stdout).unwrap().lines().map(str::to_owned).collect()
}

fn wait_for_purge(environment: &Environment, text: &str) {
    // A file that is being rewritten can escape one search.
    wait_until("no file has the deleted text", || {
        (0..3).all(|_| list_files_with_text(environment, text).is_empty())
    });
}

/// A secret post and secret messages, which readers in two cells have received.
struct Secrets {
    author: User,
    reader: User,
    paths: Vec<String>,
    _dhaka: Server,
}

impl Secrets {
    fn write(environment: &Environment, lagos: &Server) -> Self {
        let dhaka = environment.start_terminal(DHAKA);
        let (author, reader) = (User::sign_up(lagos, "author"), User::sign_up(&dhaka, "reader"));
        let path = format!("/v1/following/{}", author.account_id);
        reader.expect_success("PUT", &path, "", Value::Null);
        // A text is long enough to be worth a batch of the archive.
        let build_body = |text: &str| json!({"text": format!("{text} ").repeat(500)});
        let post = author.post("/v1/posts", "secret", build_body(SECRET));
        author.post("/v1/posts", "public", build_body(PUBLIC));
        wait_until("both posts are in the feed", || list_texts(&reader.get("/v1/feed")).len() == 2);
        let mut paths = vec![format!("/v1/posts/{}", get_text(&post, "post_id"))];
        // The second conversation is stored in the reader's cell.
        for (creator, member) in [(&author, &reader), (&reader, &author)] {
            let body = json!({"member_ids": [member.account_id], "title": "group"});
            let id = get_text(&creator.post("/v1/conversations", "group", body), "conversation_id");
            let path = format!("/v1/conversations/{id}/messages");
            wait_until("the author is a member", || {
                author.send_request("POST", &path, "secret", build_body(SECRET)).0 < 300
            });
            paths.push(format!("{path}/{}", author.get(&path)["items"][0]["sequence"]));
            // Only a short text has a preview, which the other member's cell stores.
            let message = author.post(&path, "preview", json!({"text": SECRET}));
            paths.push(format!("{path}/{}", message["sequence"]));
            // No request deletes the edits themselves.
            for (index, path) in paths.iter().rev().take(2).rev().enumerate() {
                let body = if index == 0 { build_body(SECRET) } else { json!({"text": SECRET}) };
                author.expect_success("PATCH", path, "", body);
            }
            wait_until("the reader lists the short text", || {
                let page = reader.get("/v1/conversations");
                let mut rows = page["items"].as_array().unwrap().iter();
                rows.any(|row| {
                    row["conversation_id"] == id && row["last_message"]["text"] == SECRET
                })
            });
        }
        Self { author, reader, paths, _dhaka: dhaka }
    }

    fn delete_and_wait_for_purge(&self, environment: &Environment) {
        assert!(!list_files_with_text(environment, SECRET).is_empty());
        for path in &self.paths {
            self.author.expect_success("DELETE", path, "", Value::Null);
        }
        wait_for_purge(environment, SECRET);
        wait_until("a file has the other text", || {
            !list_files_with_text(environment, PUBLIC).is_empty()
        });
        assert!(list_texts(&self.reader.get("/v1/feed"))[0].starts_with(PUBLIC));
    }
}

#[test]
fn deleted_text_leaves_idle_cells_and_their_satellites_then_stop_writing() {
    let environment = create_environment();
    environment.extend_profile("archive_tail_age_s = 3600");
    let lagos = environment.start_cluster("--time-scale 0.001");
    Secrets::write(&environment, &lagos).delete_and_wait_for_purge(&environment);
    let get_written_bytes =
        || environment.get_status("")["metrics"]["wal_written_bytes_total"].clone();
    wait_until("no satellite writes for a whole retention period", || {
        let written_bytes = get_written_bytes();
        thread::sleep(Duration::from_secs(RETENTION_S));
        get_written_bytes() == written_bytes
    });
}

#[test]
fn deleted_text_leaves_former_replicas_and_the_archive() {
    let environment = create_environment();
    environment.extend_profile("archive_tail_age_s = 4");
    let lagos = environment.start_cluster("--time-scale 2");
    let secrets = Secrets::write(&environment, &lagos);
    wait_until("the secrets are archived", || {
        environment.get_status("")["metrics"]["archive_records_total"].as_u64() >= Some(4)
    });
    let files = list_files_with_text(&environment, SECRET);
    assert!(files.iter().any(|path| path.contains("/archive/")), "{files:?}");
    secrets.delete_and_wait_for_purge(&environment);
}

#[test]
fn deleted_preview_leaves_the_files_of_a_members_cell() {
    let environment = create_environment();
    environment.extend_profile("archive_tail_age_s = 3600");
    let lagos = environment.start_cluster("--time-scale 0.001");
    let dhaka = environment.start_terminal(DHAKA);
    let (author, reader) = (User::sign_up(&lagos, "author"), User::sign_up(&dhaka, "reader"));
    let body = json!({"member_ids": [reader.account_id], "title": "group"});
    let id = get_text(&author.post("/v1/conversations", "group", body), "conversation_id");
    let path = format!("/v1/conversations/{id}/messages");
    let message = author.post(&path, "secret", json!({"text": SECRET}));
    wait_until("the files of the reader's cell have the preview", || {
        let owner = &environment.get_status(&format!("--at {DHAKA}"))["owner"]["id"];
        let directory = format!("/satellites/{owner}/");
        list_files_with_text(&environment, SECRET).iter().any(|it| it.contains(&directory))
    });
    author.expect_success("DELETE", &format!("{path}/{}", message["sequence"]), "", Value::Null);
    wait_for_purge(&environment, SECRET);
}

#[test]
fn text_of_a_deleted_account_leaves_every_file() {
    let environment = create_environment();
    environment.extend_profile("archive_tail_age_s = 0");
    let lagos = environment.start_cluster("");
    let secrets = Secrets::write(&environment, &lagos);
    let profile = json!({"display_name": SECRET, "bio": SECRET});
    secrets.author.expect_success("PATCH", "/v1/accounts/me", "", profile);
    wait_until("the secrets are archived", || {
        environment.get_status("")["metrics"]["archive_records_total"].as_u64() >= Some(4)
    });
    secrets.author.expect_success("DELETE", "/v1/accounts/me", "", json!({"password": PASSWORD}));
    [SECRET, PUBLIC].into_iter().for_each(|text| wait_for_purge(&environment, text));
}
