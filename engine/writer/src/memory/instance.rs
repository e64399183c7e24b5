//! Has the world leave the module the memory that it needs, and takes back what it has only freed.

use crate::Writer;
use std::time::Duration;
use worldkeep_schema::Moment;

const LOOK_PERIOD: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct InstanceWatch {
    next_look: Moment,
    given_up_at: Moment,
    /// It doubles while instances soon grow large again, since each new one builds its data anew.
    pause: Duration,
    /// The term and the module for which the world's sizes of builds were last brought up to date.
    noted_for: Option<(u64, [u8; 16])>,
}

impl Writer {
    #[inline]
    pub(crate) fn measure_memory(&mut self) {
        self.measure_with_instance();
        let memory = &self.memory;
        if memory.is_short() && memory.instance_watch.next_look <= self.ledger.now {
            self.take_back_freed_memory();
        }
    }

    #[inline]
    fn measure_with_instance(&mut self) {
        let bytes = self.modules.logic().map_or(0, |it| it.memory_bytes());
        self.ledger.world.set_instance_bytes(bytes);
        self.memory.measure(&self.ledger.world, bytes);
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
        let (watch, now) = (&mut self.memory.instance_watch, self.ledger.now);
        watch.next_look = now + LOOK_PERIOD;
        if logic.give_back_memory() {
            watch.pause = match now.since(watch.given_up_at) < 4 * watch.pause {
                true => PAUSE_MAX.min(2 * watch.pause),
                false => LOOK_PERIOD,
            };
            (watch.given_up_at, watch.next_look) = (now, now + watch.pause);
        }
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
        (builds.iter()).for_each(|(kind, size)| sizes.set(kind, *size));
        sizes.keep_only(logic.derived_kinds());
        if sizes != known {
            let (transaction, batch) = self.ledger.begin();
            transaction.set_build_sizes(&sizes, batch);
        }
    }
}
