//! Moves a pass that has stopped off a row that is deleted. Its place is a copy of that row's values,
//! which every later checkpoint and backup would otherwise hold.

use crate::ledger::Ledger;
use std::collections::BTreeSet;
use worldkeep_schema::Offset;
use worldkeep_state::{Run, World};

/// With no more stopped passes than this, a place moves in the same slice as its row is deleted.
const CHECKS_PER_SLICE: usize = 16;

#[derive(Default)]
pub(crate) struct StoppedPasses {
    /// Those that have failed or wait for another try, among some that have gone on since.
    ids: BTreeSet<u64>,
    last_checked: u64,
    /// How many are to be checked before all have been at `offset`.
    unchecked: usize,
    /// `None` until those of earlier terms have been listed.
    offset: Option<Offset>,
}

impl StoppedPasses {
    pub(super) fn add(&mut self, id: u64, run: &Run) {
        if run.place.is_some() && self.ids.insert(id) {
            self.unchecked = self.ids.len();
        }
    }

    pub(super) fn has_work(&self) -> bool {
        self.unchecked > 0
    }

    fn follow(&mut self, world: &World) {
        match self.offset.replace(world.offset()) {
            None => {
                (world.runs().chain(world.failures())).for_each(|run| self.add(run.timer.id, &run))
            }
            Some(offset) if offset != world.offset() => self.unchecked = self.ids.len(),
            Some(_) => {}
        }
    }

    fn next(&mut self) -> Option<u64> {
        self.unchecked = self.unchecked.min(self.ids.len()).checked_sub(1)?;
        let later = self.ids.range(self.last_checked + 1..).next();
        self.last_checked = *later.or(self.ids.first())?;
        Some(self.last_checked)
    }

    #[inline]
    pub(crate) fn tend(&mut self, ledger: &mut Ledger) {
        self.follow(&ledger.world);
        for _ in 0..CHECKS_PER_SLICE {
            let Some(id) = self.next() else {
                return;
            };
            let failure = ledger.world.failure(id);
            let has_failed = failure.is_some();
            let run = failure.or_else(|| ledger.world.run(id));
            let Some(mut run) = run.filter(|run| run.place.is_some()) else {
                self.ids.remove(&id);
                continue;
            };
            if leave_erased_row(&ledger.world, &mut run) {
                ledger.record_timers(run.timer.call, |change| match has_failed {
                    true => change.put_failure(&run),
                    false => change.put_run(&run),
                });
            }
        }
    }
}

/// Returns whether its place has moved.
pub(crate) fn leave_erased_row(world: &World, run: &mut Run) -> bool {
    let moved = (run.place.as_ref()).and_then(|it| world.place_past_erased_row(it));
    let moved = moved.filter(|it| Some(it) != run.place.as_ref());
    moved.map(|place| run.place = Some(place)).is_some()
}
