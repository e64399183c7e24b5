//! The `worldkeep` command. Results go to standard output, and progress and errors to standard error.

/// Like `println!`, but a closed pipe, as after `| head`, is no error.
macro_rules! show {
    ($($format:tt)*) => {
        $crate::terminal::print_line(format_args!($($format)*))
    };
}

mod accept_loss;
mod allocator;
mod archive;
mod authority;
mod backup;
mod balancer;
mod call;
mod consent;
mod data;
mod develop;
mod drain;
mod files;
mod go_on_without;
mod headroom;
mod init;
mod local;
mod log_output;
mod node;
mod operate;
mod outcome;
mod promote;
mod purge;
mod request_ids;
mod requests;
mod restore;
mod s3;
mod status;
mod survival;
mod target;
mod terminal;
mod timers;
mod upgrade;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use target::Target;

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

const COMMIT: &str = env!("WORLDKEEP_COMMIT");
const VERSION: &str = concat!(
    env!("CARGO_PKG_VERSION"),
    " (",
    env!("WORLDKEEP_COMMIT"),
    ")"
);

/// A database that is also the game server.
#[derive(Parser)]
#[command(version = VERSION)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a new game, in Rust or in TypeScript
    New(develop::New),
    /// Run a local cluster, and publish a game to it at every save
    Dev(develop::Dev),
    /// Write typed client bindings, from a module or a running world
    Generate(develop::Generate),
    /// Run a world on this machine until Ctrl-C
    Cluster(local::Cluster),
    /// Publish a module, and migrate the world to it
    Publish(requests::Publish),
    /// Publish the previous module again
    Rollback(data::Rollback),
    /// Make a call
    Call(requests::Call),
    /// Run a one-off query
    Query(requests::Query),
    /// Show how a query is answered, what that costs, and the indexes that it lacks
    Explain(requests::Query),
    /// Print each commit's rows before and after, with its call, caller and time
    Changes(data::Changes),
    /// Insert, update or delete rows, in one logged transaction
    Edit(data::Edit),
    /// Print a table as CSV or JSON Lines
    Export(data::Export),
    /// Add the rows of a CSV or JSON Lines file to a table
    Import(data::Import),
    /// Make tables hold just the rows of their files, in one transaction
    Replace(data::Replace),
    /// Run a failed timer again, or cancel one
    #[command(subcommand)]
    Timer(timers::Timer),
    /// Print a token for a player or an administrator
    Token(requests::Token),
    /// Show the nodes
    Status(status::Status),
    /// Print a link to the console
    Console(Target),
    /// Show what the game's logic has logged
    Logs(status::Logs),
    /// Make a world's keys and its nodes' files
    Init(init::Init),
    /// Run one node
    Node(node::Node),
    /// Found an empty world on running voters, unless they hold one
    Found(Target),
    /// Copy a running world into a file or a pipe
    Backup(backup::Backup),
    /// Keep a running world's past in a folder or in S3, to restore or search any of it
    Archive(archive::Archive),
    /// Found a world from a backup or an archive, or check one
    Restore(restore::Restore),
    /// Let players and timers into a world that a restore left held
    Open(Target),
    /// Delete the world's past, and so all erased rows, from the voters' disks
    Purge(Target),
    /// Send a node's clients to other nodes
    Drain(drain::Drain),
    /// Make another voter the primary
    HandOver(operate::HandOver),
    /// Restart all nodes one by one, with no call failing
    RollingRestart(operate::RollingRestart),
    /// Let the world use what its new program brings, after which there is no way back
    FinishUpgrade(Target),
    /// Replace the world's certificate authority, in three steps
    Authority(authority::Authority),
    /// Give the seat of a voter that is gone for good to a new one
    ReplaceVoter(operate::ReplaceVoter),
    /// Let two voters go on until the third is back, at a risk
    GoOnWithout(go_on_without::GoOnWithout),
    /// Shut a voter out, so that the other two can go on, at a risk
    RemoveVoter(operate::RemoveVoter),
    /// Go on from the best log that is left, after two voters have lost data
    AcceptLoss(accept_loss::AcceptLoss),
    /// Take a world from one voter to the three that its voter's file lists
    Grow(Target),
    /// Make a new world of the copies, after the voters' region is lost
    Promote(promote::Promote),
    /// Play test worlds for the npm package `worldkeep-logic`, over standard input and output
    #[command(hide = true)]
    TestWorlds,
    #[command(hide = true, name = worldkeep_node::COMPILE_COMMAND)]
    CompileForNode {
        bytes_max: u64,
        #[arg(action = clap::ArgAction::Set)]
        spares_addresses: bool,
        threads: usize,
    },
}

fn main() -> ExitCode {
    // A parent that ignores this signal passes that on, and then no child's status can be read.
    #[cfg(unix)]
    // SAFETY: it installs no handler.
    unsafe {
        libc::signal(libc::SIGCHLD, libc::SIG_DFL)
    };
    worldkeep_node::allow_parallel_loading();
    let result = match Cli::parse().command {
        Command::CompileForNode {
            bytes_max,
            spares_addresses,
            threads,
        } => {
            allocator::stop_when_exhausted("out of memory".to_owned());
            return worldkeep_node::compile_for_node(bytes_max, spares_addresses, threads);
        }
        Command::New(command) => command.run(),
        Command::Dev(command) => command.run(),
        Command::Generate(command) => command.run(),
        Command::TestWorlds => develop::test_worlds(),
        Command::Cluster(command) => command.run(),
        Command::Publish(command) => command.run(),
        Command::Rollback(command) => command.run(),
        Command::Call(command) => command.run(),
        Command::Query(command) => command.run(),
        Command::Explain(command) => command.explain(),
        Command::Changes(command) => command.run(),
        Command::Edit(command) => command.run(),
        Command::Export(command) => command.run(),
        Command::Import(command) => command.run(),
        Command::Replace(command) => command.run(),
        Command::Timer(command) => command.run(),
        Command::Token(command) => command.run(),
        Command::Status(command) => command.run(),
        Command::Console(target) => status::console(&target),
        Command::Logs(command) => command.run(),
        Command::Init(command) => command.run(),
        Command::Node(command) => command.run(),
        Command::Found(target) => operate::found(&target),
        Command::Backup(command) => command.run(),
        Command::Archive(command) => command.run(),
        Command::Restore(command) => command.run(),
        Command::Open(target) => restore::open(&target),
        Command::Purge(target) => purge::purge(&target),
        Command::Drain(command) => command.run(),
        Command::HandOver(command) => command.run(),
        Command::RollingRestart(command) => command.run(),
        Command::FinishUpgrade(target) => upgrade::finish(&target),
        Command::Authority(command) => command.run(),
        Command::ReplaceVoter(command) => command.run(),
        Command::AcceptLoss(command) => command.run(),
        Command::Grow(target) => operate::grow(&target),
        Command::Promote(command) => command.run(),
        Command::GoOnWithout(command) => command.run(),
        Command::RemoveVoter(command) => command.run(),
    };
    log_output::LOG_OUTPUT.flush();
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            terminal::progress(&terminal::error_line(&error));
            outcome::exit_code(&error)
        }
    }
}
