//! Learns how calls get from their caller to its rows: a table whose key is the caller's identity, and
//! the columns of that row which are keys of other tables.
//!
//! This serves streams that have no [places](worldkeep_state::Stream::places) yet. After a failover that is all of them, just when the
//! writer has a backlog.

use arrayvec::ArrayVec;
use worldkeep_schema::{Identity, StreamId, TableId};
use worldkeep_state::{Prefetcher, RowPlace, Transaction, World};

/// One call in this many is studied.
const CALLS_PER_LESSON: u16 = 256;
/// Of a wider row, only this many columns are looked at.
const COLUMNS_MAX: usize = 16;
const GUESSES_MAX: usize = 8;
/// A guess gains a point from each lesson that bears it out, and loses one from any other.
const POINTS_MAX: u8 = 8;
const POINTS_TO_FOLLOW: u8 = 2;

#[derive(Default)]
pub(super) struct CallersRows {
    calls_until_lesson: u16,
    guesses: ArrayVec<(Guess, u8), GUESSES_MAX>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Guess {
    /// Its key is the caller.
    own: TableId,
    /// A column of that, and the table whose key it is.
    further: Option<(usize, TableId)>,
}

impl CallersRows {
    #[inline]
    pub(super) fn learn(&mut self, stream: StreamId, transaction: &Transaction<'_>) {
        if self.calls_until_lesson == 0 {
            self.calls_until_lesson = CALLS_PER_LESSON;
            let caller = transaction.world().stream(stream).map(|it| it.owner());
            caller.inspect(|&caller| self.score(&guesses_borne_out(caller, transaction)));
        }
        self.calls_until_lesson -= 1;
    }

    fn score(&mut self, right: &[Guess]) {
        for guess in right {
            if self.guesses.iter().all(|(known, _)| known != guess) {
                _ = self.guesses.try_push((*guess, 0));
            }
        }
        self.guesses.retain(|(guess, points)| {
            *points = match right.contains(guess) {
                true => POINTS_MAX.min(*points + 1),
                false => *points - 1,
            };
            *points > 0
        });
    }

    fn followed(&self) -> impl Iterator<Item = Guess> {
        let followed = self.guesses.iter().filter(|it| it.1 >= POINTS_TO_FOLLOW);
        followed.map(|it| it.0)
    }

    #[inline(never)]
    pub(super) fn fetch(&self, world: &World, streams: &[StreamId]) {
        for Guess { own, .. } in self.followed().filter(|it| it.further.is_none()) {
            let Some(table) = world.table(own) else {
                continue;
            };
            let mut prefetcher = Prefetcher::new(world);
            for stream in streams.iter().filter_map(|&id| world.stream(id)) {
                prefetcher.want_key(table, &stream.owner().0);
            }
            let mut slots = ArrayVec::<_, { Prefetcher::GROUP }>::new();
            prefetcher.fetch_places();
            prefetcher.fetch_slots(|slot| slots.push(slot));
            prefetcher.fetch_long_rows();

            let (layout, mut prefetcher) = (table.layout(), Prefetcher::new(world));
            let further = self.followed().filter(|it| it.own == own);
            for (column, other) in further.filter_map(|it| it.further) {
                // A publish may have changed either table since the lesson.
                if let Some(other) = (world.table(other)).filter(|_| column < layout.column_count())
                {
                    for row in slots.iter().filter_map(|&slot| table.row_if_any(slot)) {
                        prefetcher.want_key(other, layout.column(row, column));
                    }
                }
            }
            prefetcher.fetch_places();
            prefetcher.fetch_slots(|_| {});
            prefetcher.fetch_long_rows();
        }
    }
}

#[cold]
fn guesses_borne_out(caller: Identity, transaction: &Transaction<'_>) -> Vec<Guess> {
    let (world, found) = (transaction.world(), transaction.found());
    let read = || (found.hints(true)).chain(found.unhinted_reads().iter().map(|it| it.0));
    let row_at = |at: RowPlace, key: &[u8]| {
        let table = world.table(at.table)?;
        Some((table.layout(), table.row_with_key(at.slot, key)?))
    };
    let mut guesses = Vec::new();
    for place in read() {
        let Some((layout, row)) = row_at(place, &caller.0) else {
            continue;
        };
        let own = place.table;
        guesses.push(Guess { own, further: None });
        for (column, value) in layout.split(row).take(COLUMNS_MAX).enumerate() {
            for other in read().filter(|&it| value != caller.0 && row_at(it, value).is_some()) {
                let further = Some((column, other.table));
                guesses.push(Guess { own, further });
            }
        }
    }
    guesses
}

#[test]
fn only_guesses_that_hold_for_most_calls_are_followed() {
    let guess = |table| Guess {
        own: TableId(table),
        further: None,
    };
    let mut rows = CallersRows::default();
    for lesson in 1..100 {
        rows.score(&[guess(1 + lesson % 3), guess(0)]);
    }
    assert!(rows.followed().eq([guess(0)]));
    (0..POINTS_MAX).for_each(|_| rows.score(&[guess(9)]));
    assert!(rows.followed().eq([guess(9)]));
}
