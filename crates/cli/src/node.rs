//! `worldkeep node`.

use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use clap::Args;
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;
use worldkeep_config::{Log, LogFormat, NodeConfig, Variables};
use worldkeep_node::{Exit, HeldWorld, Program};
use worldkeep_schema::{NewerFormat, format_level_max};

use crate::log_output::LOG_OUTPUT;
use crate::terminal::error_line;

const OUT_OF_MEMORY: &str = "stopping: this node has run out of memory; give it more, or raise its limits on data and addresses";
/// A running node tells the check of its successor which ports it will give up. Without that, a port
/// in use may be the node's own.
const HELD_PORTS: &str = "WORLDKEEP_HELD_PORTS";
/// It also tells that check the world's format level, which an edge has on no disk.
const FORMAT_LEVEL: &str = "WORLDKEEP_FORMAT_LEVEL";
/// And it tells the world's size and its own memory, in bytes and with a comma between them.
const SIZES: &str = "WORLDKEEP_SIZES";
/// Set for a node that has restarted itself.
const HAS_RESTARTED: &str = "WORLDKEEP_HAS_RESTARTED";
/// How many of its starts in a row have run out of memory.
const EXHAUSTED_STARTS: &str = "WORLDKEEP_EXHAUSTED_STARTS";
/// Set for the run that follows one of those.
const WAITS_FOR_MEMORY: &str = "WORLDKEEP_WAITS_FOR_MEMORY";

#[derive(Args)]
pub struct Node {
    /// The node's TOML file. Variables such as WORLDKEEP__CLIENTS__LISTEN override its keys, or replace it
    file: Option<PathBuf>,
    /// Only check the file, and the keys, certificate, data directory and addresses that it names
    #[arg(long)]
    check: bool,
    // Off by default, since a service's input is often closed from the start. Use it when a test or a tool
    // starts the node. There is no gain to measure, and the journal has no entry for it.
    /// End at once when standard input closes, so that the node cannot outlive its parent
    #[arg(long)]
    until_stdin_closes: bool,
}

impl Node {
    pub fn run(self) -> Result<()> {
        // Tools send this after renewing a certificate, which the node finds by itself. Unlike a
        // handler, this lasts through a restart.
        #[cfg(unix)]
        // SAFETY: no handler is installed.
        unsafe {
            libc::signal(libc::SIGHUP, libc::SIG_IGN)
        };
        let variables = Variables::among(std::env::vars_os());
        ensure!(
            self.file.is_some() || !variables.is_empty(),
            "name the node's file, or set its keys by variables such as WORLDKEEP__ROLE"
        );
        let config = NodeConfig::load_with(self.file.as_deref(), &variables);
        let config = config.with_context(|| self.source())?;
        if self.check {
            if let Some(level) = std::env::var(FORMAT_LEVEL)
                .ok()
                .and_then(|it| it.parse().ok())
            {
                NewerFormat::check(level, format_level_max())?;
            }
            let held = std::env::var(HELD_PORTS).ok();
            let may_be_held = |port: u16| {
                (held.as_ref()).is_none_or(|held| held.split(',').any(|it| it.parse() == Ok(port)))
            };
            worldkeep_node::check_files(&config, may_be_held).with_context(|| self.source())?;
            let sizes = std::env::var(SIZES).unwrap_or_default();
            let sizes = Vec::from_iter(sizes.split(',').map_while(|it| it.parse().ok()));
            if let [world, memory] = sizes[..] {
                worldkeep_node::check_room(&config, world, memory)
                    .with_context(|| self.source())?;
            }
            worldkeep_auth::check_providers(&config.sign_in)
                .context("cannot fetch an OpenID provider's keys")?;
            if config.id.is_some() {
                worldkeep_node::check_compiler().context("a voter could not run its compiler")?;
            }
            show!("{} is valid", self.source());
            return Ok(());
        }
        start_logging(&config.log)?;
        let format = config.log.format;
        crate::allocator::stop_when_exhausted(match format {
            LogFormat::Json => {
                serde_json::json!({ "level": "ERROR", "message": OUT_OF_MEMORY }).to_string()
            }
            LogFormat::Text => format!("ERROR {OUT_OF_MEMORY}"),
        });
        let Err(error) = self.serve(config) else {
            return Ok(());
        };
        match format {
            // Whatever collects the log would drop a plain line, and this one matters most.
            LogFormat::Json => tracing::error!("stopping: {error:#}"),
            // Writing it directly would keep a broken node alive for as long as nothing reads.
            LogFormat::Text => LOG_OUTPUT.push(error_line(&error) + "\n"),
        }
        LOG_OUTPUT.flush();
        std::process::exit(1)
    }

    fn source(&self) -> String {
        (self.file.as_ref()).map_or("the environment".to_owned(), |it| it.display().to_string())
    }

