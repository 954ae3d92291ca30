//! The `zimra` command line. Each subcommand has a module with its arguments and its output.

#![deny(clippy::print_stderr)]

#[macro_use]
mod output;

mod allocator;
mod arguments;
mod backup;
mod code_pages;
mod demo;
mod fault;
mod huge_pages;
mod init;
mod logging;
mod maintenance;
mod moderation;
#[deny(clippy::print_stdout)]
mod node;
mod recovery;
mod retirement;
mod status;
#[deny(clippy::print_stdout)]
mod terminal;
mod top;
#[deny(clippy::print_stdout)]
mod up;
mod upgrade;

use std::io;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

/// The exit code of `zimra status` for an unhealthy cluster. An error is 1, and bad usage is 2.
const UNHEALTHY_EXIT_CODE: u8 = 3;

/// Zimra: a social network served from a constellation of satellites.
#[derive(Parser)]
#[command(name = "zimra", version)]
enum Command {
    /// Start a cluster, or one host of it, and a terminal
    Up(up::Arguments),
    /// Create the configuration and credentials of a cluster on several hosts
    Init(init::Arguments),
    /// Run one satellite
    Node(node::Arguments),
    /// Run one more terminal, which serves the HTTP API
    Terminal(terminal::Arguments),
    /// Report the health of the cluster, or the lease of one cell
    Status(status::Arguments),
    /// List the busiest satellites, cells and accounts
    Top(top::Arguments),
    /// Move all cells off a host, so that it is safe to stop
    Drain(maintenance::DrainArguments),
    /// Report or end a rolling upgrade
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    /// Give the satellites of a lost host to another machine
    Replace(maintenance::ReplaceArguments),
    /// Ban a satellite and its disk for good
    Retire(retirement::RetireArguments),
    /// Give the slot of a retired satellite to a new one
    Admit(retirement::AdmitArguments),
    /// Copy the data of a running cluster, as of one instant
    Backup(backup::BackupArguments),
    /// Verify a backup, and create this host's data directory from it
    Restore(backup::RestoreArguments),
    /// Invalidate old cursors and ids in a data directory that was restored from a file copy
    MarkRestored(maintenance::MarkRestoredArguments),
    /// Recover the groups that wait for lost satellites, or for a destroyed plane
    Recover(recovery::RecoverArguments),
    #[command(flatten)]
    Moderation(moderation::Command),
    /// Inject a fault into an emulated cluster
    Fault(fault::Arguments),
}

fn main() -> ExitCode {
    let command = Command::try_parse();
    // A debug build has too much code, and a failure only costs speed.
    if !cfg!(debug_assertions) {
        let precedes_satellites = match &command {
            Ok(command) => matches!(command, Command::Up(_)),
            Err(error) => error.kind() == clap::error::ErrorKind::DisplayVersion,
        };
        _ = code_pages::map_huge_pages(precedes_satellites);
    }
    run_command(command.unwrap_or_else(|error| error.exit())).unwrap_or_else(|error| {
        // A reader such as `head` has closed the standard output. Any other write has a context.
        let io_error = error.chain().next().and_then(|it| it.downcast_ref::<io::Error>());
        if io_error.is_none_or(|it| it.kind() != io::ErrorKind::BrokenPipe) {
            print_note!("error: {error:#}");
        }
        ExitCode::FAILURE
    })
}

fn run_command(command: Command) -> Result<ExitCode> {
    logging::install_subscriber(match &command {
        Command::Node(arguments) => Some(arguments.get_satellite()),
        _ => None,
    })?;
    match command {
        Command::Up(arguments) => run_async(arguments.run())?,
        Command::Init(arguments) => arguments.run()?,
        Command::Node(arguments) => match arguments.run()? {},
        Command::Terminal(arguments) => run_async(arguments.run())?,
        Command::Status(arguments) => {
            let is_healthy = run_async(arguments.run())?;
            if !is_healthy {
                return Ok(UNHEALTHY_EXIT_CODE.into());
            }
        }
        Command::Top(arguments) => run_async(arguments.run())?,
        Command::Drain(arguments) => run_async(arguments.run())?,
        Command::Upgrade(command) => run_async(command.run())?,
        Command::Replace(arguments) => run_async(arguments.run())?,
        Command::Retire(arguments) => run_async(arguments.run())?,
        Command::Admit(arguments) => run_async(arguments.run())?,
        Command::Backup(arguments) => run_async(arguments.run())?,
        Command::Restore(arguments) => run_async(arguments.run())?,
        Command::MarkRestored(arguments) => run_async(arguments.run())?,
        Command::Recover(arguments) => run_async(arguments.run())?,
        Command::Moderation(command) => run_async(command.run())?,
        Command::Fault(arguments) => run_async(arguments.run())?,
    }
    Ok(ExitCode::SUCCESS)
}

fn run_async<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    zimra_node::enable_thread_cache();
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.enable_all().on_thread_start(zimra_node::enable_thread_cache).build()?.block_on(command)
}
