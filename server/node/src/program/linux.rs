//! Runs this program again, in the way in which it was started.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

/// Take it at the start, since an upgrade replaces the program's file while the node runs.
pub struct Program {
    /// A symbolic link in it is kept, so that a restart follows the link to wherever it points by then.
    pub path: PathBuf,
    loader: Option<Loader>,
}

/// The dynamic loader, if it was run with the program as an argument. The kernel then takes the
/// loader for the program.
struct Loader {
    options: Vec<OsString>,
    program: File,
}

const RUNNING: &str = "/proc/self/exe";

impl Program {
    pub fn this() -> io::Result<Self> {
        // The loader hides its own arguments from the program, but not from the kernel.
        let line = std::fs::read("/proc/self/cmdline").unwrap_or_default();
        let words = line.split_inclusive(|byte| *byte == 0);
        let mut words =
            Vec::from_iter(words.map(|word| OsString::from_vec(word[..word.len() - 1].to_vec())));
        words.truncate((words.len() + 1).saturating_sub(std::env::args_os().len()));
        let [_, options @ .., path] = &words[..] else {
            let path = executed_path()?;
            return Ok(Self { path, loader: None });
        };
        Ok(Self {
            path: std::path::absolute(path)?,
            loader: Some(Loader {
                options: options.to_vec(),
                program: File::open(path)?,
            }),
        })
    }

    /// Runs whichever program is at the path now.
    pub fn successor(&self) -> Command {
        match &self.loader {
            Some(loader) => loader.command(self.path.clone()),
            None => Command::new(&self.path),
        }
    }

    /// Runs the very code that this process does.
    pub(crate) fn twin(&self) -> Command {
        let mut command = match &self.loader {
            Some(loader) => loader.command(self.running_file()),
            None => Command::new(self.running_file()),
        };
        command.arg0("worldkeep");
        command
    }

    pub(super) fn running_file(&self) -> PathBuf {
        match &self.loader {
            Some(loader) => {
                let (process, file) = (std::process::id(), loader.program.as_raw_fd());
                format!("/proc/{process}/fd/{file}").into()
            }
            None => RUNNING.into(),
        }
    }
}

impl Loader {
    fn command(&self, program: PathBuf) -> Command {
        let mut command = Command::new(RUNNING);
        command.args(&self.options).arg(program);
        command
    }
}

fn executed_path() -> io::Result<PathBuf> {
    let path = rustix::param::linux_execfn().to_bytes();
    std::path::absolute(OsString::from_vec(path.to_vec()))
}
