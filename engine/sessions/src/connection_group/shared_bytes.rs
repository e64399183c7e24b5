//! Bytes that many outboxes refer to, and that a group holds once.

use bytes::{Buf, Bytes};
use std::collections::{HashMap, HashSet, VecDeque};
use std::io::IoSlice;
use std::ops::Range;
use std::sync::{Arc, Weak};
use worldkeep_budget::{Reservation, Share};
use worldkeep_views::{DeltaSteps, Deltas, Fanout};
use xxhash_rust::xxh3::xxh3_64;

/// A transaction is cut into this many stretches. Connections that get the same of one share its list.
const STRETCHES: usize = 32;

/// All that one group shares.
#[derive(Default)]
pub(super) struct SharedBytes {
    share: Share,
    is_for_downloads: bool,
    by_hash: HashMap<u64, Weak<Buffer>>,
}

/// Counts in its [`SharedBytes`] for as long as it lasts.
struct Buffer {
    bytes: Bytes,
    /// With the lists of its portions.
    room: Reservation,
    is_download: bool,
}

/// Some of a shared buffer.
#[derive(Clone)]
pub(super) struct Portion {
    buffer: Arc<Buffer>,
    spans: Spans,
    len: usize,
}

/// None of them is empty.
#[derive(Clone)]
enum Spans {
    One(Range<u32>),
    Many(Arc<[Range<u32>]>),
}

/// One frame, in pieces that other frames may have too.
pub struct SharedFrame {
    pieces: VecDeque<(Bytes, Spans)>,
    /// How far the first piece has been read: whole spans, then bytes.
    read: (usize, usize),
    remaining: usize,
}

