//! Turns the writer's proposals into log entries, and entries back into batches.
//!
//! Small proposals are joined into one entry. A large one is split over several, and counts only
//! if all of them commit: a new primary's first entry discards the parts before it.

use std::collections::VecDeque;

use bytes::Bytes;
use worldkeep_log::Entry;
use worldkeep_schema::Codec;

/// The empty entry with which Raft opens a term. One also comes ahead of a roster.
pub(crate) const TERM_START: u8 = 0;
/// One or more whole proposals.
const WHOLE: u8 = 1;
/// The length of the proposal whose parts follow.
const SPLIT: u8 = 2;
const PART: u8 = 3;
/// A new roster, which is in force once it is released. It holds no records.
pub(crate) const ROSTER: u8 = 5;

/// Proposals that are not in the log yet.
#[derive(Default)]
pub(crate) struct EntryPacker {
    waiting: VecDeque<Bytes>,
    /// What is left of a proposal that is being split.
    remainder: Bytes,
}

impl EntryPacker {
    pub fn push(&mut self, proposal: Bytes) {
        if !proposal.is_empty() {
            self.waiting.push_back(proposal);
        }
    }

    pub fn is_between_proposals(&self) -> bool {
        self.remainder.is_empty()
    }

    /// The kind and data of the next entry.
    pub fn next_entry(&mut self, bytes_max: usize) -> Option<(u8, Bytes)> {
        if !self.remainder.is_empty() {
            return Some((
                PART,
                self.remainder.split_to(bytes_max.min(self.remainder.len())),
            ));
        }
        if self.waiting.front()?.len() > bytes_max {
            self.remainder = self.waiting.pop_front()?;
            return Some((SPLIT, (self.remainder.len() as u64).to_bytes().into()));
        }
        let mut bytes = 0;
        let fitting = self.waiting.iter().take_while(|proposal| {
            bytes += proposal.len();
            bytes <= bytes_max
        });
        let count = fitting.count();
        // Copying even a lone proposal keeps the tail from pinning the writer's spare capacity.
        let joined = self.waiting.make_contiguous()[..count].concat();
        self.waiting.drain(..count);
        Some((WHOLE, joined.into()))
    }
}

#[derive(Default)]
pub(crate) struct EntryUnpacker {
    /// The parts so far of a split proposal, and its full length.
    partial: Option<(Vec<u8>, usize)>,
}

impl EntryUnpacker {
    pub fn is_between_batches(&self) -> bool {
        self.partial.is_none()
    }

    /// Takes the next committed entry, and returns the records that it completes.
    pub fn push(&mut self, entry: Entry) -> Result<Option<Bytes>, &'static str> {
        match (entry.kind, self.partial.take()) {
            (TERM_START, _) => Ok(None),
            (ROSTER, None) => Ok(None),
            (WHOLE, None) => Ok(Some(entry.data)),
            (SPLIT, None) => {
                let length = u64::from_bytes(&entry.data).or(Err("has no valid length"))? as usize;
                // Growing it later would copy hundreds of megabytes between two heartbeats.
                let mut parts = Vec::new();
                parts
                    .try_reserve_exact(length)
                    .or(Err("is too large for this machine's memory"))?;
                self.partial = Some((parts, length));
                Ok(None)
            }
            (PART, Some((mut parts, length))) if parts.len() + entry.data.len() <= length => {
                parts.extend_from_slice(&entry.data);
                if parts.len() == length {
                    return Ok(Some(parts.into()));
                }
                self.partial = Some((parts, length));
                Ok(None)
            }
            _ => Err("is of an unknown kind, or out of place"),
        }
    }
}
