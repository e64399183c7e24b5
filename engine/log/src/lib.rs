//! A voter's disk: the write-ahead log and the checkpoints.
//!
//! [`Storage::open`] recovers a directory and returns two workers, each meant for a thread of its
//! own: [`Log`] appends and syncs, and [`Background`] does everything large or slow. Both take
//! [`Job`]s and fill an [`Output`]; neither reads a clock, so a simulator can drive them over a
//! [`MemoryDisk`].
//!
//! What was reported synced survives a power cut at any later point. An [`Error`] from a worker is
//! fatal: after a failed sync the kernel may have dropped the data, and only a fresh start learns
//! what the disk really holds. Data that cannot be read back is only reported.
//! `docs/internals/log-format.md` has the formats and the crash cases.

mod background;
mod checkpoint;
mod checks;
mod disk;
mod error;
mod index;
mod job;
mod log;
mod pace;
mod peek;
mod positions;
mod record;
mod recovery;
mod reread;
mod scan;
mod scrub;
mod segment;
mod stretch;
mod synced_end;
mod unread;
mod world_mark;

pub use background::Background;
pub use checks::{Checks, ImageCheck};
pub use disk::{Disk, DiskFile, MemoryDisk, MemoryFile, RealDisk};
pub use error::Error;
pub use job::{
    Checkpoint, Done, Entry, Job, Lane, Output, Piece, Position, Recovered, Reread, Upkeep,
    WorldMark,
};
pub use log::Log;
pub use peek::peek_at_metadata;
pub use positions::Positions;

/// Sizes of the files, and when the disk counts as nearly full.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The size of the first segment. Each one after it is twice as large, up to the maximum.
    pub segment_bytes_min: u64,
    pub segment_bytes_max: u64,
    /// With less free space than this, [`Done::Space`] reports that it is low.
    pub free_bytes_min: u64,
}

impl Default for Config {
    fn default() -> Self {
        Config {
            segment_bytes_min: 1 << 20,
            segment_bytes_max: 32 << 20,
            free_bytes_min: 256 << 20,
        }
    }
}

/// An opened directory: its two workers, and what it held.
pub struct Storage<D: Disk> {
    pub log: Log<D>,
    pub background: Background<D>,
    pub recovered: Recovered,
}

impl<D: Disk> Storage<D> {
    /// Reads and checks everything in the directory, and trims a torn tail.
    pub fn open_checked(disk: D, config: Config, checks: Checks) -> Result<Self, Error> {
        recovery::recover(disk, config, checks)
    }

    /// For metadata and chunks that have no meaning to check.
    pub fn open(disk: D, config: Config) -> Result<Self, Error> {
        Self::open_checked(disk, config, Checks::default())
    }
}
