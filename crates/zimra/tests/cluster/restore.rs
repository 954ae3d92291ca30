//! The backup and restore procedure of docs/operations.md.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Environment, Server, copy_directory};
use crate::http::{Conversation, User, get_text, list_texts, resume_cluster};

/// Makes the writes that a restore will lose. Returns paths with their cursors and ids, each with
/// the error code that it must give after the restore.
fn write_after_backup(server: &Server, user: &User) -> Vec<(String, &'static str)> {
    let newcomer = User::sign_up(server, "newcomer");
    let post = user.post("/v1/posts", "lost", json!({"text": "after the backup"}));
    let body = json!({"member_ids": [newcomer.account_id]});
    let conversation_id = get_text(&user.post("/v1/conversations", "", body), "conversation_id");
    let messages_path = format!("/v1/conversations/{conversation_id}/messages");
    user.post(&messages_path, "lost", json!({"text": "after the backup"}));
    let [feed_cursor, inbox_cursor] =
        ["/v1/feed", "/v1/conversations"].map(|path| get_text(&user.get(path), "since_cursor"));
    vec![
        (format!("/v1/feed?since={feed_cursor}"), "cursor_expired"),
        (format!("/v1/conversations?since={inbox_cursor}"), "cursor_expired"),
        (format!("/v1/events?since={inbox_cursor}"), "cursor_expired"),
        (format!("/v1/accounts/{}", newcomer.account_id), "not_found"),
        (format!("/v1/posts/{}", get_text(&post, "post_id")), "not_found"),
        (format!("{messages_path}?after=1"), "not_found"),
    ]
}

fn expect_errors(user: &User, stale_paths: &[(String, &str)]) {
    for (path, expected_code) in stale_paths {
        assert_eq!(
            user.send_request("GET", path, "", Value::Null).1["code"],
            *expected_code,
            "{path}"
        );
    }
}

#[test]
fn restore_keeps_the_backup_and_refuses_every_earlier_cursor_and_id() {
    let environment = Environment::new();
    let [data, backup] = ["zimra-data", "backup"].map(|name| environment.get_path(name));
    let mut server = environment.start_cluster("");
    let mut user = User::sign_up(&server, "ada");
    Conversation::create(&user, &User::sign_up(&server, "chidi")).send_message(&user);
    user.post("/v1/posts", "kept", json!({"text": "before the backup"}));
    environment.expect_error("mark-restored", "stop every host");
    server.stop(Signal::TERM);
    copy_directory(&data, &backup);
    server = resume_cluster(&environment, &mut user);
    let mut stale_paths = write_after_backup(&server, &user);

    // The second restore of one backup must also invalidate what followed the first.
    for _ in 0..2 {
        server.stop(Signal::TERM);
        fs::remove_dir_all(&data).unwrap();
        copy_directory(&backup, &data);
        environment.expect_success("mark-restored");
        server = resume_cluster(&environment, &mut user);
        assert_eq!(list_texts(&user.get("/v1/feed")), ["before the backup"]);
        let id = get_text(&user.get("/v1/conversations")["items"][0], "conversation_id");
        assert_eq!(
            list_texts(&user.get(&format!("/v1/conversations/{id}/messages"))),
            ["message-1"]
        );
        expect_errors(&user, &stale_paths);

        // These writes get the positions, indexes and sequence numbers of the lost ones.
        let new_paths = write_after_backup(&server, &user);
        user.post("/v1/posts", "later", json!({"text": "past the old cursor"}));
        expect_errors(&user, &stale_paths);
        assert_eq!(list_texts(&user.get(&new_paths[0].0)), ["past the old cursor"]);
        stale_paths.extend(new_paths);
    }

    let status = environment.get_status("--data-dir backup");
    assert_eq!((&status["healthy"], &status["misconfigured"][0]), (&json!(false), &json!(0)));
    server.stop(Signal::TERM);
    environment.expect_error(
        "up --profile backup/cluster.toml --data-dir zimra-data --no-terminal",
        "`restore_generation` is 0",
    );
    fs::copy(backup.join("cluster.toml"), data.join("cluster.toml")).unwrap();
    environment.expect_error("up --no-terminal", "`restore_generation` is 0");
}
