//! Hosts that do not belong in the cluster: other settings, another host's data, a replaced machine.

use std::fs;
use std::io::Read;
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Environment, Server, copy_directory, wait_until};
use crate::http::{Conversation, User, resume_cluster};
use crate::maintenance::{create_three_host_cluster, start_healthy_hosts, start_host};

const ID_KEY_HEADER: &str = "-----BEGIN ZIMRA ID KEY-----";

/// Starts the host 127.0.0.`number` with the `cluster.toml` that is in `directory`.
fn resume_host(environment: &Environment, number: u8, directory: &str) -> Server {
    let arguments = format!("up --host 127.0.0.{number} --data-dir {directory}");
    environment.start_logged_server(&arguments, &format!("{directory}.log"))
}

fn wait_for_log_line(environment: &Environment, directory: &str, expected: &str) {
    let path = environment.get_path(&format!("{directory}.log"));
    wait_until(&format!("the log of {directory} has {expected:?}"), || {
        fs::read_to_string(&path).unwrap().contains(expected)
    });
}

/// Waits until the status lists exactly the satellites of `hosts` as differing in `setting`.
fn wait_for_mismatch(environment: &Environment, hosts: &[&str], setting: &str) {
    wait_until(&format!("the status lists {hosts:?} for `{setting}`"), || {
        let status = environment.get_status("");
        let mut satellites = status["satellites"].as_array().unwrap().iter();
        status["healthy"] == false
            && satellites.all(|satellite| {
                let is_expected = hosts.iter().any(|host| satellite["host"] == *host);
                let is_listed =
                    status["misconfigured"].as_array().unwrap().contains(&satellite["id"]);
                is_listed == is_expected
                    && (!is_listed || satellite["mismatched_setting"] == setting)
            })
    });
}

/// Replaces the id key of the credential at `target` with that of the one at `source`.
fn copy_id_key(environment: &Environment, source: &str, target: &str) {
    let [source, target] = [source, target].map(|path| environment.get_path(path));
    let [source_text, target_text] =
        [&source, &target].map(|path| fs::read_to_string(path).unwrap());
    let (tls_sections, _) = target_text.split_once(ID_KEY_HEADER).unwrap();
    let (_, id_key) = source_text.split_once(ID_KEY_HEADER).unwrap();
    fs::write(target, [tls_sections, ID_KEY_HEADER, id_key].concat()).unwrap();
}

#[test]
fn host_with_a_new_directory_and_another_setting_is_refused_and_listed() {
    let environment = create_three_host_cluster();
    let changes = [
        ("archive_shard_count", "8", "16"),
        ("directory_shard_count", "2", "1"),
        ("time_scale", "1.0", "2.0"),
    ];
    for (key, old, new) in changes {
        copy_directory(&environment.get_path("zimra-data"), &environment.get_path(key));
        let [old, new] = [old, new].map(|value| format!("{key} = {value}"));
        environment.edit_file(&format!("{key}/cluster.toml"), &old, &new);
        // Beside running hosts, a first start with another fixed key would fail.
        resume_host(&environment, 1, key).stop(Signal::TERM);
    }
    let _hosts = [2, 3].map(|number| start_host(&environment, number));
    for (key, ..) in changes {
        let host = resume_host(&environment, 1, key);
        wait_for_mismatch(&environment, &["127.0.0.1"], key);
        wait_for_log_line(&environment, key, &format!("it has another `{key}`"));
        host.stop(Signal::TERM);
    }
}

#[test]
fn host_with_another_id_key_does_not_start() {
    let environment = create_three_host_cluster();
    let [first, _second, _third] = start_healthy_hosts(&environment);
    first.stop(Signal::TERM);
    environment.expect_success("init --profile profile.toml --hosts 127.0.0.1 --output other");
    copy_id_key(&environment, "other/credentials/host.pem", "host-1/credentials/host.pem");
    let command = "up --host 127.0.0.1 --data-dir host-1 --no-terminal";
    environment.expect_error(command, "another `ZIMRA ID KEY` than");
    fs::remove_dir_all(environment.get_path("host-1/satellites")).unwrap();
    environment.expect_error(command, "another `ZIMRA ID KEY` than host 127.0.0.");
    let mut node = environment.build_command("node --satellite 0 --data-dir host-1");
    let mut node = node.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let has_started = node.stdout.as_mut().unwrap().read(&mut [0]).unwrap() > 0;
    node.kill().unwrap();
    let message = String::from_utf8(node.wait_with_output().unwrap().stderr).unwrap();
    assert!(!has_started && message.contains("another `ZIMRA ID KEY` than host"), "{message}");
}

