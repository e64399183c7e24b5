//! Which responses the world was allowed not to keep, since memory was short when they came.
//!
//! It goes by the history alone. A writer measures its memory shortly before it records a response,
//! so any state counts from the time when the attempt was due up to that record.

use std::collections::{BTreeMap, BTreeSet};

use worldkeep_state::World;

#[derive(Default)]
pub(crate) struct UnkeptResponses {
    /// By request, for those that have a next attempt.
    awaited: BTreeMap<u64, AwaitedResult>,
    /// The keys of the requests whose last recorded result is such a response.
    keys: BTreeSet<String>,
}

#[derive(Default)]
struct AwaitedResult {
    earlier_attempts: u32,
    was_memory_short: bool,
}

impl UnkeptResponses {
    pub fn contains(&self, key: &str) -> bool {
        self.keys.contains(key)
    }

    /// Must see the world after each record of the history.
    pub fn observe(&mut self, world: &World) {
        if let Some(shop) = world.outgoing_host_after("") {
            for (request, _) in world.next_attempts(&shop) {
                self.awaited.entry(request).or_default();
            }
        }
        self.awaited.retain(|&request, awaited| {
            let Some(outgoing) = world.outgoing(request) else {
                return false;
            };
            let summary = outgoing.summary;
            let has_result = summary.attempts > awaited.earlier_attempts;
            if has_result {
                // The response of the last attempt must be kept however full the world is.
                let is_excused = awaited.was_memory_short
                    && outgoing.next_attempt.is_some()
                    && outgoing.response.is_none()
                    && summary.error.is_some_and(|it| it.contains("503"));
                match is_excused {
                    true => self.keys.insert(summary.key),
                    false => self.keys.remove(&summary.key),
                };
                awaited.earlier_attempts = summary.attempts;
            }
            let Some(due) = outgoing.next_attempt else {
                return false;
            };
            awaited.was_memory_short &= !has_result && due <= world.time();
            awaited.was_memory_short |=
                (world.memory_limit()).is_some_and(|it| world.memory_bytes() >= it.nearly_full);
            true
        });
    }
}
