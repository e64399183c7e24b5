//! Makes sure that no process and no data outlives a run, however it ends.

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, WaitOptions};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::ops::{Deref, DerefMut};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Mutex;

/// Held from an interruption until the exit.
static ENDING: Mutex<()> = Mutex::new(());

/// A process that is killed when this is dropped. On Linux it also dies with the thread that
/// started it.
pub struct Child(std::process::Child);

impl Child {
    pub fn spawn(command: &mut Command) -> Result<Self> {
        #[cfg(target_os = "linux")]
        // SAFETY: the closure makes one system call, and neither allocates nor locks.
        unsafe {
            command.pre_exec(|| {
                Ok(rustix::process::set_parent_process_death_signal(Some(
                    Signal::KILL,
                ))?)
            });
        }
        let child = command.stdin(Stdio::piped()).spawn();
        Ok(Self(child.with_context(|| {
            format!("cannot start {}", command.get_program().display())
        })?))
    }
}

impl Deref for Child {
    type Target = std::process::Child;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Child {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// On Ctrl-C and the like: ends this process's children, removes `directory`, and exits.
pub fn clean_up_when_interrupted(directory: PathBuf) -> Result<()> {
    let mut signals = signal_hook::iterator::Signals::new([SIGINT, SIGTERM, SIGHUP])?;
    std::thread::spawn(move || {
        let Some(signal) = signals.forever().next() else {
            return;
        };
        let _ending = ENDING.lock();
        for child in children_of(std::process::id()) {
            _ = rustix::process::kill_process(child, Signal::KILL);
            _ = rustix::process::waitpid(Some(child), WaitOptions::empty());
        }
        _ = std::fs::remove_dir_all(directory);
        std::process::exit(128 + signal);
    });
    Ok(())
}

/// Never returns after an interruption, whose killing of children would be reported as errors.
pub fn wait_if_interrupted() {
    drop(ENDING.lock());
}

/// Empty except on Linux. Nodes and workers also end when their standard input closes.
pub fn children_of(process: u32) -> Vec<Pid> {
    let threads = std::fs::read_dir(format!("/proc/{process}/task"))
        .into_iter()
        .flatten()
        .flatten();
    let lists: Vec<String> = threads
        .filter_map(|thread| std::fs::read_to_string(thread.path().join("children")).ok())
        .collect();
    let numbers = lists.iter().flat_map(|list| list.split_whitespace());
    numbers
        .filter_map(|number| Pid::from_raw(number.parse().ok()?))
        .collect()
}