#[test]
fn replaced_credentials_keep_tokens_valid() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let mut user = User::sign_up(&server, "ada");
    environment.expect_success("init --profile profile.toml --hosts 127.0.0.1 --output new");
    let [old, new] = ["zimra-data", "new"].map(|directory| format!("{directory}/credentials"));
    for name in ["host.pem", "admin.pem"] {
        copy_id_key(&environment, &format!("{old}/{name}"), &format!("{new}/{name}"));
    }
    server.stop(Signal::TERM);
    fs::remove_dir_all(environment.get_path(&old)).unwrap();
    fs::rename(environment.get_path(&new), environment.get_path(&old)).unwrap();
    let _server = resume_cluster(&environment, &mut user);
    assert_eq!(user.get("/v1/accounts/me")["account_id"], user.account_id);
}

#[test]
fn directory_of_another_host_is_refused() {
    let environment = create_three_host_cluster();
    let hosts = start_healthy_hosts::<3>(&environment);
    let status = environment.get_status("");
    let mut satellites = status["satellites"].as_array().unwrap().iter();
    let satellite = &satellites.find(|satellite| satellite["host"] == "127.0.0.1").unwrap()["id"];
    hosts.into_iter().for_each(|host| _ = host.stop(Signal::TERM));
    let expected = "has the satellites of host 127.0.0.2, and none of 127.0.0.1";
    environment.expect_error("up --host 127.0.0.1 --data-dir host-2 --no-terminal", expected);
    environment.expect_error(&format!("node --satellite {satellite} --data-dir host-2"), expected);
}

#[test]
fn hosts_on_one_machine_share_a_directory() {
    let environment = create_three_host_cluster();
    for numbers in [[1, 2, 3], [3, 2, 1]] {
        let hosts = numbers.map(|number| resume_host(&environment, number, "zimra-data"));
        environment.expect_success("status --wait-healthy");
        hosts.into_iter().for_each(|host| _ = host.stop(Signal::TERM));
    }
}

#[test]
fn damaged_record_of_the_fixed_keys_is_rewritten() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let mut user = User::sign_up(&server, "ada");
    server.stop(Signal::TERM);
    let path = "zimra-data/satellites/fixed-keys.json";
    let intact_content = fs::read(environment.get_path(path)).unwrap();
    environment.edit_file(path, r#""archive_shard_count":"8""#, r#""archive_shard_count":"9""#);
    let _server = resume_cluster(&environment, &mut user);
    user.get("/v1/accounts/me");
    assert_eq!(fs::read(environment.get_path(path)).unwrap(), intact_content);
}

#[test]
fn replacement_is_unhealthy_until_every_host_has_restarted_and_then_excludes_the_old_machine() {
    let environment = create_three_host_cluster();
    let [first, second, third] = start_healthy_hosts(&environment);
    let [mut sender, member] = ["sender", "member"].map(|handle| User::sign_up(&first, handle));
    let mut conversation = Conversation::create(&sender, &member);
    conversation.send_message(&sender);
    third.stop(Signal::TERM);
    environment.expect_success("replace --host 127.0.0.3 --with 127.0.0.4");
    let fourth = start_host(&environment, 4);
    sender.set_terminal(&fourth);
    wait_for_mismatch(&environment, &["127.0.0.1", "127.0.0.2"], "hosts");
    environment.expect_error("drain --host 127.0.0.1 --timeout 0", "nor misconfigured");

    let [first, _second] = [(1, first), (2, second)].map(|(number, host)| {
        host.stop(Signal::TERM);
        let host = start_host(&environment, number);
        conversation.send_message_with_retries(&sender);
        host
    });
    environment.expect_success("status --wait-healthy");
    conversation.check_history(&sender);
    let _old_machine = resume_host(&environment, 3, "host-3");
    wait_for_log_line(&environment, "host-3", "`zimra replace` gave this host's satellites");
    User::sign_up(&fourth, "ada").post("/v1/posts", "key", json!({"text": "text"}));

    first.stop(Signal::TERM);
    environment.expect_error(
        "up --profile host-3/cluster.toml --data-dir host-1 --host 127.0.0.1 --no-terminal",
        "predates the `zimra replace` that added 127.0.0.4",
    );
}
