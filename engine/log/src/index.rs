//! Which entries the log holds, and where each lies on disk.
//!
//! Segments are only ever appended to: an entry is dropped by a later record, not erased. Writing
//! and recovery both go through [`EntryIndex::apply`], so they cannot disagree on what records mean.
//!
//! A log may grow as large as its disk, as when an archive is stuck. So only the newest entries are
//! listed one by one, and older ones by the stretch.

use std::collections::VecDeque;

use crate::record::Record;
use crate::segment::Located;
use crate::stretch::Stretch;
use crate::{Config, Position, Positions};

/// With segments of the usual size, an old stretch has up to 1 MiB, and 16,384 entries are listed.
const STRETCHES_PER_SEGMENT: u64 = 32;
const SEGMENT_BYTES_PER_RECENT_ENTRY: u64 = 2048;

#[derive(Clone, Default)]
pub(crate) struct EntryIndex {
    base: Position,
    /// The entry before the first was lost, and may have been of an earlier term.
    is_base_presumed: bool,
    /// The first may begin at `base`.
    old: VecDeque<Stretch>,
    /// Each has one entry.
    recent: VecDeque<Stretch>,
}

impl EntryIndex {
    pub fn starting_after(base: Position) -> Self {
        EntryIndex {
            base,
            ..EntryIndex::default()
        }
    }

    pub fn presumed_before(first: Position) -> Self {
        EntryIndex {
            is_base_presumed: true,
            ..EntryIndex::starting_after(first.presumed_predecessor())
        }
    }

    /// Gives up the first entry for a true base, unless the checkpoint shows that the base is true.
    pub fn prove_base(&mut self, checkpoint: Position) {
        if std::mem::take(&mut self.is_base_presumed) && self.base != checkpoint {
            let first = self.position(self.base.index + 1);
            let first = first.expect("it holds the checkpoint");
            self.forget_while(|stretch| stretch.last() == first);
            self.base = first;
        }
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn last(&self) -> Position {
        let last = self.recent.back().or(self.old.back());
        last.map_or(self.base, Stretch::last)
    }

    /// The stretch that has this entry, and all that follow it.
    pub fn stretches_from(&self, index: u64) -> impl Iterator<Item = &Stretch> {
        let is_passed = move |it: &Stretch| index <= self.base.index || it.last().index < index;
        [&self.old, &self.recent]
            .into_iter()
            .flat_map(move |all| all.range(all.partition_point(is_passed)..))
    }

    /// `None` unless it has an entry at this index.
    pub fn position(&self, index: u64) -> Option<Position> {
        let first = self.stretches_from(index).next()?.first;
        Some(Position { index, ..first })
    }

    /// Whether this position is the base or that of an entry.
    pub fn holds(&self, position: Position) -> bool {
        position == self.base || self.position(position.index) == Some(position)
    }

    pub fn positions(&self) -> Positions {
        let (mut positions, least) = (Positions::default(), self.base.index + 1);
        for stretch in self.stretches_from(least) {
            let mut first = stretch.first;
            first.index = first.index.max(least);
            positions.extend(first, stretch.last().index);
        }
        positions
    }

    /// The last index and the size of each stretch that has entries after this index.
    pub fn sizes_after(&self, index: u64) -> Vec<(u64, u64)> {
        let size = |stretch: &Stretch| (stretch.last().index, stretch.bytes.into());
        self.stretches_from(index + 1).map(size).collect()
    }

    /// Returns false, and changes nothing, for a record that cannot come next.
    #[must_use]
    pub fn apply(&mut self, segment: u64, located: &Located, follows_damage: bool) -> bool {
        match located.record {
            Record::Entry { position, .. } if position.index == self.last().index + 1 => {
                (self.recent).extend(Stretch::of(segment, located, follows_damage));
            }
            Record::EndAt(last) | Record::SegmentStart { last, .. } => self.end_at(last),
            Record::Metadata(_) | Record::LostThrough(_) | Record::Prepared { .. } => {}
            _ => return false,
        }
        true
    }

    pub fn push(&mut self, entry: Stretch) {
        self.recent.push_back(entry);
    }

    /// Joins all but the newest entries into stretches. Every entry must be in its file by now.
    pub fn thin(&mut self, config: &Config) {
        let bytes_max = config.segment_bytes_max / STRETCHES_PER_SEGMENT;
        let bytes_max = u32::try_from(bytes_max).unwrap_or(u32::MAX);
        let listed = (config.segment_bytes_max / SEGMENT_BYTES_PER_RECENT_ENTRY) as usize;
        let surplus = self.recent.len().saturating_sub(listed);
        for entry in self.recent.drain(..surplus) {
            if !(self.old.back_mut()).is_some_and(|last| last.absorb(&entry, bytes_max)) {
                self.old.push_back(entry);
            }
        }
    }

    /// The first segment that holds an entry after this index.
    pub fn first_segment_after(&self, index: u64) -> Option<u64> {
        let first = self.stretches_from(index.max(self.base.index) + 1).next();
        first.map(|stretch| stretch.segment)
    }

    pub fn end_at(&mut self, last: Position) {
        if !self.holds(last) {
            return *self = EntryIndex::starting_after(last);
        }
        let is_dropped = |it: &mut Stretch| last == self.base || it.first.index > last.index;
        while self.recent.pop_back_if(is_dropped).is_some() {}
        while self.old.pop_back_if(is_dropped).is_some() {}
        if let Some(cut) = (self.old.back_mut()).filter(|it| it.last().index > last.index) {
            cut.kept = (last.index - cut.first.index + 1) as u32;
        }
    }

    /// Forgets the entries that lie in segments before this one.
    pub fn forget_before(&mut self, segment: u64) {
        self.forget_while(|stretch| stretch.segment < segment);
    }

    fn forget_while(&mut self, is_forgotten: impl Fn(&Stretch) -> bool) {
        for stretches in [&mut self.old, &mut self.recent] {
            while let Some(stretch) = stretches.pop_front_if(|it| is_forgotten(it)) {
                self.base = stretch.last();
            }
        }
    }
}
