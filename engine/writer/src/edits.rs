//! Applies an administrator's edits. A statement finds its rows here, with no call between that and
//! its writes. Anywhere else it would read rows that calls go on changing.

use crate::calls::{RequestTicket, Sender, check_size, commit_request};
use crate::executor::Executor;
use std::borrow::Borrow;
use worldkeep_logic::migration::TableConversions;
use worldkeep_protocol::{Edit, EditEffect, EditError, Query, RowEdit, TableShape};
use worldkeep_schema::{Codec, Outcome, Refusal, RowLayout, TableId, TableKind};
use worldkeep_state::{Footprint, Transaction, TransactionError};

type Problem = Box<dyn std::error::Error>;

impl Executor {
    pub(crate) fn edit(&mut self, ticket: RequestTicket, sender: Sender, edit: &Edit) {
        let mut made = self.try_edit(ticket, sender, edit, edit.by.to_bytes());
        if let Err(Outcome::Refused(Refusal::DryRun(effect))) = &mut made
            && edit.rows.is_empty()
            && let Some(logic) = self.modules.logic()
            && let Some(table) = self.ledger.world.schema().table(edit.shape.table)
        {
            // An import asks this way before it sends rows. Only the running module tells it all.
            let conversions = TableConversions::of(&self.ledger.world, logic.description(), table);
            *effect += &format!(" {conversions}");
        } else if let Err(Outcome::Refused(refusal)) = &mut made
            && !edit.rows.is_empty()
            && let Some(table) = self.world().table(edit.shape.table)
            && let Some(edges) = self.world().edges_that_limit_table(table)
        {
            let words = format!("these edges leave it less room than the voters do: {edges}");
            match refusal {
                // An import adds up its batches, and shows these words if they would not fit.
                Refusal::DryRun(effect) => *effect += &format!(" {words}"),
                Refusal::MemoryFull(what) => *what += &format!(" ({words})"),
                _ => {}
            }
        }
        self.end_edit(ticket, made);
    }

    pub(crate) fn edit_by_statement(
        &mut self,
        ticket: RequestTicket,
        sender: Sender,
        statement: &Query,
        (by, dry_run): (String, bool),
    ) {
        let made = self.find_rows(sender, statement).and_then(|found| {
            let value = (by.clone(), found.rows.len() as u64).to_bytes();
            let dry_run = dry_run || found.rows.is_empty();
            self.try_edit(
                ticket,
                sender,
                &Edit {
                    by,
                    dry_run,
                    ..found
                },
                value,
            )
        });
        self.end_edit(ticket, made);
    }

    fn find_rows(&mut self, sender: Sender, statement: &Query) -> Result<Edit, Outcome> {
        if !sender.principal.admin {
            return Err(Outcome::Refused(Refusal::Forbidden));
        }
        self.ledger.world.catch_up_indexes();
        (self.config.edit_of)(self.world(), sender.principal, statement)
            .map_err(|error| Outcome::Rejected(EditError::Statement(error).to_bytes()))
    }

    pub(crate) fn end_edit(&mut self, ticket: RequestTicket, made: Result<(), Outcome>) {
        let outcome = match made {
            Ok(()) => return self.stats.committed += 1,
            Err(Outcome::Refused(refusal)) => return self.refuse(ticket, None, refusal),
            Err(outcome) => outcome,
        };
        self.stats.rejected += 1;
        self.end_without_offset(ticket, None, &outcome);
    }

    /// `value` must hold no row: a stream keeps its outcomes through a purge.
    fn try_edit(
        &mut self,
        ticket: RequestTicket,
        sender: Sender,
        edit: &Edit,
        value: Vec<u8>,
    ) -> Result<(), Outcome> {
        self.admit_edit(sender, &edit.by, edit.rows.len())
            .map_err(Outcome::Refused)?;
        self.ledger.world.catch_up_indexes();
        let table = self.world().table(edit.shape.table);
        let room = table
            .map(|it| self.world().room_for_table(it))
            .unwrap_or_default();
        let size = edit.dry_run.then(|| self.world().footprint());
        let (mut transaction, batch) = self.ledger.begin();
        transaction.watch_growth();
        self.memory.limit(&mut transaction);
        let applied = apply(&mut transaction, edit, edit.rows.iter());
        (self.memory.admit_failure(&transaction)).map_err(Outcome::Refused)?;
        let highest_new_id = applied.map_err(|error| Outcome::Rejected(error.to_bytes()))?;
        self.memory.admit(&transaction).map_err(Outcome::Refused)?;
        if let Some(size) = size {
            let added_bytes = transaction.growth().map(|each| each.bytes as i64).sum();
            let effect = EditEffect {
                highest_new_id,
                added_bytes,
                room_bytes: room_on_a_voter(room, transaction.world().footprint() - size),
            };
            return Err(Outcome::Refused(Refusal::DryRun(effect.to_string())));
        }
        commit_request(transaction, (ticket, None), &value, batch);
        Ok(())
    }

    pub(crate) fn admit_edit(&self, sender: Sender, by: &str, rows: usize) -> Result<(), Refusal> {
        check_size(by.len(), Edit::NAME_BYTES_MAX)?;
        match rows {
            _ if !sender.principal.admin => Err(Refusal::Forbidden),
            _ if self.disk_full => Err(Refusal::DiskFull),
            count if count > Edit::ROWS_MAX => Err(Refusal::BadArguments(format!(
                "one edit may change {} rows at most",
                Edit::ROWS_MAX
            ))),
            _ => Ok(()),
        }
    }
}

