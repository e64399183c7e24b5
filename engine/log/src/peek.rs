//! Looks into a directory that a running voter may hold.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use crate::record::Record;
use crate::segment::{self, Scanner};

/// A segment's metadata is in its first group, or soon after it in a new directory.
const HEAD_BYTES: u64 = 4 << 20;

/// Some [`Job::Metadata`](crate::Job::Metadata) of the directory, though perhaps not the last. It takes no
/// lock and changes nothing. Files may come and go meanwhile, so one that cannot be read is passed over.
pub fn peek_at_metadata(directory: &Path) -> Option<Vec<u8>> {
    fs::read_dir(directory).ok()?.flatten().find_map(|file| {
        let number = (file
            .file_name()
            .to_str()?
            .strip_prefix(segment::PREFIX)?
            .parse())
        .ok()?;
        let mut head = Vec::new();
        (File::open(file.path())
            .ok()?
            .take(HEAD_BYTES)
            .read_to_end(&mut head))
        .ok()?;
        let mut scanner = Scanner::new(number, 0, &head);
        let mut records = std::iter::from_fn(|| scanner.next_group()).flatten();
        records.find_map(|located| match located.record {
            Record::Metadata(metadata) => Some(metadata.to_vec()),
            _ => None,
        })
    })
}
