//! Applies an administrator's edits. Finding their rows is a read, which a node has done, so the
//! writer only looks each up by its key and checks that it is still as it was read.

use crate::Writer;
use crate::calls::{Sender, Ticket, check_size, request_cause};
use worldkeep_protocol::{Edit, EditError, RowEdit, TableShape};
use worldkeep_schema::{Codec, Outcome, Refusal, RowLayout, TableId, TableKind};
use worldkeep_state::Transaction;

impl Writer {
    pub(crate) fn edit(&mut self, ticket: Ticket, sender: Sender, edit: &Edit) {
        let outcome = match self.try_edit(ticket, sender, edit) {
            Ok(()) => return self.stats.committed += 1,
            Err(Outcome::Refused(refusal)) => return self.refuse(ticket, None, refusal),
            Err(outcome) => outcome,
        };
        self.stats.rejected += 1;
        self.end_without_offset(ticket, None, &outcome);
    }

    fn try_edit(&mut self, ticket: Ticket, sender: Sender, edit: &Edit) -> Result<(), Outcome> {
        self.admit_edit(sender, edit).map_err(Outcome::Refused)?;
        let (mut transaction, batch) = self.ledger.begin();
        self.memory.watch(&mut transaction);
        apply(&mut transaction, edit).map_err(|error| Outcome::Rejected(error.to_bytes()))?;
        self.memory.admit(&transaction).map_err(Outcome::Refused)?;
        if edit.dry_run {
            return Err(Outcome::Refused(Refusal::DryRun(String::new())));
        }
        let outcome = Outcome::Committed {
            offset: transaction.offset(),
            value: edit.by.to_bytes(),
        };
        let cause = request_cause(ticket, None, &outcome, &mut self.encoded_outcome);
        transaction.commit(&cause, batch);
        Ok(())
    }

    fn admit_edit(&self, sender: Sender, edit: &Edit) -> Result<(), Refusal> {
        check_size(edit.by.len(), Edit::NAME_BYTES_MAX)?;
        match edit.rows.len() {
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

fn apply(transaction: &mut Transaction<'_>, edit: &Edit) -> Result<(), EditError> {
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
    let at = |position: usize| {
        move |error: Box<dyn std::error::Error>| match error.downcast() {
            Ok(own) => *own,
            Err(other) => EditError::Row {
                position: position as u32,
                problem: other.to_string(),
            },
        }
    };
    if edit.highest_id > 0 {
        let raised = transaction.raise_counter(&id.0.to_le_bytes(), edit.highest_id);
        raised.map_err(|error| at(0)(error.into()))?;
    }
    for (position, row) in edit.rows.iter().enumerate() {
        apply_row(transaction, (id, &layout), &edit.compared, row).map_err(at(position))?;
    }
    Ok(())
}

fn apply_row(
    transaction: &mut Transaction<'_>,
    (id, layout): (TableId, &RowLayout),
    compared: &[u16],
    edit: &RowEdit,
) -> Result<(), Box<dyn std::error::Error>> {
    let (row, new) = match edit {
        RowEdit::Insert(row) => return Ok(transaction.insert(id, row)?),
        RowEdit::Upsert(row) => return Ok(transaction.upsert(id, row)?),
        RowEdit::Ensure(row) | RowEdit::Delete(row) => (row, None),
        RowEdit::Update { old, new } => (old, Some(new)),
    };
    layout.check(row)?;
    let mut scratch = Vec::new();
    let key = layout.key(row, &mut scratch);
    let current = transaction.get(id, key)?;
    if let RowEdit::Ensure(_) = edit {
        if current != Some(row) {
            transaction.insert(id, row)?;
        }
        return Ok(());
    }
    let current = current.ok_or(EditError::Outdated)?;
    let is_compared = |column: usize| compared.contains(&(column as u16));
    let changed = layout.changed(row, current);
    if (0..layout.column_count()).any(|column| changed.contains(column) && is_compared(column)) {
        return Err(EditError::Outdated.into());
    }
    let Some(new) = new else {
        transaction.delete(id, key)?;
        return Ok(());
    };
    layout.check(new)?;
    if !layout.has_key(new, key) {
        return Err("an update cannot change a key".into());
    }
    let columns = layout.split(new).zip(layout.split(current)).enumerate();
    let merged =
        columns.flat_map(|(column, (new, kept))| if is_compared(column) { new } else { kept });
    let merged = Vec::from_iter(merged.copied());
    Ok(transaction.update(id, &merged)?)
}
