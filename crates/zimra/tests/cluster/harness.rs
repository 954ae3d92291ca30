//! Starts `zimra` processes in a temporary directory and on free ports, and ends them on drop.

use std::fs;
use std::io::{self, BufRead, BufReader};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

pub(crate) const LAGOS: &str = "6.5244,3.3792";
pub(crate) const DHAKA: &str = "23.81,90.41";
pub(crate) const SATELLITE_COUNT: u16 = 32;
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);
/// The `dev` profile with a password hash that costs no time.
const PROFILE: &str = "[password_hash]\nmemory_kib = 8\niteration_count = 1\n";

/// The working directory of one test's commands, and a reserved range of ports.
pub(crate) struct Environment {
    directory: TempDir,
    pub(crate) base_port: u16,
    /// Listening on the port below the range keeps concurrent tests out of the range.
    _reservation: TcpListener,
}

impl Environment {
    pub(crate) fn new() -> Self {
        let bind_port = |port| TcpListener::bind(("127.0.0.1", port)).ok();
        // These ports are below the range from which the kernel assigns outgoing connections.
        let (reservation, base_port) = (10_001..30_000)
            .step_by(usize::from(SATELLITE_COUNT) + 1)
            .filter_map(|base_port| Some((bind_port(base_port - 1)?, base_port)))
            .find(|(_, base)| (*base..base + SATELLITE_COUNT).all(|port| bind_port(port).is_some()))
            .expect("no free range of ports");
        let directory = tempfile::tempdir().unwrap();
        fs::write(
            directory.path().join("profile.toml"),
            format!("base_port = {base_port}\n{PROFILE}"),
        )
        .unwrap();
        Self { directory, base_port, _reservation: reservation }
    }

    pub(crate) fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    /// Replaces `old` with `new` in the file at `relative_path`.
    pub(crate) fn edit_file(&self, relative_path: &str, old: &str, new: &str) {
        let content = fs::read_to_string(self.get_path(relative_path)).unwrap();
        assert!(content.contains(old), "{relative_path} lacks {old:?}");
        fs::write(self.get_path(relative_path), content.replace(old, new)).unwrap();
    }

    /// Adds `line`, which sets one top-level or dotted key, to the profile.
    pub(crate) fn extend_profile(&self, line: &str) {
        self.edit_file("profile.toml", "base_port", &format!("{line}\nbase_port"));
    }

    /// Starts or resumes the cluster in the default data directory.
    pub(crate) fn start_cluster(&self, extra_arguments: &str) -> Server {
        self.start_server(&format!("up --profile profile.toml {extra_arguments}"))
    }

    /// Starts one more terminal at `location`, which is `LATITUDE,LONGITUDE`.
    pub(crate) fn start_terminal(&self, location: &str) -> Server {
        let (latitude, longitude) = location.split_once(',').unwrap();
        self.start_server(&format!("terminal --latitude {latitude} --longitude {longitude}"))
    }

    /// Starts `up` or `terminal` with receipts, and waits for its `ready` line.
    pub(crate) fn start_server(&self, arguments: &str) -> Server {
        self.start_without_receipts(&format!("{arguments} --receipts"))
    }

    pub(crate) fn start_without_receipts(&self, arguments: &str) -> Server {
        self.spawn_server(self.build_command(arguments))
    }

    /// Starts `up` or `terminal` with its standard error in the file `log_name`.
    pub(crate) fn start_logged_server(&self, arguments: &str, log_name: &str) -> Server {
        let mut command = self.build_command(arguments);
        command.env_remove("ZIMRA_LOG").stderr(fs::File::create(self.get_path(log_name)).unwrap());
        self.spawn_server(command)
    }

    /// Starts a terminal in Lagos that can open `descriptor_limit` files, and logs to `terminal.log`.
    pub(crate) fn start_limited_terminal(&self, descriptor_limit: u64) -> Server {
        let terminal =
            self.build_command("terminal --latitude 6.5244 --longitude 3.3792 --receipts");
        let mut command = Command::new("prlimit");
        command.arg(format!("--nofile={descriptor_limit}")).arg(terminal.get_program());
        command.args(terminal.get_args()).current_dir(self.directory.path());
        command.env_remove("ZIMRA_DATA_DIR").env_remove("ZIMRA_LOG");
        command.stderr(fs::File::create(self.get_path("terminal.log")).unwrap());
        self.spawn_server(command)
    }