impl SharedBytes {
    pub fn of_downloads(share: Share) -> Self {
        SharedBytes {
            share,
            is_for_downloads: true,
            by_hash: HashMap::new(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.share.held_bytes()
    }

    /// All of `bytes`, from the buffer that has them already if there is one.
    pub fn share(&mut self, bytes: &[u8]) -> Portion {
        let hash = xxh3_64(bytes);
        let known = self.by_hash.get(&hash).and_then(Weak::upgrade);
        let buffer = known.filter(|known| known.bytes == bytes);
        let buffer = buffer.unwrap_or_else(|| self.hold(bytes, 0));
        self.by_hash.insert(hash, Arc::downgrade(&buffer));
        Portion::new(buffer, Spans::One(0..bytes.len() as u32))
    }

    pub fn forget_unused(&mut self) {
        self.by_hash.retain(|_, buffer| buffer.strong_count() > 0);
    }

    /// Runs `steps`, and returns the portions that each slot gets, in their order.
    pub fn divide(
        &mut self,
        fanout: &mut Fanout,
        deltas: &Deltas,
        steps: DeltaSteps,
    ) -> Vec<(u32, Portion)> {
        let common = deltas.shared_ops(steps);
        let stretch_bytes = common.len() / STRETCHES + 1;
        let (mut portions, mut lists) = (Vec::new(), Lists::default());
        // For each slot, its spans so far of one stretch, and where that ends.
        let mut open: Vec<(Vec<Range<u32>>, usize)> = Vec::new();
        fanout.route(deltas, steps, |slot, place| {
            if !common.contains(&place.start) {
                return portions.push((slot, self.share(&deltas.ops()[place])));
            }
            if open.len() <= slot as usize {
                open.resize(slot as usize + 1, Default::default());
            }
            let (spans, stretch_end) = &mut open[slot as usize];
            let (start, end) = (place.start - common.start, place.end - common.start);
            if let Some(last) = spans.last_mut().filter(|last| last.end as usize == start) {
                return last.end = end as u32;
            }
            if start >= *stretch_end {
                lists.finish(slot, spans);
                *stretch_end = (start + 1).next_multiple_of(stretch_bytes);
            }
            spans.push(start as u32..end as u32);
        });
        (0..)
            .zip(&mut open)
            .for_each(|(slot, (spans, _))| lists.finish(slot, spans));
        let list_bytes = lists.distinct.iter().map(|list| size_of_val(&**list)).sum();
        let buffer = self.hold(&deltas.ops()[common], list_bytes);
        let of_buffer = |(slot, spans)| (slot, Portion::new(buffer.clone(), spans));
        portions.extend(lists.finished.into_iter().map(of_buffer));
        portions
    }

    fn hold(&self, bytes: &[u8], list_bytes: usize) -> Arc<Buffer> {
        Arc::new(Buffer {
            room: self.share.reserve(bytes.len() + list_bytes),
            bytes: Bytes::copy_from_slice(bytes),
            is_download: self.is_for_downloads,
        })
    }
}

#[derive(Default)]
struct Lists {
    distinct: HashSet<Arc<[Range<u32>]>>,
    finished: Vec<(u32, Spans)>,
}

impl Lists {
    /// Empties `spans`.
    fn finish(&mut self, slot: u32, spans: &mut Vec<Range<u32>>) {
        let list = match &spans[..] {
            [] => return,
            [one] => Spans::One(one.clone()),
            many => Spans::Many(self.distinct.get(many).cloned().unwrap_or_else(|| {
                let list = Arc::<[_]>::from(many);
                self.distinct.insert(list.clone());
                list
            })),
        };
        self.finished.push((slot, list));
        spans.clear();
    }
}

impl Portion {
    fn new(buffer: Arc<Buffer>, spans: Spans) -> Self {
        let len = spans.all().iter().map(|span| span.len()).sum();
        Portion { buffer, spans, len }
    }

    /// Appends these of its bytes.
    pub fn copy(&self, mut range: Range<usize>, out: &mut Vec<u8>) {
        for span in self.spans.all() {
            let bytes = at(&self.buffer.bytes, span);
            out.extend_from_slice(&bytes[range.start.min(bytes.len())..range.end.min(bytes.len())]);
            if range.end <= bytes.len() {
                return;
            }
            range = range.start.saturating_sub(bytes.len())..range.end - bytes.len();
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Its buffer's size, divided among all that refer to it, if that counts in the group's bound.
    pub fn share_of_buffer(&self) -> usize {
        match self.buffer.is_download {
            true => 0,
            false => self.buffer.room.bytes() / Arc::strong_count(&self.buffer),
        }
    }
}

impl Spans {
    fn all(&self) -> &[Range<u32>] {
        match self {
            Spans::One(span) => std::slice::from_ref(span),
            Spans::Many(spans) => spans,
        }
    }
}

fn at<'a>(bytes: &'a [u8], span: &Range<u32>) -> &'a [u8] {
    &bytes[span.start as usize..span.end as usize]
}

impl SharedFrame {
    /// Each portion goes in at its place in `own`.
    pub(super) fn new(own: Bytes, portions: &[(usize, Portion)]) -> Self {
        let (mut pieces, mut done) = (VecDeque::new(), 0);
        let own_piece = |from: usize, to: usize| {
            (from < to).then(|| (own.clone(), Spans::One(from as u32..to as u32)))
        };
        for (place, portion) in portions {
            pieces.extend(own_piece(done, *place));
            pieces.push_back((portion.buffer.bytes.clone(), portion.spans.clone()));
            done = *place;
        }
        pieces.extend(own_piece(done, own.len()));
        SharedFrame {
            pieces,
            read: (0, 0),
            remaining: own.len() + portions.iter().map(|it| it.1.len).sum::<usize>(),
        }
    }

    /// Copies it into one piece.
    pub fn into_bytes(mut self) -> Bytes {
        self.copy_to_bytes(self.remaining)
    }

    /// What is unread, in order.
    fn chunks(&self) -> impl Iterator<Item = &[u8]> {
        let (mut spans_read, mut bytes_read) = self.read;
        let chunks = self.pieces.iter().flat_map(move |(bytes, spans)| {
            let unread = &spans.all()[std::mem::take(&mut spans_read)..];
            unread.iter().map(move |span| at(bytes, span))
        });
        chunks.map(move |chunk| &chunk[std::mem::take(&mut bytes_read)..])
    }
}

impl From<Bytes> for SharedFrame {
    fn from(bytes: Bytes) -> Self {
        SharedFrame::new(bytes, &[])
    }
}

impl Buf for SharedFrame {
    fn remaining(&self) -> usize {
        self.remaining
    }

    fn chunk(&self) -> &[u8] {
        let (span, offset) = self.read;
        (self.pieces.front()).map_or(&[], |(bytes, spans)| {
            &at(bytes, &spans.all()[span])[offset..]
        })
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        let mut count = 0;
        for (slice, chunk) in slices.iter_mut().zip(self.chunks()) {
            *slice = IoSlice::new(chunk);
            count += 1;
        }
        count
    }

    fn advance(&mut self, mut count: usize) {
        self.remaining -= count;
        while count > 0 {
            let left = self.chunk().len();
            if count < left {
                return self.read.1 += count;
            }
            count -= left;
            self.read = (self.read.0 + 1, 0);
            if self.read.0 == self.pieces[0].1.all().len() {
                self.pieces.pop_front();
                self.read.0 = 0;
            }
        }
    }
}
