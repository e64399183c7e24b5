//! Files that the start could not read, and whether they can be read by now.

use crate::disk::{Directory, FULL_SPEED_SYNC_BYTES};
use crate::{Disk, Error};

/// Each try reads this many pieces of a file at most.
const PIECES_MAX: usize = 16;

/// Each with how far it has been read since, so that a try begins at the place that failed last.
#[derive(Default)]
pub(crate) struct UnreadFiles(Vec<(String, u64)>);

impl UnreadFiles {
    pub fn add(&mut self, name: String) {
        self.0.push((name, 0));
    }

    /// Returns whether one of them has now been read to its end.
    pub fn try_again<D: Disk>(&mut self, directory: &Directory<D>) -> bool {
        let read_on = |(name, offset): &mut (String, u64)| -> Result<bool, Error> {
            let file = directory.open(name)?;
            let size = file.size()?;
            for _ in 0..PIECES_MAX {
                let bytes = size.saturating_sub(*offset).min(FULL_SPEED_SYNC_BYTES);
                *offset += file.read(*offset, bytes)?.len() as u64;
                if *offset >= size {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        (self.0.iter_mut()).any(|it| read_on(it).unwrap_or(false))
    }
}
