//! What still works while disks are full.

use std::fs::{self, File};

use serde_json::Value;

use crate::harness::{Environment, SATELLITE_COUNT, wait_until};
use crate::http::{User, get_text};
use crate::media::upload_file;

#[test]
fn deletions_and_sign_outs_pass_while_all_disks_are_full() {
    let environment = Environment::new();
    let server = environment.start_cluster("--time-scale 0.001");
    let ada = User::sign_up(&server, "ada");
    let media_id = get_text(&upload_file(&ada, "file", "image/png", "content").1, "media_id");
    let content = || serde_json::json!({"text": "text"});
    let post_id = get_text(&ada.post("/v1/posts", "post", content()), "post_id");
    let (_, session_id) = ada.add_device();
    for satellite in 0..SATELLITE_COUNT {
        environment.expect_success(&format!(
            "fault full-disk --satellite {satellite} --duration-ms 600000"
        ));
    }
    let mut keys = (0..).map(|index| format!("key-{index}"));
    wait_until("a post is refused", || {
        let key = keys.next().unwrap();
        ada.send_request("POST", "/v1/posts", &key, content()).1["code"] == "overloaded"
    });
    let (media_path, post_path) = (format!("/v1/media/{media_id}"), format!("/v1/posts/{post_id}"));
    for path in [&media_path, &post_path, &format!("/v1/sessions/{session_id}")] {
        let key = keys.next().unwrap();
        wait_until(&format!("{path} is deleted"), || {
            ada.send_request("DELETE", path, &key, Value::Null).0 == 204
        });
    }
    for path in [&media_path, &post_path] {
        assert_eq!(ada.send_request("GET", path, "", Value::Null).0, 404);
    }
}

#[test]
fn host_runs_although_its_output_cannot_be_written() {
    let environment = Environment::new();
    let open_full_device = || File::options().write(true).open("/dev/full").unwrap();
    let mut command = environment.build_command("up --profile profile.toml --no-terminal");
    command.stdout(open_full_device()).stderr(File::create(environment.get_path("log")).unwrap());
    let _server = environment.spawn_silent_server(command);
    wait_until("the `ready` line has failed", || {
        let log = fs::read_to_string(environment.get_path("log")).unwrap();
        assert!(!log.contains("panicked"), "{log}");
        log.contains("cannot write to the standard output")
    });
    environment.expect_success("status --wait-healthy");
    let mut command = environment.build_command("up --no-terminal");
    assert_eq!(command.stderr(open_full_device()).status().unwrap().code(), Some(1));
}

/// A directory in the socket's place fails its creation, as a lack of inodes does.
#[test]
fn host_starts_without_its_control_socket_and_creates_it_later() {
    let environment = Environment::new();
    let obstacle = environment.get_path("zimra-data/launchers/0/control.sock");
    environment.start_cluster("").stop(rustix::process::Signal::TERM);
    fs::create_dir(&obstacle).unwrap();
    let _server = environment.start_cluster("");
    environment.expect_error("fault kill --satellite 0", "cannot reach the `zimra up`");
    fs::remove_dir(obstacle).unwrap();
    wait_until("the launcher takes a command", || {
        environment.run_command("fault kill --satellite 0").status.success()
    });
}
