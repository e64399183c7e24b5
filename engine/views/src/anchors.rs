//! The limits on binding one query, and the rows that a one-off query follows.

use crate::limits::KEPT_BYTES_MAX;
use worldkeep_protocol::QueryError;
use worldkeep_query::{AnchorRows, AnchorSelections, Anchors, HiddenSearch, Meter, too_large};
use worldkeep_schema::ColumnMask;
use worldkeep_search::{WorldAt, kept_bytes, work};

const BINDING_STEPS_MAX: usize = 400_000;
/// It covers making the selection's topic, which mostly exists already.
const STEPS_PER_SELECTION: usize = work::LOOKUP + 4;
/// One row's joins are tried at once. The partners that they could pass may come to this many
/// rows, or to so many times the largest of their tables.
const PARTNERS_MAX: usize = 1 << 22;
const PARTNER_TABLES_MAX: usize = 4;

/// What a binding would come to if its rules let every key through. A limit on what it really comes
/// to would tell which guesses held.
#[derive(Default)]
pub(crate) struct WorstCase {
    steps: usize,
    followed_bytes: usize,
}

/// Reads what a binding follows, and keeps none of it.
pub(crate) struct OneOffAnchors<'a, 'b> {
    world_at: WorldAt<'a, 'b>,
    worst_case: WorstCase,
}

impl WorstCase {
    pub fn add_steps(&mut self, steps: usize) -> Result<(), QueryError> {
        self.steps += steps;
        match self.steps <= BINDING_STEPS_MAX {
            true => Ok(()),
            false => Err(too_large(
                "the query could come to too many keys and values; narrow it",
            )),
        }
    }

    /// Counts rows that were found at once as it does those that were found in steps.
    pub fn add_followed(
        &mut self,
        selections: usize,
        rows: &[&[u8]],
        meter: Meter,
    ) -> Result<(), QueryError> {
        let mut bytes: usize = rows.iter().map(|row| row.len()).sum();
        bytes += rows.len() * kept_bytes(&Default::default());
        // A rule's rows are hidden, so nothing that a query follows may be added to them.
        if meter != Meter::Rule {
            self.followed_bytes += bytes;
        }
        check_followed(bytes.max(self.followed_bytes))?;
        self.add_steps(usize::from(meter == Meter::Open) * selections * STEPS_PER_SELECTION)
    }

    pub fn add_search(&mut self, world: WorldAt, search: &HiddenSearch) -> Result<(), QueryError> {
        let crowded = search.semi_joins[search.rule_semi_joins..]
            .iter()
            .filter(|it| !it.1);
        let sizes = crowded.map(|&(far, _)| world.rough_size(far));
        let largest = sizes.clone().max().unwrap_or(0);
        if sizes.sum::<usize>() > PARTNERS_MAX.max(PARTNER_TABLES_MAX * largest) {
            return Err(too_large(format!(
                "the query joins more than {PARTNER_TABLES_MAX} times to very large tables, \
                 other than by a unique key"
            )));
        }
        let count = search.filters.len() * search.copies;
        self.add_steps(count * (STEPS_PER_SELECTION + search.semi_joins.len() * work::LOOKUP))
    }
}

pub(crate) fn check_followed(bytes: usize) -> Result<(), QueryError> {
    match bytes <= KEPT_BYTES_MAX {
        true => Ok(()),
        false => Err(too_large(format!(
            "the query follows over {KEPT_BYTES_MAX} bytes of rows"
        ))),
    }
}

impl<'a, 'b> OneOffAnchors<'a, 'b> {
    pub fn new(world_at: WorldAt<'a, 'b>) -> Self {
        let worst_case = WorstCase::default();
        OneOffAnchors {
            world_at,
            worst_case,
        }
    }
}

impl<'a> Anchors<'a> for OneOffAnchors<'a, '_> {
    fn read(
        &mut self,
        selections: AnchorSelections,
        used: ColumnMask,
        meter: Meter,
    ) -> Result<AnchorRows<'a>, QueryError> {
        let rows = self.world_at.followed_rows(&selections, used);
        self.worst_case
            .add_followed(selections.len(), &rows, meter)?;
        self.world_at.budget.check().map(|()| rows)
    }

    fn charge(&mut self, steps: usize, _: Meter) {
        self.world_at.budget.spend(steps);
    }

    fn prepay(&mut self, search: &HiddenSearch) -> Result<(), QueryError> {
        self.worst_case.add_search(self.world_at, search)
    }

    fn pay(&mut self, steps: usize) -> Result<(), QueryError> {
        self.worst_case.add_steps(steps)
    }

    fn begin_again(&mut self) {
        self.worst_case = WorstCase::default();
    }
}
