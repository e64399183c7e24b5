//! Lets a query be bound at a snapshot.

use crate::Snapshot;
use worldkeep_protocol::QueryError;
use worldkeep_query::{AnchorRows, AnchorSelections, Anchors, HiddenSearch, Meter};
use worldkeep_schema::ColumnMask;

impl<'a> Anchors<'a> for Snapshot<'a, '_> {
    fn read(
        &mut self,
        selections: AnchorSelections,
        _: ColumnMask,
        meter: Meter,
    ) -> Result<AnchorRows<'a>, QueryError> {
        let rows = self.followed_rows(&selections, meter);
        self.budget.check().map(|()| rows)
    }

    fn charge(&mut self, steps: usize, meter: Meter) {
        self.budget.spend_on(meter, steps);
    }

    fn prepay(&mut self, search: &HiddenSearch) -> Result<(), QueryError> {
        Snapshot::prepay(*self, search)
    }

    fn close_rule(&mut self) -> Result<(), QueryError> {
        self.budget.close_rule()
    }

    fn pay(&mut self, steps: usize) -> Result<(), QueryError> {
        self.budget.spend(steps);
        self.budget.check()
    }
}
