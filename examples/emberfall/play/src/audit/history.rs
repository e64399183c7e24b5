//! Reads what committed from the file that `worldkeep backup --follow` is writing.

use super::{Change, Commit, Fact};
use crate::clock::Skew;
use crate::evidence::Table;
use anyhow::{Result, ensure};
use emberfall_module::Stamp;
use std::fs::File;
use std::path::Path;
use std::time::{Duration, Instant};
use worldkeep_backup::Reader;
use worldkeep_schema::{Offset, Timestamp};
use worldkeep_state::Receipt;

/// How long the file may stop growing before it is taken to have ended.
const GROWTH_PATIENCE: Duration = Duration::from_secs(20);

/// A history is its starting rows, then its start, then its commits.
#[derive(Clone, Debug)]
pub enum Entry {
    StartingRow(Fact),
    Start(Offset),
    Commit(Commit),
}

/// A state of the world.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Position {
    pub offset: Offset,
    pub checksum: Option<u64>,
}

/// Starts at `seeded` or the image after it, reads as far as `until`, and returns where it got to.
pub fn read_history(
    file: &Path,
    seeded: Offset,
    until: Position,
    world_skew: Skew,
    mut visit: impl FnMut(Entry),
) -> Result<Position> {
    let mut backup = Reader::new(File::open(file)?)?;
    // The recording may have begun before the world was seeded.
    while backup.world().offset() < seeded {
        ensure!(advance(&mut backup)?, "it ends before the world was seeded");
    }
    let mut tables = Vec::new();
    for definition in &backup.world().schema().tables {
        let (id, table) = (usize::from(definition.id.0), Table::named(&definition.name));
        tables.resize(tables.len().max(id + 1), None);
        tables[id] = table;
        if let Some((table, stored)) = table.zip(backup.world().table(definition.id)) {
            for row in stored.rows() {
                visit(Entry::StartingRow(Fact::decode(table, row)?));
            }
        }
    }
    visit(Entry::Start(backup.world().offset()));

    loop {
        let offset = backup.world().offset();
        // Records that take no offset change the checksum too, so the offset alone is not enough.
        let checksum = until.checksum.map(|_| backup.world().checksum());
        let reached = Position { offset, checksum };
        if reached == until || offset > until.offset || !advance(&mut backup)? {
            return Ok(reached);
        }
        let applied = backup.applied();
        let Some(offset) = applied.offset else {
            continue;
        };
        let mut changes = Vec::with_capacity(applied.changes().len());
        for change in applied.changes() {
            if let Some(Some(table)) = tables.get(usize::from(change.table.0)) {
                let decode =
                    |row: Option<&[u8]>| row.map(|row| Fact::decode(*table, row)).transpose();
                changes.push(Change {
                    old: decode(change.old)?,
                    new: decode(change.new)?,
                });
            }
        }
        let request = match applied.receipt {
            Some(Receipt::Outcome { request, .. }) => Some(request),
            _ => None,
        };
        visit(Entry::Commit(Commit {
            made_at: Timestamp(backup.world().time().0 - world_skew.micros),
            offset,
            request,
            caller: request.and_then(|it| Some(backup.world().stream(it.stream)?.owner())),
            stamp: Stamp::from_tag(applied.tag()),
            changes,
        }));
    }
}

/// Applies the next record, waiting for it if need be. Returns false if none comes.
fn advance(backup: &mut Reader<File>) -> Result<bool> {
    let mut waiting_since = None;
    while !backup.advance()? {
        if waiting_since.get_or_insert_with(Instant::now).elapsed() > GROWTH_PATIENCE {
            return Ok(false);
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(true)
}