    /// Starts `command` without waiting for any output.
    pub(crate) fn spawn_silent_server(&self, mut command: Command) -> Server {
        Server { child: command.spawn().unwrap(), url: String::new(), output: String::new() }
    }

    fn spawn_server(&self, mut command: Command) -> Server {
        command.args(["--http", "127.0.0.1:0"]);
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        // The `ready` line and those after it are one write.
        let mut reader = BufReader::new(child.stdout.as_mut().unwrap());
        let output = String::from_utf8_lossy(reader.fill_buf().unwrap()).into_owned();
        let url = output.split_whitespace().nth(1).unwrap_or("").to_owned();
        let server = Server { child, url, output: output.clone() };
        assert!(output.starts_with("ready http://"), "{command:?} printed {output:?}");
        server
    }

    pub(crate) fn run_command(&self, arguments: &str) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    /// Runs a command that must succeed.
    pub(crate) fn expect_success(&self, arguments: &str) {
        self.read_output(arguments);
    }

    /// Like [`Self::expect_success`], and returns the standard output.
    pub(crate) fn read_output(&self, arguments: &str) -> String {
        let Output { status, stdout, stderr } = self.run_command(arguments);
        let text = String::from_utf8([&stdout[..], &stderr].concat()).unwrap();
        assert!(status.success(), "`zimra {arguments}` failed:\n{text}");
        String::from_utf8(stdout).unwrap()
    }

    /// Runs a command that must fail with exit code 1 and a message that contains `expected`.
    pub(crate) fn expect_error(&self, arguments: &str, expected: &str) {
        let output = self.run_command(arguments);
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(message.contains(expected), "`zimra {arguments}` printed {message:?}");
        assert_eq!(output.status.code(), Some(1));
    }

    /// Is [`Self::expect_error`] for an `up` that would otherwise run until it is stopped.
    pub(crate) fn expect_refused_start(&self, arguments: &str, expected: &str) {
        let mut command = self.build_command(&format!("{arguments} --no-terminal"));
        let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut server = Server { child, url: String::new(), output: String::new() };
        BufReader::new(server.child.stdout.as_mut().unwrap())
            .read_line(&mut server.output)
            .unwrap();
        assert_eq!(server.output, "", "`zimra {arguments}` has started");
        let message = io::read_to_string(server.child.stderr.as_mut().unwrap()).unwrap();
        assert!(message.contains(expected), "`zimra {arguments}` printed {message:?}");
    }

    pub(crate) fn get_status(&self, arguments: &str) -> Value {
        serde_json::from_slice(&self.run_command(&format!("status --json {arguments}")).stdout)
            .unwrap()
    }

    pub(crate) fn get_lagos_status(&self) -> Value {
        self.get_status(&format!("--at {LAGOS}"))
    }

    pub(crate) fn list_pids(&self) -> Vec<u64> {
        let status = self.get_status("");
        status["satellites"]
            .as_array()
            .unwrap()
            .iter()
            .filter_map(|node| node["pid"].as_u64())
            .collect()
    }

    pub(crate) fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_zimra"));
        command.args(arguments.split_whitespace()).current_dir(self.directory.path());
        command.env_remove("ZIMRA_DATA_DIR");
        command
    }
}

/// A running `zimra up` or `zimra terminal`. Dropping it sends SIGKILL.
pub(crate) struct Server {
    child: Child,
    pub(crate) url: String,
    output: String,
}

impl Server {
    pub(crate) fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub(crate) fn get_console_token(&self) -> &str {
        self.output.lines().find_map(|line| line.split_once("#token=")).unwrap().1
    }

    pub(crate) fn stop(mut self, signal: Signal) -> ExitStatus {
        send_signal(self.child.id().into(), signal);
        self.child.wait().unwrap()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).unwrap();
    }
}

pub(crate) fn copy_directory(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

pub(crate) fn send_signal(pid: u64, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Returns whether `pid` is a process that has not exited.
pub(crate) fn is_running(pid: u64) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

pub(crate) fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "timed out waiting until {description}");
        thread::sleep(Duration::from_millis(50));
    }
}
