//! Keeps the world's record of the edges that have less memory than the voters.

use crate::ledger::Ledger;
use std::collections::BTreeMap;
use std::time::Duration;
use worldkeep_schema::Moment;
use worldkeep_state::{World, edge_name_as_kept};

/// Silence is counted in looks, so that a writer which was held up forgets no edge.
const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// Long enough for most edges to restart.
const SILENT_LOOKS_MAX: u32 = 30;
/// Two edges may go by one name, so a higher limit counts only once the lower is no longer heard.
const LOOKS_BEFORE_RAISING: u32 = 3;
/// Only the smallest matter, and a change writes them all.
const RECORDED_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct EdgeLimits {
    /// `None` until this term has read the world's.
    heard: Option<BTreeMap<String, Heard>>,
    next_look: Moment,
}

struct Heard {
    bytes_max: u64,
    silent_looks: u32,
}

impl Heard {
    fn now(bytes_max: u64) -> Self {
        Heard {
            bytes_max,
            silent_looks: 0,
        }
    }
}

impl EdgeLimits {
    #[inline]
    pub(crate) fn next_wake(&self) -> Option<Moment> {
        (self.heard.as_ref().is_none_or(|it| !it.is_empty())).then_some(self.next_look)
    }

    fn heard_edges(&mut self, world: &World) -> &mut BTreeMap<String, Heard> {
        self.heard.get_or_insert_with(|| {
            let known = world.edge_limits().into_iter();
            known
                .map(|(name, limit)| (name, Heard::now(limit)))
                .collect()
        })
    }

    pub(crate) fn hear(&mut self, ledger: &mut Ledger, name: &str, bytes_max: u64) {
        let known = self
            .heard_edges(&ledger.world)
            .entry(edge_name_as_kept(name).into());
        let known = known.or_insert(Heard::now(u64::MAX));
        if (bytes_max <= known.bytes_max || known.silent_looks >= LOOKS_BEFORE_RAISING)
            && std::mem::replace(known, Heard::now(bytes_max)).bytes_max != bytes_max
        {
            self.record(ledger);
        }
    }

    #[inline]
    pub(crate) fn let_lapse(&mut self, ledger: &mut Ledger) {
        if self.next_wake().is_some_and(|it| it <= ledger.now) {
            self.next_look = ledger.now + LOOK_PERIOD;
            self.heard_edges(&ledger.world).retain(|_, edge| {
                edge.silent_looks += 1;
                edge.silent_looks <= SILENT_LOOKS_MAX
            });
            self.record(ledger);
        }
    }

    /// An edge that the world has outgrown gives it up, so nothing is held back for its sake.
    #[cold]
    fn record(&mut self, ledger: &mut Ledger) {
        let size = ledger.world.edge_bytes() as u64;
        let heard = self
            .heard_edges(&ledger.world)
            .iter()
            .filter(|(_, it)| it.bytes_max >= size);
        let mut limits = Vec::from_iter(heard.map(|(name, it)| (name.clone(), it.bytes_max)));
        limits.sort_by_key(|&(_, limit)| limit);
        let limits = BTreeMap::from_iter(limits.into_iter().take(RECORDED_MAX));
        if limits != ledger.world.edge_limits() {
            let (transaction, batch) = ledger.begin();
            transaction.set_edge_limits(&limits, batch);
        }
    }
}
