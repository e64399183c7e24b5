//! Has the world leave the module the memory that it needs, and takes back what it has only freed.

use crate::Writer;
use std::time::Duration;
use worldkeep_schema::Moment;
use worldkeep_state::Reservation;

const LOOK_PERIOD: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct InstanceWatch {
    next_look: Moment,
    given_up_at: Moment,
    /// It doubles while instances soon grow large again, since each new one builds its data anew.
    pause: Duration,
}

impl Writer {
    #[inline]
    pub(crate) fn measure_memory(&mut self) {
        self.reserve_for_module();
        self.let_edge_limits_lapse();
        self.measure_with_instance();
        if self.world().unfiled_memory_bytes() > self.memory.unfiled_bytes_max {
            self.ledger.world.catch_up_indexes();
            self.measure_with_instance();
        }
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

    /// Only from a module that is past its share, and past what the world leaves to it anyway.
    #[cold]
    pub(crate) fn take_back_freed_memory(&mut self) {
        let (Some(logic), Some(limit)) = (self.modules.logic(), self.memory.limit) else {
            return;
        };
        let (bytes, secured) = (
            logic.memory_bytes(),
            self.ledger.world.reservation().secured,
        );
        if limit.excess_of_module(bytes) <= limit.excess_of_module(secured) {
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

    /// Brings the world's reservation in line with the running module.
    #[inline]
    pub(crate) fn reserve_for_module(&mut self) {
        let Some(wanted) = self.modules.logic().map(|it| it.reserved_bytes()) else {
            return;
        };
        let known = self.world().reservation();
        let fits = wanted <= known.secured || self.world().reservable_bytes() >= Some(wanted);
        let secured = if fits { wanted } else { known.secured };
        let reservation = Reservation { wanted, secured };
        if reservation != known {
            let (transaction, batch) = self.ledger.begin();
            transaction.set_reservation(reservation, batch);
        }
    }
}
