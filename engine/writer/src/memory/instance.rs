//! Has the world leave the module the memory that it needs, and takes back what it has only freed.

use crate::Writer;
use std::time::Duration;
use worldkeep_schema::Moment;

const LOOK_PERIOD: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(600);

/// When an instance may next be given up.
#[derive(Default)]
struct Pace {
    next_look: Moment,
    given_up_at: Moment,
    /// It doubles while that is soon needed again, since each new instance builds its data anew.
    pause: Duration,
}

impl Pace {
    fn is_pausing(&self, now: Moment) -> bool {
        now < self.given_up_at + self.pause
    }

    fn note_look(&mut self, now: Moment, has_given_up: bool) {
        self.next_look = now + LOOK_PERIOD;
        if has_given_up {
            self.pause = match now.since(self.given_up_at) < 4 * self.pause {
                true => PAUSE_MAX.min(2 * self.pause),
                false => LOOK_PERIOD,
            };
            (self.given_up_at, self.next_look) = (now, now + self.pause);
        }
    }
}

#[derive(Default)]
pub(super) struct InstanceWatch {
    taking_back: Pace,
    measuring: Pace,
    /// The world's size when builds were last measured.
    measured_at_bytes: usize,
    /// And when that was last considered.
    looked_at_bytes: usize,
    /// The term and the module for which the world's sizes of builds were last brought up to date.
    noted_for: Option<(u64, [u8; 16])>,
}

impl Writer {
    #[inline]
    pub(crate) fn measure_memory(&mut self) {
        self.measure_with_instance();
        let (watch, now) = (&self.memory.instance_watch, self.ledger.now);
        // A world can fill between two looks.
        let has_grown =
            self.memory.world_bytes > watch.looked_at_bytes + self.memory.large_bytes / 2;
        if watch.measuring.next_look <= now || (has_grown && !watch.measuring.is_pausing(now)) {
            self.measure_builds();
        }
        let memory = &self.memory;
        if memory.is_short() && memory.instance_watch.taking_back.next_look <= self.ledger.now {
            self.take_back_freed_memory();
        }
    }

    #[inline]
    fn measure_with_instance(&mut self) {
        let bytes = self.modules.logic().map_or(0, |it| it.memory_bytes());
        self.ledger.world.set_instance_bytes(bytes);
        self.memory.measure(&self.ledger.world, bytes);
    }

    /// All calls wait for this. So it is done only if an estimate that is too high may be stopping the
    /// world, or one that is too low is letting it grow into the module's room.
    #[cold]
    fn measure_builds(&mut self) {
        let (is_short, now) = (self.memory.is_short(), self.ledger.now);
        let watch = &mut self.memory.instance_watch;
        let size = self.memory.world_bytes;
        watch.measuring.note_look(now, false);
        watch.looked_at_bytes = size;
        let (Some(logic), Some(limit)) = (self.modules.logic(), self.memory.limit) else {
            return;
        };
        let excess_max = limit.excess_of_module(logic.memory_bytes_max());
        let nears_room = size + excess_max >= limit.full
            && size.abs_diff(watch.measured_at_bytes) >= limit.large / 2;
        if excess_max > 0
            && (is_short || nears_room)
            && logic.measure_builds(&mut self.ledger.begin().0)
        {
            watch.measuring.note_look(now, true);
            watch.measured_at_bytes = size;
            self.note_builds();
            self.measure_with_instance();
            // Or the next caller would be charged for them.
            self.end_turn();
        }
    }

    /// Only from a module that is past its share.
    #[cold]
    pub(crate) fn take_back_freed_memory(&mut self) {
        let (Some(logic), Some(limit)) = (self.modules.logic(), self.memory.limit) else {
            return;
        };
        if limit.excess_of_module(logic.memory_bytes()) == 0 {
            return;
        }
        let fills_the_world = self.ledger.world.is_filled_by_instance(limit);
        if fills_the_world {
            logic.reset();
        }
        (self.memory.instance_watch.taking_back)
            .note_look(self.ledger.now, fills_the_world || logic.give_back_memory());
        self.measure_with_instance();
    }

    /// Records what derived data took in this slice, and forgets the kinds that a publish dropped.
    #[inline]
    pub(crate) fn note_builds(&mut self) {
        let current = self.term.zip(self.modules.ready());
        let Some(logic) = self.modules.logic() else {
            return;
        };
        let builds = logic.take_builds();
        let noted_for = std::mem::replace(&mut self.memory.instance_watch.noted_for, current);
        if builds.is_empty() && noted_for == current {
            return;
        }
        let known = self.ledger.world.build_sizes();
        let mut sizes = known.clone();
        (builds.iter()).for_each(|(kind, size)| sizes.set(kind, size));
        sizes.keep_only(logic.derived_kinds());
        if sizes != known {
            let (transaction, batch) = self.ledger.begin();
            transaction.set_build_sizes(&sizes, batch);
        }
    }
}
