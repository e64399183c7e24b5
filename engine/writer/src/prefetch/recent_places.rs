//! Where each stream's latest calls found their rows. A caller's next call tends to read the same
//! ones, such as the player's own.

use worldkeep_schema::{StreamId, TableId};
use worldkeep_state::{PlaceHints, RowFinder, RowPlace};

const STREAMS_PER_PAGE: usize = 1 << 11;
/// 32 MiB in all. With more streams in use than fit, some overwrite each other's.
const PAGES: usize = 1 << 9;

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct RecentPlaces(PlaceHints);

/// By the low bits of the stream's id. Pages are made as they are needed, so nothing is copied.
pub(super) struct PlacesByStream(Box<[Option<Box<[RecentPlaces; STREAMS_PER_PAGE]>>; PAGES]>);

impl Default for PlacesByStream {
    fn default() -> Self {
        PlacesByStream(Box::new([const { None }; PAGES]))
    }
}

#[inline]
fn place_of(stream: StreamId) -> (usize, usize) {
    let id = stream.0 as usize;
    (id / STREAMS_PER_PAGE % PAGES, id % STREAMS_PER_PAGE)
}

#[cold]
fn new_page() -> Box<[RecentPlaces; STREAMS_PER_PAGE]> {
    Box::new([RecentPlaces::default(); STREAMS_PER_PAGE])
}

impl PlacesByStream {
    #[inline]
    pub(super) fn get(&self, stream: StreamId) -> Option<&PlaceHints> {
        let (page, position) = place_of(stream);
        Some(&self.0[page].as_ref()?[position].0)
    }

    /// Adds the rows that a call read, unless its arguments name rows of their table. Older rows
    /// stay while there is room, so one call of another kind does not wipe them out.
    #[inline]
    pub(super) fn note(
        &mut self,
        stream: StreamId,
        found: &RowFinder,
        is_named: impl Fn(TableId) -> bool,
    ) {
        let reads = found.unhinted_reads().iter().map(|&(place, _)| place);
        let mut new = reads.filter(|place| !is_named(place.table)).peekable();
        if new.peek().is_some() {
            self.set(
                stream,
                found.hints(true).chain(new).chain(found.hints(false)),
            );
        }
    }

    #[inline(never)]
    fn set(&mut self, stream: StreamId, places: impl Iterator<Item = RowPlace>) {
        let (page, position) = place_of(stream);
        let RecentPlaces(hints) = &mut self.0[page].get_or_insert_with(new_page)[position];
        let mut count = 0;
        *hints = PlaceHints::default();
        for place in places {
            if count < hints.len() && !hints.contains(&place) {
                hints[count] = place;
                count += 1;
            }
        }
    }
}
