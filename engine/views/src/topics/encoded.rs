//! A small topic's rows, kept as the operations that add them to a cache and that take them out.
//!
//! The rows of one cell lie all over memory, and most cells are entered and left many times between
//! two changes. Any change makes the copy stale; the next view that reads the topic renews it.

use super::Topics;
use crate::deltas::TopicId;
use worldkeep_store::CacheLine;

/// For one topic, inserts and deletes together.
pub(crate) const ENCODED_BYTES_MAX: usize = 4 << 10;
const CACHE_LINE_BYTES: usize = 64;

#[derive(Default)]
pub(super) struct Encoded {
    /// The inserts, then the deletes, then room to spare.
    bytes: Box<[u8]>,
    inserts_end: u16,
    deletes_end: u16,
    /// How often its rows have been read since a view last took them from here.
    reads: u8,
}

/// Apart from the topics, so that a commit need not fetch one to mark it.
#[derive(Default)]
pub(super) struct Freshness {
    bits: Vec<u64>,
    room_bytes: usize,
}

impl Freshness {
    pub fn new(room_bytes: usize) -> Freshness {
        let bits = Vec::new();
        Freshness { bits, room_bytes }
    }
}

#[inline]
fn word_and_bit(topic: TopicId) -> (usize, u64) {
    (topic.0 as usize / 64, 1 << (topic.0 % 64))
}

impl Topics {
    /// The operations for a view to which this topic is added, or from which it is removed.
    #[inline]
    pub fn encoded(&self, topic: TopicId, added: bool) -> Option<&[u8]> {
        let (word, bit) = word_and_bit(topic);
        (self.freshness.bits.get(word)? & bit != 0).then(|| {
            let encoded = &self[topic].encoded;
            let (inserts, rest) =
                (encoded.bytes[..encoded.deletes_end.into()]).split_at(encoded.inserts_end.into());
            if added { inserts } else { rest }
        })
    }

    /// Returns whether there is anything to fetch.
    #[inline]
    pub fn prefetch_encoded(&self, topic: TopicId, added: bool) -> bool {
        let Some(ops) = self.encoded(topic, added) else {
            return false;
        };
        let lines = ops.iter().step_by(CACHE_LINE_BYTES).chain(ops.last());
        lines.for_each(|line| CacheLine::of(line).prefetch());
        true
    }

    /// Must be called for each topic that has a changed row, before or after the change.
    #[inline]
    pub fn mark_changed(&mut self, topic: TopicId) {
        let (word, bit) = word_and_bit(topic);
        if let Some(word) = self.freshness.bits.get_mut(word) {
            *word &= !bit;
        }
    }

    #[inline]
    pub fn note_use_of_encoded(&mut self, topic: TopicId) {
        self[topic].encoded.reads = 0;
    }

    /// Counts a read of its rows. A topic that keeps changing before any view comes is kept ever more rarely.
    #[inline]
    pub fn is_worth_encoding(&mut self, topic: TopicId) -> bool {
        let reads = &mut self[topic].encoded.reads;
        *reads = reads.wrapping_add(1);
        reads.is_power_of_two()
    }

    /// Does nothing if there is no room.
    pub fn keep_encoded(&mut self, topic: TopicId, inserts: &[u8], deletes: &[u8]) {
        let length = inserts.len() + deletes.len();
        if length > self[topic].encoded.bytes.len() {
            self.drop_encoded(topic);
            let capacity = length.next_multiple_of(CACHE_LINE_BYTES);
            if length > ENCODED_BYTES_MAX || capacity > self.freshness.room_bytes {
                return;
            }
            self.freshness.room_bytes -= capacity;
            self[topic].encoded.bytes = vec![0; capacity].into();
        }
        let encoded = &mut self[topic].encoded;
        encoded.bytes[..inserts.len()].copy_from_slice(inserts);
        encoded.bytes[inserts.len()..length].copy_from_slice(deletes);
        (encoded.inserts_end, encoded.deletes_end) = (inserts.len() as u16, length as u16);
        let ((word, bit), bits) = (word_and_bit(topic), &mut self.freshness.bits);
        bits.resize(bits.len().max(word + 1), 0);
        bits[word] |= bit;
    }

    pub(super) fn drop_encoded(&mut self, topic: TopicId) {
        self.mark_changed(topic);
        self.freshness.room_bytes += std::mem::take(&mut self[topic].encoded).bytes.len();
    }
}
