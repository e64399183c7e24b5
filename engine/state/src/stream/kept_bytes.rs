//! The bytes of a stream's outcomes, which are added at the back and dropped at the front.
//!
//! Most streams keep one or two outcomes. Those lie in the stream itself, which spares each call a miss
//! of the cache and of the page tables, on every thread that applies it.

use worldkeep_schema::short::copy;
use worldkeep_schema::{CacheLine, write_bytes};

const INLINE_BYTES_MAX: usize = 62;
/// A buffer has at most this much room, and [`KEPT_ROOM_FACTOR`] times what it keeps. The world's size
/// counts on that.
pub(crate) const IDLE_BYTES: usize = 128;
pub(crate) const KEPT_ROOM_FACTOR: usize = 2;
/// The most that an outcome's length takes.
const LENGTH_BYTES_MAX: usize = 4;

#[derive(Clone, Debug)]
pub(super) enum KeptBytes {
    Inline(u8, [u8; INLINE_BYTES_MAX]),
    /// With the number of its first bytes that have been dropped.
    Buffer(Vec<u8>, usize),
}

impl KeptBytes {
    pub(super) fn new(bytes: &[u8]) -> Self {
        match bytes.len() {
            length @ ..=INLINE_BYTES_MAX => {
                let mut inline = [0; _];
                copy(&mut inline[..length], bytes);
                KeptBytes::Inline(length as u8, inline)
            }
            _ => KeptBytes::Buffer(with_room(bytes, 0), 0),
        }
    }

    #[inline(always)]
    pub(super) fn len(&self) -> usize {
        match self {
            KeptBytes::Inline(length, _) => (*length).into(),
            KeptBytes::Buffer(buffer, start) => buffer.len() - start,
        }
    }

    #[inline(always)]
    pub(super) fn bytes(&self) -> &[u8] {
        match self {
            KeptBytes::Inline(length, inline) => &inline[..usize::from(*length)],
            KeptBytes::Buffer(buffer, start) => &buffer[*start..],
        }
    }

    /// Adds an outcome, preceded by its length.
    #[inline(always)]
    pub(super) fn push(&mut self, outcome: &[u8]) {
        if let KeptBytes::Inline(length, inline) = self
            && let start = usize::from(*length)
            && let Some([first, rest @ ..]) = inline.get_mut(start..start + 1 + outcome.len())
        {
            *first = outcome.len() as u8;
            *length += 1 + *first;
            return copy(rest, outcome);
        }
        self.push_to_buffer(outcome);
    }

    /// A buffer is given up only here, and once it is far from needed. So a stream whose outcomes are
    /// all long does not allocate one for each.
    #[inline(never)]
    fn push_to_buffer(&mut self, outcome: &[u8]) {
        write_bytes(self.buffer(LENGTH_BYTES_MAX + outcome.len()), outcome);
        if self.len() <= INLINE_BYTES_MAX / 2 {
            *self = KeptBytes::new(self.bytes());
        }
    }

    /// Where its bytes begin, unless they are in line.
    #[inline]
    pub(super) fn line_of_buffer(&self) -> Option<CacheLine> {
        matches!(self, KeptBytes::Buffer(..)).then(|| CacheLine::of(self.bytes()))
    }

    /// For appending at most this many bytes.
    pub(super) fn buffer(&mut self, added: usize) -> &mut Vec<u8> {
        match self {
            KeptBytes::Buffer(buffer, _) if buffer.len() + added <= buffer.capacity() => {}
            _ => *self = KeptBytes::Buffer(with_room(self.bytes(), added), 0),
        }
        match self {
            KeptBytes::Buffer(buffer, _) => buffer,
            KeptBytes::Inline(..) => unreachable!("it has been replaced"),
        }
    }

    /// Drops all but the last so many bytes.
    #[inline(always)]
    pub(super) fn keep_last(&mut self, count: usize) {
        match self {
            KeptBytes::Inline(length, _) if count == 0 => *length = 0,
            _ => self.keep_some(count),
        }
    }

    #[inline(never)]
    fn keep_some(&mut self, count: usize) {
        match self {
            KeptBytes::Inline(length, inline) => {
                let end = usize::from(std::mem::replace(length, count as u8));
                inline.copy_within(end - count..end, 0);
            }
            KeptBytes::Buffer(buffer, start) => {
                *start = buffer.len() - count;
                if count <= *start {
                    buffer.drain(..std::mem::take(start));
                }
                self.give_back_room();
            }
        }
    }

    pub(super) fn drop_last(&mut self, count: usize) {
        match self {
            KeptBytes::Inline(length, _) => *length -= count as u8,
            KeptBytes::Buffer(buffer, _) => buffer.truncate(buffer.len() - count),
        }
        self.give_back_room();
    }

    fn give_back_room(&mut self) {
        let length = self.len();
        if let KeptBytes::Buffer(buffer, _) = self
            && buffer.capacity() > IDLE_BYTES + KEPT_ROOM_FACTOR * length
        {
            *self = KeptBytes::new(self.bytes());
        }
    }
}

/// Leaves room for half as much again, so that it is seldom needed.
fn with_room(bytes: &[u8], added: usize) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(match bytes.len() + added {
        ..=IDLE_BYTES => IDLE_BYTES,
        needed => needed * 3 / 2,
    });
    buffer.extend_from_slice(bytes);
    buffer
}

#[test]
fn it_keeps_what_a_plain_list_does_within_its_room() {
    let mut rng = fastrand::Rng::with_seed(1);
    let (mut kept, mut model, mut inline) = (KeptBytes::new(&[]), Vec::new(), 0);
    for _ in 0..100_000 {
        let count = rng.usize(..=model.len());
        match rng.u8(..8) {
            0 => {
                kept.drop_last(count);
                model.truncate(model.len() - count);
            }
            some @ 1..4 => {
                let count = count * usize::from(some > 1);
                kept.keep_last(count);
                model.drain(..model.len() - count);
            }
            _ => {
                let longest = rng.choice([12, 12, 12, 70, 400]).unwrap();
                let outcome = Vec::from_iter((0..rng.usize(1..longest)).map(|_| rng.u8(..)));
                kept.push(&outcome);
                write_bytes(&mut model, &outcome);
            }
        }
        assert_eq!((kept.bytes(), kept.len()), (&model[..], model.len()));
        match &kept {
            KeptBytes::Inline(..) => inline += 1,
            KeptBytes::Buffer(buffer, _) => {
                assert!(buffer.capacity() <= IDLE_BYTES + KEPT_ROOM_FACTOR * model.len())
            }
        }
    }
    assert!((10_000..90_000).contains(&inline));
}

#[test]
fn long_outcomes_share_one_buffer_and_a_short_one_gives_it_up() {
    let mut kept = KeptBytes::new(&[]);
    for _ in 0..2 {
        kept.push(&[1; 120]);
        kept.keep_last(0);
        assert!(kept.line_of_buffer().is_some());
    }
    kept.push(&[1; 9]);
    assert!(kept.line_of_buffer().is_none());
}
