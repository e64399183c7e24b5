//! Without `/proc`, the program is known only by its path, so it must not be replaced while a voter runs.

use std::io;
use std::path::PathBuf;
use std::process::Command;

pub struct Program {
    pub path: PathBuf,
}

impl Program {
    pub fn this() -> io::Result<Self> {
        std::env::current_exe().map(|path| Self { path })
    }

    pub fn successor(&self) -> Command {
        Command::new(&self.path)
    }

    pub(crate) fn twin(&self) -> Command {
        self.successor()
    }

    pub(super) fn running_file(&self) -> PathBuf {
        self.path.clone()
    }
}
