//! Gives whole tables new contents. The difference is found here, with no call between that and the
//! writes, and is then made as one edit for each table.

use crate::Writer;
use crate::calls::{RequestTicket, Sender, request_cause};
use crate::edits::apply;
use std::collections::HashSet;
use worldkeep_protocol::{Edit, EditError, Replacement, RowEdit, TableRows, TableShape};
use worldkeep_schema::limits::whole_rows_bytes_max;
use worldkeep_schema::{Codec, Outcome, Reader, Refusal, TableKind};
use worldkeep_state::{Table, World};

impl Writer {
    pub(crate) fn replace_tables(
        &mut self,
        ticket: RequestTicket,
        sender: Sender,
        replacement: &Replacement,
    ) {
        let made = self.try_replacement(ticket, sender, replacement);
        self.end_edit(ticket, made);
    }

    fn try_replacement(
        &mut self,
        ticket: RequestTicket,
        sender: Sender,
        Replacement {
            tables,
            by,
            dry_run,
        }: &Replacement,
    ) -> Result<(), Outcome> {
        self.admit_edit(sender, by, 0).map_err(Outcome::Refused)?;
        self.ledger.world.catch_up_indexes();
        let reject = |problem| Outcome::Rejected(EditError::Replacement(problem).to_bytes());
        let (edits, report) = differences(self.world(), tables).map_err(reject)?;
        let (mut transaction, batch) = self.ledger.begin();
        transaction.allow_bytes(Replacement::BYTES_MAX);
        transaction.watch_growth();
        for (edit, TableRows { table, .. }) in edits.iter().zip(tables) {
            apply(&mut transaction, edit).map_err(|error| match error {
                EditError::TooLarge => reject(too_large()),
                error => reject(format!("`{table}`: {error}")),
            })?;
        }
        self.memory.admit(&transaction).map_err(Outcome::Refused)?;
        if *dry_run {
            return Err(Outcome::Refused(Refusal::DryRun(report)));
        }
        let (offset, value) = (transaction.offset(), (by.clone(), report).to_bytes());
        let outcome = Outcome::Committed { offset, value };
        transaction.commit(
            &request_cause(ticket, None, &outcome, &mut self.encoded_outcome),
            batch,
        );
        Ok(())
    }
}

/// Also returns a line for each table.
fn differences(world: &World, tables: &[TableRows]) -> Result<(Vec<Edit>, String), String> {
    let (mut edits, mut report) = (Vec::<Edit>::new(), String::new());
    let (mut old_rows, mut old_bytes, mut new_rows) = (0, 0, 0);
    for TableRows {
        table: name,
        columns,
        rows,
    } in tables
    {
        let table = (world.schema().table_named(name))
            .filter(|table| table.kind == TableKind::Rows)
            .and_then(|table| world.table(table.id))
            .ok_or_else(|| format!("there is no table `{name:.64}`"))?;
        if table.def().columns != *columns {
            return Err(format!("`{name}`: {}", EditError::OtherShape));
        }
        if edits.iter().any(|edit| edit.shape.table == table.def().id) {
            return Err(format!("`{name}` is given twice"));
        }
        (old_rows, old_bytes) = (old_rows + table.len(), old_bytes + table.row_bytes());
        let (mut reader, mut rows) = (Reader::new(rows), Vec::new());
        while !reader.is_empty() && new_rows <= Replacement::ROWS_MAX {
            let row = table.layout().read_row(&mut reader);
            rows.push(row.map_err(|error| format!("not a row of `{name}`: {error}"))?);
            new_rows += 1;
        }
        if edits.len() == Replacement::TABLES_MAX
            || old_rows.max(new_rows) > Replacement::ROWS_MAX
            || old_bytes > whole_rows_bytes_max(Replacement::BYTES_MAX)
        {
            return Err(too_large());
        }
        let (edit, [added, changed, deleted]) = difference(table, &rows)?;
        report += &format!("{name}: {added} added, {changed} changed, {deleted} deleted\n");
        edits.push(edit);
    }
    Ok((edits, report))
}

fn difference(table: &Table, rows: &[&[u8]]) -> Result<(Edit, [usize; 3]), String> {
    let (mut keys, mut scratch) = (HashSet::with_capacity(rows.len()), Vec::new());
    let (mut writes, mut added) = (Vec::new(), 0);
    for &row in rows {
        let key = table.layout().key(row, &mut scratch);
        if !keys.insert(key.to_vec()) {
            return Err(format!("two rows of `{}` have one key", table.def().name));
        }
        let old = table.get(key);
        added += usize::from(old.is_none());
        writes.extend((old != Some(row)).then(|| RowEdit::Upsert(row.into())));
    }
    // Deletions come first, since a new row may take the unique value of one that goes.
    let mut edit = Edit::of(TableShape::whole(table.def()));
    let gone = (table.rows()).filter(|row| !keys.contains(table.layout().key(row, &mut scratch)));
    edit.rows
        .extend(gone.map(|row| RowEdit::Delete(row.into())));
    let counts = [added, writes.len() - added, edit.rows.len()];
    edit.rows.extend(writes);
    Ok((edit, counts))
}

fn too_large() -> String {
    format!(
        "one replacement holds at most {} tables, {} rows and {} MiB; use `import` for more",
        Replacement::TABLES_MAX,
        Replacement::ROWS_MAX,
        Replacement::BYTES_MAX >> 20
    )
}
