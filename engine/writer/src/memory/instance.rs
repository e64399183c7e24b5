//! Has the world leave the module the memory that it needs, and takes back what it has only freed.

use super::Memory;
use crate::ledger::Ledger;
use crate::modules::Modules;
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

impl Memory {
    /// Comes at the start of each slice.
    #[inline]
    pub(crate) fn tend(&mut self, ledger: &mut Ledger, modules: &mut Modules) {
        self.measure_with_instance(ledger, modules);
        if ledger.world.unfiled_memory_bytes() > self.unfiled_bytes_max {
            ledger.world.catch_up_indexes();
            self.measure_with_instance(ledger, modules);
        }
        if self.is_short() && self.instance_watch.next_look <= ledger.now {
            self.take_back_freed(ledger, modules);
        }
    }

    #[inline]
    fn measure_with_instance(&mut self, ledger: &mut Ledger, modules: &mut Modules) {
        let bytes = modules.logic().map_or(0, |it| it.memory_bytes());
        ledger.world.set_instance_bytes(bytes);
        self.measure(&ledger.world, bytes, ledger.stream_marks.size_bytes());
    }

    /// Only from a module that is past its share, and past what the world leaves to it anyway.
    #[cold]
    pub(crate) fn take_back_freed(&mut self, ledger: &mut Ledger, modules: &mut Modules) {
        let (Some(logic), Some(limit)) = (modules.logic(), self.limit) else {
            return;
        };
        let (bytes, secured) = (logic.memory_bytes(), ledger.world.reservation().secured);
        if limit.excess_of_module(bytes) <= limit.excess_of_module(secured) {
            return;
        }
        let (watch, now) = (&mut self.instance_watch, ledger.now);
        watch.next_look = now + LOOK_PERIOD;
        if logic.give_back_memory() {
            watch.pause = match now.since(watch.given_up_at) < 4 * watch.pause {
                true => PAUSE_MAX.min(2 * watch.pause),
                false => LOOK_PERIOD,
            };
            (watch.given_up_at, watch.next_look) = (now, now + watch.pause);
        }
        self.measure_with_instance(ledger, modules);
    }
}

/// Brings the world's reservation in line with the running module.
#[inline]
pub(crate) fn reserve_for_module(ledger: &mut Ledger, modules: &mut Modules) {
    let Some(wanted) = modules.logic().map(|it| it.reserved_bytes()) else {
        return;
    };
    let known = ledger.world.reservation();
    let fits = wanted <= known.secured || ledger.world.reservable_bytes() >= Some(wanted);
    let secured = if fits { wanted } else { known.secured };
    let reservation = Reservation { wanted, secured };
    if reservation != known {
        let (transaction, batch) = ledger.begin();
        transaction.set_reservation(reservation, batch);
    }
}
