//! This program's own file.

#[cfg_attr(target_os = "linux", path = "linux.rs")]
#[cfg_attr(not(target_os = "linux"), path = "elsewhere.rs")]
mod os;

use std::fs::File;
use std::io;

pub use os::Program;
use xxhash_rust::xxh3::Xxh3;

impl Program {
    /// A hash of the code that runs. A version or a commit would miss a patch or a newer library.
    pub(crate) fn build(&self) -> io::Result<u64> {
        let mut hasher = Xxh3::new();
        io::copy(&mut File::open(self.running_file())?, &mut hasher)?;
        Ok(hasher.digest())
    }
}
