//! The memory that the world leaves to its module.
//!
//! A new instance is small until calls need its derived data again, which may be hours after a
//! failover or a publish. So the world reserves the whole cap of a module that has such data.

use crate::{Cause, MemoryLimit, Transaction, World};

/// A module may always have this much memory.
pub const USUAL_MODULE_BYTES: usize = 64 << 20;

/// The engine's counters for a [`Reservation`], each with its key, which the writer needs in every slice.
const WANTED: &[u8] = b"module cap";
const WANTED_KEY: &[u8] = b"\x01\x0amodule cap";
pub(crate) const SECURED: &[u8] = b"derived";
const SECURED_KEY: &[u8] = b"\x01\x07derived";

impl MemoryLimit {
    /// What a module of this size holds beyond its share. That counts as part of the world.
    pub fn excess_of_module(self, bytes: usize) -> usize {
        bytes.saturating_sub(self.module_share())
    }

    fn module_share(self) -> usize {
        (self.kept_back() / 4).max(USUAL_MODULE_BYTES)
    }
}

/// The bytes that are kept for a module's derived data.
///
/// A world may have no room for them after an upgrade, or when its limit is lowered. It would then
/// be full at once and admit nobody, so only large tables stop growing until the room is there.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Reservation {
    /// Large tables leave this much to the module.
    pub wanted: usize,
    /// All growth leaves this much.
    pub secured: usize,
}

impl World {
    /// Says what the running instance holds. Only the primary's writer knows, and no record does.
    #[inline]
    pub fn set_instance_bytes(&mut self, bytes: usize) {
        self.instance_bytes = bytes;
    }

    #[inline]
    pub fn reservation(&self) -> Reservation {
        Reservation {
            wanted: self.counter_with_key(WANTED_KEY) as usize,
            secured: self.counter_with_key(SECURED_KEY) as usize,
        }
    }

    /// What the module counts beyond its share: against large tables, and against all growth.
    #[inline]
    pub fn module_excess(&self, limit: MemoryLimit) -> Reservation {
        let Reservation { wanted, secured } = self.reservation();
        let secured = secured.max(self.instance_bytes);
        Reservation {
            wanted: limit.excess_of_module(wanted.max(secured)),
            secured: limit.excess_of_module(secured),
        }
    }

    /// The largest cap that can be secured now. It leaves small tables half of the last eighth.
    pub fn reservable_bytes(&self) -> Option<usize> {
        let limit = self.memory_limit()?;
        let left = (limit.full - limit.large).saturating_sub(self.memory_bytes());
        Some(left.saturating_add(limit.module_share()))
    }

    /// Whether a module that reserves this much may be published. One that needs no more than the
    /// running one always may, so that any world can be patched.
    pub fn admit_reservation(&self, bytes: usize) -> Result<(), String> {
        match (self.reservable_bytes()).map(|room| room.max(self.reservation().wanted)) {
            Some(room) if bytes > room => Err(format!(
                "a module with derived data reserves its whole memory cap, which is {} MiB, and the \
                 voters have room for {} MiB; declare a lower `memory_mib` in `module!`, or give \
                 the voters more memory",
                bytes >> 20,
                room >> 20
            )),
            _ => Ok(()),
        }
    }
}

impl Transaction<'_> {
    /// In a record that takes no offset.
    pub fn set_reservation(mut self, reservation: Reservation, out: &mut Vec<u8>) {
        for (name, bytes) in [(WANTED, reservation.wanted), (SECURED, reservation.secured)] {
            let changed = self.change_counter(true, name, |_| Some(bytes as u64));
            changed.expect("two counters fit in a transaction");
        }
        let time = self.world().time();
        self.record(&Cause::Time(time), out);
    }
}