    fn serve(&self, config: NodeConfig) -> Result<()> {
        if self.until_stdin_closes {
            std::thread::Builder::new()
                .name("stdin".to_owned())
                .spawn(|| {
                    _ = io::copy(&mut io::stdin(), &mut io::sink());
                    std::process::exit(0)
                })?;
        }
        keep_returning_memory()?;
        let program = Program::this()?;
        let successor = Program::this()?;
        let ports =
            worldkeep_node::listening_addresses(&config).map(|(_, it)| it.port().to_string());
        let ports = Vec::from_iter(ports).join(",");
        if std::env::var_os(HAS_RESTARTED).is_some() {
            worldkeep_node::start_gently();
        }
        let waits_for_memory = std::env::var_os(WAITS_FOR_MEMORY).is_some();
        let exhausted_starts = std::env::var(EXHAUSTED_STARTS).unwrap_or_default();
        let exhausted_starts: u32 = exhausted_starts.parse().unwrap_or(0);
        if waits_for_memory {
            worldkeep_node::wait_for_memory(exhausted_starts);
        } else if config.id.is_some() {
            worldkeep_node::restart_if_start_is_exhausted(
                this_command(&program).env(WAITS_FOR_MEMORY, "1").env(
                    EXHAUSTED_STARTS,
                    exhausted_starts.saturating_add(1).to_string(),
                ),
            );
        }
        let (file, source) = (self.file.clone(), self.source());
        let read_file = move || {
            NodeConfig::load_with(file.as_deref(), &Variables::among(std::env::vars_os()))
                .map_err(|error| format!("{source}: {error}"))
        };
        let exit = worldkeep_node::run(
            config,
            crate::COMMIT,
            Box::new(move |world| check_successor(&successor, &ports, world)),
            Box::new(read_file),
        );
        match exit.with_context(|| self.source())? {
            Exit::Stop => Ok(()),
            Exit::Restart => {
                LOG_OUTPUT.flush();
                let mut command = this_command(&program);
                command.env(HAS_RESTARTED, "1").env_remove(WAITS_FOR_MEMORY);
                if !waits_for_memory {
                    command.env_remove(EXHAUSTED_STARTS);
                }
                if worldkeep_node::give_up_stop_signals() {
                    return Ok(());
                }
                let error = worldkeep_system::replace_process(command);
                Err(error).with_context(|| format!("cannot run {} again", program.path.display()))
            }
        }
    }
}

fn this_command(program: &Program) -> Command {
    let mut command = program.successor();
    command.args(std::env::args_os().skip(1));
    command
}

/// Asks the program that is now on disk, since only it knows which keys it accepts.
fn check_successor(
    program: &Program,
    held_ports: &str,
    world: Option<HeldWorld>,
) -> Result<(), String> {
    if cfg!(windows) {
        return Err("a node cannot restart itself on Windows; stop it, and start it again".into());
    }
    let output = (this_command(program)
        .arg("--check")
        .env(HELD_PORTS, held_ports)
        .envs(world.map(|it| (FORMAT_LEVEL, it.format_level.to_string())))
        .envs(world.map(|it| (SIZES, format!("{},{}", it.bytes, it.memory_bytes))))
        .output())
    .map_err(|error| format!("cannot run {}: {error}", program.path.display()))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    match complaint.trim().trim_start_matches("error: ") {
        _ if output.status.success() => Ok(()),
        "" => Err(format!(
            "{} ended with {}",
            program.path.display(),
            output.status
        )),
        complaint => Err(complaint.to_owned()),
    }
}

const SHRINKAGE_BYTES_MIN: u64 = 64 << 20;

/// The allocator returns freed memory only in the course of later work, so a node that fell quiet
/// after a rush of logins would keep their buffers for good.
///
/// It also returns only whole huge pages, since splitting one slows all that lies in it. After a
/// large table has been emptied, few are wholly free. So they are split while the process shrinks.
fn keep_returning_memory() -> io::Result<()> {
    let thread = std::thread::Builder::new().name("memory".to_owned());
    thread.spawn(|| {
        let (mut peak, mut last) = (0, 0);
        loop {
            std::thread::sleep(std::time::Duration::from_secs(2));
            let resident = worldkeep_node::resident_bytes();
            let has_shrunk = resident + SHRINKAGE_BYTES_MIN.max(peak / 8) < peak;
            let piece_kib = if has_shrunk { 64 } else { 0 };
            mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, piece_kib);
            mimalloc::collect(true);
            let has_settled = has_shrunk && resident >= last;
            (peak, last) = (
                if has_settled {
                    resident
                } else {
                    peak.max(resident)
                },
                resident,
            );
        }
    })?;
    Ok(())
}

pub fn load_config(file: &Path) -> Result<NodeConfig> {
    NodeConfig::load_with(Some(file), &Variables::among(std::env::vars_os()))
        .with_context(|| file.display().to_string())
}

pub fn start_logging(log: &Log) -> io::Result<()> {
    let thread = std::thread::Builder::new().name("log".to_owned());
    thread.spawn(|| LOG_OUTPUT.copy_to(io::stderr()))?;
    let level: Level = log.level.parse().expect("the configuration was checked");
    let filter = Targets::new()
        .with_default(level.min(Level::WARN))
        .with_targets([("worldkeep", level), ("module", level)]);
    let lines = tracing_subscriber::fmt::layer()
        .with_writer(&LOG_OUTPUT)
        .log_internal_errors(false);
    let lines = match log.format {
        LogFormat::Text => lines.with_target(false).boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry()
        .with(lines)
        .with(filter)
        .init();
    Ok(())
}
