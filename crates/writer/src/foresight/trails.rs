//! Where each stream's latest calls found their rows. A caller's next call tends to read the same
//! ones, such as the player's own.

use worldkeep_schema::StreamId;
use worldkeep_state::{Burst, CacheLine, Read};

const ROWS: usize = 4;
const PAGE_TRAILS: usize = 1 << 10;
/// 32 MiB in all. With more streams in use than fit, some overwrite each other's.
const PAGES: usize = 1 << 9;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Trail([[CacheLine; 2]; ROWS]);

/// By the low bits of the stream's id. Pages are made as they are needed, so nothing is copied.
pub(super) struct Trails(Box<[Option<Box<[Trail; PAGE_TRAILS]>>; PAGES]>);

impl Default for Trails {
    fn default() -> Self {
        Trails(Box::new([const { None }; PAGES]))
    }
}

#[inline]
fn place_of(stream: StreamId) -> (usize, usize) {
    let id = stream.0 as usize;
    (id / PAGE_TRAILS % PAGES, id % PAGE_TRAILS)
}

#[cold]
fn new_page() -> Box<[Trail; PAGE_TRAILS]> {
    Box::new([Trail::default(); PAGE_TRAILS])
}

impl Trails {
    /// Older rows stay while there is room, so one call of another kind does not wipe them out.
    #[inline]
    pub(super) fn note<'a>(
        &mut self,
        stream: StreamId,
        reads: impl Iterator<Item = &'a Read> + Clone,
    ) {
        let (page, position) = place_of(stream);
        let Trail(rows) = &mut self.0[page].get_or_insert_with(new_page)[position];
        let read = reads.take(ROWS).map(|read| read.lines);
        if !read.clone().all(|lines| rows.contains(&lines)) {
            let older = (*rows)
                .into_iter()
                .filter(|older| read.clone().all(|lines| lines != *older));
            (rows.iter_mut().zip(read.clone().chain(older))).for_each(|(row, lines)| *row = lines);
        }
    }

    #[inline]
    pub(super) fn want(&self, stream: StreamId, burst: &mut Burst) {
        (self.get(stream)).inspect(|&trail| burst.add(CacheLine::of(trail)));
    }

    /// Reads the trail, so it comes some time after [`Trails::want`].
    #[inline]
    pub(super) fn want_rows(&self, stream: StreamId, burst: &mut Burst) {
        if let Some(Trail(rows)) = self.get(stream) {
            rows.as_flattened().iter().for_each(|&line| burst.add(line));
        }
    }

    #[inline]
    fn get(&self, stream: StreamId) -> Option<&Trail> {
        let (page, position) = place_of(stream);
        Some(&self.0[page].as_ref()?[position])
    }
}