/// Makes `rows` as if they were the edit's own. Returns the highest id of a new row, or 0.
pub(crate) fn apply(
    transaction: &mut Transaction<'_>,
    edit: &Edit,
    rows: impl Iterator<Item = impl Borrow<RowEdit>>,
) -> Result<u64, EditError> {
    let id = edit.shape.table;
    let table = transaction
        .world()
        .schema()
        .table(id)
        .filter(|table| table.kind == TableKind::Rows);
    if table.map(TableShape::whole).as_ref() != Some(&edit.shape) {
        return Err(EditError::OtherShape);
    }
    let layout = edit.shape.layout();
    let (mut highest_new_id, mut put_off, mut scratch) = (0, Vec::new(), Vec::new());
    for (position, change) in rows.enumerate() {
        let change = change.borrow();
        let mut make = || -> Result<(), Problem> {
            let Some((row, is_new)) = prepare(transaction, (id, &layout), &edit.compared, change)?
            else {
                return Ok(());
            };
            let key = layout.key(&row, &mut scratch);
            if is_new {
                highest_new_id = highest_new_id.max(edit.counted_id(key).unwrap_or(0));
            }
            match transaction.upsert(id, &row) {
                // A later row of this edit may give up the value, as when two are swapped.
                Err(TransactionError::NotUnique { .. }) => {
                    transaction.delete(id, key)?;
                    put_off.push((position, row));
                    Ok(())
                }
                written => Ok(written?),
            }
        };
        make().map_err(|problem| error_at(position, problem))?;
    }
    for (position, row) in put_off {
        (transaction.insert(id, &row)).map_err(|error| error_at(position, error.into()))?;
    }
    let used = highest_new_id.max(edit.highest_id);
    if used > 0 {
        let raised = transaction.raise_counter(&id.0.to_le_bytes(), used);
        raised.map_err(|error| error_at(0, error.into()))?;
    }
    Ok(highest_new_id)
}

pub(crate) fn error_at(position: usize, problem: Problem) -> EditError {
    match problem.downcast() {
        Ok(own) => *own,
        Err(other)
            if matches!(
                other.downcast_ref(),
                Some(TransactionError::TooLarge { .. } | TransactionError::TooManyWholeRows { .. })
            ) =>
        {
            EditError::TooLarge
        }
        Err(other) => EditError::Row {
            position: position as u32,
            problem: other.to_string(),
        },
    }
}

/// Checks a change against the row that is there, and makes it if it is a deletion. Returns the row
/// to write, if any, and whether its key is new.
fn prepare(
    transaction: &mut Transaction<'_>,
    (id, layout): (TableId, &RowLayout),
    compared: &[u16],
    change: &RowEdit,
) -> Result<Option<(Vec<u8>, bool)>, Problem> {
    let (RowEdit::Insert(row)
    | RowEdit::Ensure(row)
    | RowEdit::Upsert(row)
    | RowEdit::Delete(row)
    | RowEdit::Update { old: row, .. }) = change;
    layout.check(row)?;
    let mut scratch = Vec::new();
    let key = layout.key(row, &mut scratch);
    let (current, new) = match (change, transaction.get(id, key)?) {
        (RowEdit::Update { .. } | RowEdit::Delete(_), None) => {
            return Err(EditError::Outdated.into());
        }
        (RowEdit::Update { new, .. }, Some(current)) => (current, Some(new)),
        (RowEdit::Delete(_), Some(current)) => (current, None),
        (RowEdit::Ensure(_), Some(current)) if reads_the_same(layout, current, row) => {
            return Ok(None);
        }
        (RowEdit::Insert(_) | RowEdit::Ensure(_), Some(_)) => {
            let table = transaction.table(id)?.def().name.clone();
            return Err(TransactionError::DuplicateKey { table }.into());
        }
        (_, current) => return Ok(Some((row.clone(), current.is_none()))),
    };
    let is_compared = |column: usize| compared.contains(&(column as u16));
    let changed = layout.changed(row, current);
    if (0..layout.column_count()).any(|column| changed.contains(column) && is_compared(column)) {
        return Err(EditError::Outdated.into());
    }
    let Some(new) = new else {
        transaction.delete(id, key)?;
        return Ok(None);
    };
    layout.check(new)?;
    if !layout.has_key(new, key) {
        return Err("an update cannot change a key".into());
    }
    let columns = layout.split(new).zip(layout.split(current)).enumerate();
    let merged =
        columns.flat_map(|(column, (new, kept))| if is_compared(column) { new } else { kept });
    Ok(Some((merged.copied().collect(), false)))
}

/// An export tells values apart by their JSON, which has one NaN for all.
fn reads_the_same(layout: &RowLayout, left: &[u8], right: &[u8]) -> bool {
    let mut columns = layout.split(left).zip(layout.split(right)).enumerate();
    columns.all(|(column, (left, right))| {
        let text = |value| layout.column_type(column).json_of(value).to_string();
        left == right || text(left) == text(right)
    })
}

/// An import adds up what its rows take of a voter. So an edge's room is stated as what a voter would
/// need for the rows like those `added` that fit there.
fn room_on_a_voter(room: Footprint, added: Footprint) -> i64 {
    let added = if added.edge > 0 {
        added
    } else {
        Footprint::per_copy(1)
    };
    let of_edge = room.edge as u128 * added.voter as u128 / added.edge as u128;
    of_edge.min(room.voter as u128) as i64
}
