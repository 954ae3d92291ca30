//! The restore of copied data directories, as in docs/operations.md.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::faults::Fixture;
use crate::harness::{Environment, LAGOS, Server, copy_directory, wait_until};
use crate::http::{Conversation, PASSWORD, User, get_text, list_texts, resume_cluster};
use crate::maintenance::{create_three_host_cluster, start_healthy_hosts, start_host};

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

/// Returns a cluster that was restored from a backup with a conversation of four messages, its user,
/// and what `remember` returned between the backup and the restore.
fn restore_backup<T>(
    environment: &Environment,
    remember: impl FnOnce(&Server, &User) -> T,
) -> (Server, User, T) {
    let [data, backup] = ["zimra-data", "backup"].map(|name| environment.get_path(name));
    let mut server = environment.start_cluster("");
    let mut user = User::sign_up(&server, "ada");
    let mut conversation = Conversation::create(&user, &User::sign_up(&server, "chidi"));
    (0..4).for_each(|_| _ = conversation.send_message(&user));
    change_password(&user);
    server.stop(Signal::TERM);
    copy_directory(&data, &backup);
    server = resume_cluster(environment, &mut user);
    let remembered = remember(&server, &user);
    server.stop(Signal::TERM);
    fs::remove_dir_all(&data).unwrap();
    copy_directory(&backup, &data);
    environment.expect_success("mark-restored");
    (resume_cluster(environment, &mut user), user, remembered)
}

/// Sends the same request with the same key each time.
fn change_password(user: &User) {
    let body = json!({"current_password": PASSWORD, "password": PASSWORD});
    user.expect_success("PUT", "/v1/accounts/me/password", "change", body);
}

fn get_messages_path(user: &User) -> String {
    let id = get_text(&user.get("/v1/conversations")["items"][0], "conversation_id");
    format!("/v1/conversations/{id}/messages")
}

fn get_message_cursor(user: &User) -> String {
    get_text(&user.get(&format!("{}?after=0&limit=3", get_messages_path(user))), "next_cursor")
}

#[test]
fn message_cursor_from_before_a_restore_has_expired() {
    let environment = Environment::new();
    let (_server, user, cursor) = restore_backup(&environment, |_, user| get_message_cursor(user));
    let format_path = |cursor: &str| format!("{}?cursor={cursor}", get_messages_path(&user));
    // The second is a cursor of version 0.4.0.
    expect_errors(
        &user,
        &[&cursor, "after-3"].map(|cursor| (format_path(cursor), "cursor_expired")),
    );
    assert_eq!(list_texts(&user.get(&format_path(&get_message_cursor(&user)))), ["message-4"]);
}

#[test]
fn message_cursor_of_another_conversation_is_invalid() {
    let Fixture { user, conversation, .. } = &mut Fixture::new();
    (0..3).for_each(|_| _ = conversation.send_message(user));
    let (path, cursor) = (get_messages_path(user), get_message_cursor(user));
    // The second is a cursor of version 0.4.0.
    for cursor in [&cursor, "after-3"] {
        assert_eq!(list_texts(&user.get(&format!("{path}?cursor={cursor}"))), ["message-4"]);
    }
    let peer_id = &user.get("/v1/accounts/lookup?handle=chidi")["account_id"];
    let other = user.post("/v1/conversations", "", json!({"member_ids": [peer_id]}));
    let other_path = format!("/v1/conversations/{}/messages", get_text(&other, "conversation_id"));
    expect_errors(user, &[(format!("{other_path}?cursor={cursor}"), "invalid_cursor")]);
}

#[test]
fn session_id_from_before_a_restore_revokes_no_new_session() {
    let environment = Environment::new();
    let (_server, user, old_id) = restore_backup(&environment, |_, user| user.add_device().1);
    let (device, new_id) = user.add_device();
    let revoke_session =
        |id| user.send_request("DELETE", &format!("/v1/sessions/{id}"), "", Value::Null).0;
    assert_eq!(revoke_session(&old_id), 404);
    assert_eq!(device.get("/v1/sessions")["items"].to_string().matches(&new_id).count(), 1);
    assert_eq!(revoke_session(&new_id), 204);
    assert_eq!(device.send_request("GET", "/v1/accounts/me", "", Value::Null).0, 401);
}

#[test]
fn password_change_in_the_backup_can_be_repeated_after_a_restore() {
    let environment = Environment::new();
    let (_server, user, ()) = restore_backup(&environment, |_, _| ());
    change_password(&user);
}

#[test]
fn device_in_the_backup_signs_out_after_a_restore() {
    let environment = Environment::new();
    let (_server, user, session_id) = restore_backup(&environment, |_, user| {
        get_text(&user.get("/v1/sessions")["items"][0], "session_id")
    });
    user.expect_success("DELETE", &format!("/v1/sessions/{session_id}"), "", Value::Null);
    assert_eq!(user.send_request("GET", "/v1/accounts/me", "", Value::Null).0, 401);
}

