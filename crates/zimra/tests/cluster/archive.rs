//! History on real archive stores, some of which are wiped or rolled back.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Environment, LAGOS, copy_directory, wait_until};
use crate::http::{Conversation, User, get_text, resume_cluster};

pub(crate) fn list_satellite_directories(environment: &Environment) -> Vec<PathBuf> {
    let status = environment.get_status("");
    let satellites = status["satellites"].as_array().unwrap().iter();
    satellites.map(|it| environment.get_path(it["data_dir"].as_str().unwrap())).collect()
}

/// Returns the archive directories whose files contain `text`.
pub(crate) fn find_archives(satellite_directories: &[PathBuf], text: &str) -> Vec<PathBuf> {
    let has_text = |directory: &PathBuf| {
        directory.exists()
            && Command::new("grep").args(["-rqsF", text]).arg(directory).status().unwrap().success()
    };
    satellite_directories
        .iter()
        .map(|directory| directory.join("archive"))
        .filter(has_text)
        .collect()
}

#[test]
fn r27_wiped_and_rolled_back_archives_are_not_believed_and_are_repaired() {
    let environment = Environment::new();
    environment.extend_profile("archive_tail_age_s = 0");
    let mut server = environment.start_cluster("");
    let directories = list_satellite_directories(&environment);
    let mut user = User::sign_up(&server, "alice");
    let mut conversation = Conversation::create(&user, &User::sign_up(&server, "bob"));
    let archive_more_messages = |conversation: &mut Conversation, user: &User| {
        let text = conversation.send_message(user)["text"].as_str().unwrap().to_owned();
        wait_until("three holders have a new message", || {
            (0..20).for_each(|_| conversation.send_message_with_retries(user));
            find_archives(&directories, &text).len() == 3
        });
        text
    };

    let first_text = archive_more_messages(&mut conversation, &user);
    server.stop(Signal::TERM);
    let archives = find_archives(&directories, &first_text);
    let old_copy = environment.get_path("old-archive");
    copy_directory(&archives[0], &old_copy);
    server = resume_cluster(&environment, &mut user);
    let second_text = archive_more_messages(&mut conversation, &user);

    server.stop(Signal::TERM);
    archives[..2].iter().for_each(|directory| fs::remove_dir_all(directory).unwrap());
    fs::rename(old_copy, &archives[0]).unwrap();
    server = resume_cluster(&environment, &mut user);
    conversation.check_history(&user);
    wait_until("both holders are repaired", || {
        (0..20).for_each(|_| conversation.send_message_with_retries(&user));
        find_archives(&directories, &second_text).len() == 3
    });

    server.stop(Signal::TERM);
    fs::remove_dir_all(&archives[2]).unwrap();
    let _server = resume_cluster(&environment, &mut user);
    conversation.check_history(&user);
}

#[test]
fn archive_holders_whose_syncs_or_reads_fail_are_repaired() {
    let environment = Environment::new();
    environment.extend_profile("archive_tail_age_s = 0");
    let server = environment.start_cluster("--time-scale 0.001");
    let directories = list_satellite_directories(&environment);
    let user = User::sign_up(&server, "alice");
    let mut conversation = Conversation::create(&user, &User::sign_up(&server, "bob"));
    let mut send_until = |description: &str, condition: &dyn Fn() -> bool| {
        wait_until(description, || {
            (0..20).for_each(|_| conversation.send_message_with_retries(&user));
            condition()
        });
    };
    let has_three_copies = || find_archives(&directories, "message-19").len() == 3;
    send_until("three holders have a message", &has_three_copies);
    let archive = find_archives(&directories, "message-19").remove(0);
    let satellite = archive.parent().unwrap().file_name().unwrap().display().to_string();
    let inject_fault = |kind: &str, duration_ms: u32| {
        let target = format!("--store archive --satellite {satellite}");
        environment.expect_success(&format!("fault {kind} {target} --duration-ms {duration_ms}"));
    };
    let is_under_replicated =
        || environment.get_status("")["metrics"]["archive_under_replicated_partitions"] != 0;

    inject_fault("failing-sync", 600_000);
    send_until("the holder misses a batch", &is_under_replicated);
    inject_fault("failing-sync", 0);
    send_until("the holder has every batch", &|| !is_under_replicated());

    inject_fault("failing-read", 600_000);
    send_until("the store is replaced", &|| archive.with_extension("corrupt").exists());
    send_until("the holder is repaired", &has_three_copies);
    conversation.check_history(&user);
}

#[test]
fn recover_replaces_the_batches_that_every_holder_has_lost() {
    let environment = Environment::new();
    environment.extend_profile("archive_tail_age_s = 0");
    let server = environment.start_cluster("");
    let directories = list_satellite_directories(&environment);
    let mut user = User::sign_up(&server, "alice");
    let archive_post = |user: &User, text: &str| {
        let post = user.post("/v1/posts", text, json!({"text": text.repeat(1000)}));
        wait_until("three holders have the post", || find_archives(&directories, text).len() == 3);
        format!("/v1/posts/{}", get_text(&post, "post_id"))
    };
    let lost_path = archive_post(&user, "lost-post");
    // A second batch proves that the cell has trimmed the first.
    archive_post(&user, "second-post");
    server.stop(Signal::TERM);
    find_archives(&directories, "lost-post").iter().for_each(|it| fs::remove_dir_all(it).unwrap());
    let server = environment.start_cluster("");
    user.set_terminal(&server);
    wait_until("the cell is served", || {
        user.send_request("GET", "/v1/accounts/me", "", Value::Null).0 == 200
    });
    assert_eq!(user.send_request("GET", &lost_path, "", Value::Null).0, 503);

    environment.expect_success(&format!("recover --at {LAGOS} --accept-data-loss"));
    let new_path = archive_post(&user, "new-post");
    environment.expect_success("status --wait-healthy");
    assert_eq!(user.send_request("GET", &lost_path, "", Value::Null).0, 404);
    assert!(get_text(&user.get(&new_path), "text").starts_with("new-post"));
}
