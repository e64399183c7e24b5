//! Tells whether a viewer may have lost a permission since the offset at which it reads.
//!
//! A search in the past goes through today's indexes and the later commits. Under a key that the
//! viewer has lost, those have rows which it may never see, so its conditions may not steer there.
//! The loss can come at any time while a read goes on, so every search asks.

use crate::{Budget, WorldAt};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use worldkeep_protocol::QueryError;
use worldkeep_query::{AnchorRows, AnchorSelections, Anchors, Filter, HiddenSearch, Meter, Table};
use worldkeep_schema::{ColumnMask, Identity, Offset, TableId};
use worldkeep_state::HintLog;

/// Permissions that take longer to read count as lost.
const READING_WORK_MAX: usize = 20_000;

/// What is known of one viewer's permissions. It holds only until the schema changes.
pub struct Lapses {
    viewer: Identity,
    by_table: RefCell<BTreeMap<TableId, Permissions>>,
}

/// To see the rows of one table.
#[derive(Default)]
struct Permissions {
    /// The rows that decide them, with the columns that matter, at these offsets.
    deciding: Vec<(Filter, ColumnMask)>,
    offsets: Range<Offset>,
    /// The changes to those rows are known up to here.
    known_until: Offset,
    /// The latest commit that may have ended one.
    last_loss: Offset,
}

struct DecidingRows<'a, 'b> {
    world_at: WorldAt<'a, 'b>,
    found: Vec<(Filter, ColumnMask)>,
}

impl Lapses {
    pub fn new(viewer: Identity) -> Lapses {
        let by_table = RefCell::default();
        Lapses { viewer, by_table }
    }
}

impl<'a> WorldAt<'a, '_> {
    /// Any search that a player can steer, and that is not at the latest offset, needs this.
    #[must_use]
    pub fn minding(self, lapses: &'a Lapses) -> Self {
        let lapses = Some(lapses);
        WorldAt { lapses, ..self }
    }

    /// Whether the indexes or the later commits may have rows under the filter's keys that its viewer
    /// has never seen: written after it lost those keys, or hidden by a hint before it gained them.
    #[inline]
    pub fn has_lapsed(self, filter: &Filter) -> bool {
        let is_hiding = |hint| {
            self.world
                .hint_log(filter.table, hint)
                .is_some_and(HintLog::is_hiding)
        };
        filter.gate().may_lapse
            && (filter.gate().hints().iter().any(is_hiding) || self.has_lost(filter))
    }

    /// Whether a search must pass the rows that fail the filter's flag too. Its time would otherwise show how
    /// many have passed it since the viewer lost the whole branch. Under keys, it would count those that never have.
    #[inline]
    pub fn must_ignore_flag(self, filter: &Filter) -> bool {
        filter.guard.as_deref().is_some_and(|it| {
            it.gate.may_lapse
                && it.gate.flag.is_some()
                && it.gate.keys.is_empty()
                && !it.has_remainder()
                && self.has_lost(filter)
        })
    }

    fn has_lost(self, filter: &Filter) -> bool {
        (self.lapses).is_some_and(|lapses| {
            self.offset < self.world.offset() && {
                let mut by_table = lapses.by_table.borrow_mut();
                let permissions = by_table.entry(filter.table).or_default();
                permissions.have_lapsed(self, self.catalog.table(filter.table), lapses.viewer)
            }
        })
    }
}

impl Permissions {
    fn have_lapsed(&mut self, world_at: WorldAt, table: &Table, viewer: Identity) -> bool {
        while self.last_loss <= world_at.offset && !world_at.budget.is_exhausted() {
            // The history may have forgotten the commits before this offset.
            if !self.offsets.contains(&world_at.offset) || self.known_until < world_at.offset {
                self.read(world_at, table, viewer);
            } else if self.known_until < world_at.world.offset() {
                self.follow_next_block(world_at, table);
            } else {
                return false;
            }
        }
        true
    }

    fn read(&mut self, world_at: WorldAt, table: &Table, viewer: Identity) {
        let apart = Budget::new(READING_WORK_MAX);
        let mut rows = DecidingRows {
            world_at: world_at.spending(&apart),
            found: Vec::new(),
        };
        match table.read_permissions(world_at.catalog, viewer, &mut rows) {
            Ok(joined) => {
                self.deciding = rows.found;
                self.deciding.extend(joined);
                self.offsets = world_at.offset..Offset(u64::MAX);
                self.known_until = world_at.offset;
            }
            Err(_) => self.last_loss = world_at.world.offset(),
        }
        world_at.budget.spend(apart.spent());
    }

    fn follow_next_block(&mut self, world_at: WorldAt, table: &Table) {
        let block = (
            self.known_until,
            world_at.history.end_of_block(self.known_until),
        );
        for (filter, used) in &self.deciding {
            let other = world_at.catalog.table(filter.table);
            let values = |row: Option<&[u8]>| {
                Some(other.key_of(row.filter(|it| filter.matches(other, it))?, *used))
            };
            world_at.changes((filter, &[]), block, |(offset, _), images| {
                let [old, new] = images.map(values);
                if old != new {
                    self.offsets.end = self.offsets.end.min(offset);
                    if old.is_some() || table.is_denied_by(filter.table) {
                        self.last_loss = self.last_loss.max(offset);
                    }
                }
            });
        }
        if !world_at.budget.is_exhausted() {
            self.known_until = block.1;
        }
    }
}

impl<'a> Anchors<'a> for DecidingRows<'a, '_> {
    fn read(
        &mut self,
        selections: AnchorSelections,
        used: ColumnMask,
        _: Meter,
    ) -> Result<AnchorRows<'a>, QueryError> {
        let mut rows = self.world_at.rows_of(&selections);
        self.world_at.narrow_at_once(&selections, used, &mut rows);
        for selection in selections {
            let joined = selection
                .semi_joins
                .iter()
                .map(|it| it.columns().0)
                .collect();
            self.found.push((selection.filter, used | joined));
            for semi_join in selection.semi_joins {
                let used = semi_join.columns().1;
                self.found.push((semi_join.filter, used));
            }
        }
        self.world_at.budget.check().map(|()| rows)
    }

    fn charge(&mut self, steps: usize, _: Meter) {
        self.world_at.budget.spend(steps);
    }

    fn prepay(&mut self, _: &HiddenSearch) -> Result<(), QueryError> {
        Ok(())
    }

    fn pay(&mut self, _: usize) -> Result<(), QueryError> {
        Ok(())
    }
}