/// Version 0.4.0 issued the same session ids and message cursors in every generation.
#[test]
fn generation_of_version_0_4_0_keeps_its_session_ids_and_message_cursors() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let mut user = User::sign_up(&server, "ada");
    let mut conversation = Conversation::create(&user, &User::sign_up(&server, "chidi"));
    (0..4).for_each(|_| _ = conversation.send_message(&user));
    let (device, session_id) = user.add_device();
    server.stop(Signal::TERM);
    let path = environment.get_path("zimra-data/cluster.toml");
    let config = fs::read_to_string(&path).unwrap();
    let config = config.replace("restore_generation = 0", "restore_generation = 1790000000");
    fs::write(&path, config).unwrap();
    let _server = resume_cluster(&environment, &mut user);
    assert_ne!(user.get("/v1/accounts/me")["account_id"], user.account_id);

    let page = user.get(&format!("{}?cursor=after-3", get_messages_path(&user)));
    assert_eq!(list_texts(&page), ["message-4"]);
    user.expect_success("DELETE", &format!("/v1/sessions/{session_id}"), "", Value::Null);
    let device = user.with_token(&device.token);
    assert_eq!(device.send_request("GET", "/v1/accounts/me", "", Value::Null).0, 401);
}

#[test]
fn copy_of_the_only_host_starts_only_if_it_is_marked_or_moved() {
    let environment = Environment::new();
    let [data, backup] = ["zimra-data", "backup"].map(|name| environment.get_path(name));
    let server = environment.start_cluster("");
    let mut user = User::sign_up(&server, "ada");
    server.stop(Signal::TERM);
    copy_directory(&data, &backup);
    resume_cluster(&environment, &mut user).stop(Signal::TERM);
    // This overwrites the files, which keep their inodes.
    copy_directory(&backup.join("."), &data);
    environment.expect_refused_start("up", "run `zimra mark-restored`");
    fs::remove_dir_all(&data).unwrap();
    copy_directory(&backup, &data);
    environment.expect_refused_start("up", "run `zimra mark-restored`");
    environment.expect_error("node --satellite 0", "run `zimra mark-restored`");

    fs::remove_file(data.join("satellites/last-start.json")).unwrap();
    let _server = resume_cluster(&environment, &mut user);
    assert_eq!(user.get("/v1/accounts/me")["account_id"], user.account_id);
}

#[test]
fn copy_of_one_of_three_hosts_starts_only_beside_both_others() {
    let environment = create_three_host_cluster();
    let [first, second, _third] = start_healthy_hosts(&environment);
    [first, second].into_iter().for_each(|host| _ = host.stop(Signal::TERM));
    copy_directory(&environment.get_path("host-1"), &environment.get_path("copy"));
    let command = "up --host 127.0.0.1 --data-dir copy";
    environment.expect_refused_start(command, "start the others first");
    let _hosts = [start_host(&environment, 2), environment.start_server(command)];
    environment.expect_success("status --wait-healthy");
}

/// journal/limits-of-unique-ids.md shows why the cluster cannot recognize such a restore.
#[test]
#[should_panic(expected = "the id of a lost account names another person")]
fn id_of_a_lost_account_names_nobody_after_an_unmarked_restore_of_a_snapshot() {
    // The original files stay as they are, like a snapshot, while a copy runs.
    check_unmarked_restore("copy", "zimra-data");
}

/// Such a backup has no record of its last start.
#[test]
#[should_panic(expected = "the id of a lost account names another person")]
fn id_of_a_lost_account_names_nobody_after_an_unmarked_restore_of_a_backup_of_0_4_0() {
    check_unmarked_restore("zimra-data", "copy");
}

fn check_unmarked_restore(lost_directory: &str, restored_directory: &str) {
    let environment = Environment::new();
    let [data, copy] = ["zimra-data", "copy"].map(|name| environment.get_path(name));
    let server = environment.start_cluster("");
    User::sign_up(&server, "ada");
    server.stop(Signal::TERM);
    copy_directory(&data, &copy);
    fs::remove_file(copy.join("satellites/last-start.json")).unwrap();
    let [lost, newcomer] =
        [(lost_directory, "lost"), (restored_directory, "newcomer")].map(|(name, handle)| {
            let server = environment.start_server(&format!("up --data-dir {name}"));
            let account_id = User::sign_up_with_retries(&server, handle).account_id;
            server.stop(Signal::TERM);
            account_id
        });
    assert_ne!(newcomer, lost, "the id of a lost account names another person");
}

/// A directory in the record's place fails its replacement, as a full disk does.
#[test]
fn host_starts_although_it_cannot_record_its_start() {
    let environment = create_three_host_cluster();
    fs::create_dir_all(environment.get_path("zimra-data/satellites/last-start.json")).unwrap();
    environment.start_server("up --host 127.0.0.1");
}

#[test]
fn terminal_that_runs_through_a_restore_reports_an_expired_message_cursor() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let terminal = environment.start_terminal(LAGOS);
    let user = User::sign_up(&terminal, "ada");
    let mut conversation = Conversation::create(&user, &User::sign_up(&terminal, "chidi"));
    (0..4).for_each(|_| _ = conversation.send_message(&user));
    let cursor = get_message_cursor(&user);
    server.stop(Signal::TERM);
    environment.expect_success("mark-restored");
    let _server = environment.start_cluster("");
    wait_until("the terminal has reconnected", || {
        user.send_request("GET", "/v1/conversations", "", Value::Null).0 == 200
    });
    expect_errors(
        &user,
        &[(format!("{}?cursor={cursor}", get_messages_path(&user)), "cursor_expired")],
    );
}
