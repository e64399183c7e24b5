//! Gives whole tables new contents. The difference is found here, with no call between that and the
//! writes, and is then made as one edit for each table.

use crate::calls::{RequestTicket, Sender, commit_request};
use crate::edits::{apply, error_at};
use crate::executor::Executor;
use std::collections::HashSet;
use worldkeep_protocol::{Edit, EditError, Replacement, RowEdit, TableRows, TableShape};
use worldkeep_schema::limits::whole_rows_bytes_max;
use worldkeep_schema::{Codec, Outcome, Reader, Refusal, TableKind, write_bytes};
use worldkeep_state::{Table, Transaction, World};

/// What the tables may hold before they are replaced.
const OLD_BYTES_MAX: usize = whole_rows_bytes_max(Replacement::BYTES_MAX);

/// It copies no row, since its memory is counted only once it is complete.
struct Difference<'a> {
    /// Without rows.
    edit: Edit,
    /// Each preceded by its length.
    deleted_keys: Vec<u8>,
    written: Vec<&'a [u8]>,
}

impl Difference<'_> {
    fn size_bytes(&self) -> usize {
        self.deleted_keys.capacity() + self.written.capacity() * size_of::<&[u8]>()
    }

    /// Deletions come first, since a new row may take the unique value of one that goes.
    fn apply(self, transaction: &mut Transaction<'_>) -> Result<(), EditError> {
        for key in keys_in(&self.deleted_keys) {
            let deleted = transaction.delete(self.edit.shape.table, key);
            deleted.map_err(|error| error_at(0, error.into()))?;
        }
        let rows = self.written.iter().map(|&row| RowEdit::Upsert(row.into()));
        apply(transaction, &self.edit, rows).map(drop)
    }
}

fn keys_in(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut reader = Reader::new(bytes);
    std::iter::from_fn(move || reader.bytes().ok())
}

impl Executor {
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
        // Besides the new rows it holds the keys of those that go, and a few bytes for each change.
        transaction.allow_bytes(2 * Replacement::BYTES_MAX + OLD_BYTES_MAX);
        transaction.watch_growth();
        self.memory.limit(&mut transaction);
        transaction.count_held(tables.iter().map(|it| it.rows.len()).sum());
        transaction.count_held(edits.iter().map(Difference::size_bytes).sum());
        for (edit, TableRows { table, .. }) in edits.into_iter().zip(tables) {
            let applied = edit.apply(&mut transaction);
            (self.memory.admit_failure(&transaction)).map_err(Outcome::Refused)?;
            applied.map_err(|error| match error {
                EditError::TooLarge => reject(too_large()),
                error => reject(format!("`{table}`: {error}")),
            })?;
        }
        self.memory.admit(&transaction).map_err(Outcome::Refused)?;
        if *dry_run {
            return Err(Outcome::Refused(Refusal::DryRun(report)));
        }
        let value = (by.clone(), report).to_bytes();
        commit_request(transaction, (ticket, None), &value, batch);
        Ok(())
    }
}

/// Also returns a line for each table.
fn differences<'a>(
    world: &World,
    tables: &'a [TableRows],
) -> Result<(Vec<Difference<'a>>, String), String> {
    let (mut edits, mut report) = (Vec::<Difference>::new(), String::new());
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
        if edits.iter().any(|it| it.edit.shape.table == table.def().id) {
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
            || old_bytes > OLD_BYTES_MAX
        {
            return Err(too_large());
        }
        let (edit, [added, changed, deleted]) = difference(table, rows)?;
        report += &format!("{name}: {added} added, {changed} changed, {deleted} deleted\n");
        edits.push(edit);
    }
    Ok((edits, report))
}

fn difference<'a>(
    table: &Table,
    mut rows: Vec<&'a [u8]>,
) -> Result<(Difference<'a>, [usize; 3]), String> {
    let (mut key_bytes, mut scratch, mut added) = (Vec::new(), Vec::new(), 0);
    rows.retain(|&row| {
        let key = table.layout().key(row, &mut scratch);
        write_bytes(&mut key_bytes, key);
        let old = table.get(key);
        added += usize::from(old.is_none());
        old != Some(row)
    });
    let mut keys = HashSet::new();
    if !keys_in(&key_bytes).all(|key| keys.insert(key)) {
        return Err(format!("two rows of `{}` have one key", table.def().name));
    }
    let mut deleted_keys = Vec::new();
    for row in table.rows() {
        let key = table.layout().key(row, &mut scratch);
        if !keys.contains(key) {
            write_bytes(&mut deleted_keys, key);
        }
    }
    let counts = [added, rows.len() - added, keys_in(&deleted_keys).count()];
    let difference = Difference {
        edit: Edit::of(TableShape::whole(table.def())),
        deleted_keys,
        written: rows,
    };
    Ok((difference, counts))
}

fn too_large() -> String {
    format!(
        "one replacement holds at most {} tables, {} rows and {} MiB, and the tables may hold as many rows and {} MiB \
         before it; use `import` to add more, and `edit` to delete more",
        Replacement::TABLES_MAX,
        Replacement::ROWS_MAX,
        Replacement::BYTES_MAX >> 20,
        OLD_BYTES_MAX >> 20
    )
}
