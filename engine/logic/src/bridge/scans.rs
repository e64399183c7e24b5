//! Reads rows, counts and ranks through a table's indexes.

use crate::fault::Fault;
use std::ops::Bound;
use worldkeep_module::abi::{Edge, Range};
use worldkeep_schema::short::append;
use worldkeep_schema::{Codec, IndexDef, IndexKind};
use worldkeep_state::{JobCursor, Rows, Table};

#[inline]
pub(super) fn index_of(table: &Table, index: usize) -> Result<&IndexDef, Fault> {
    table.def().indexes.get(index).ok_or_else(|| {
        Fault::Other(format!(
            "`{}` has no index number {index}",
            table.def().name
        ))
    })
}

#[inline]
pub(super) fn write_rows<'a>(
    rows: impl Iterator<Item = &'a [u8]>,
    bytes_max: usize,
    output: &mut Vec<u8>,
) -> Result<u32, Fault> {
    let mut count = 0;
    for row in rows {
        if output.len() + row.len() > bytes_max {
            return Err(Fault::Other(format!(
                "a scan returns more than {} MiB of rows; give it a limit, or use a job",
                bytes_max >> 20
            )));
        }
        append(output, row);
        count += 1;
    }
    Ok(count)
}

pub(super) fn scan(
    table: &Table,
    index: usize,
    (range, skipped): (&Range, u64),
    bytes_max: usize,
    output: &mut Vec<u8>,
) -> Result<u32, Fault> {
    let rows = rows_between(table, index, &range.lower, &range.upper)?;
    let (skipped, limit) = (
        skipped.try_into().unwrap_or(usize::MAX),
        range.limit as usize,
    );
    match range.descending {
        true => write_rows(rows.rev().skip(skipped).take(limit), bytes_max, output),
        false => write_rows(rows.skip(skipped).take(limit), bytes_max, output),
    }
}

/// How many rows of the range come before the one with this key, if that is in it.
pub(super) fn rank(
    table: &Table,
    index: usize,
    range: &Range,
    key: &[u8],
) -> Result<Option<u64>, Fault> {
    let columns = &index_of(table, index)?.columns;
    let Some(row) = table.get(key) else {
        return Ok(None);
    };
    let mut place = Edge::default();
    for columns in [columns, &table.def().key] {
        (table.layout()).write_columns(row, columns, &mut place.values);
    }
    // Both hold the row itself if it is in the range.
    let up_to = rows_between(table, index, &range.lower, &place)?.count();
    let from = rows_between(table, index, &place, &range.upper)?.count();
    let before = if range.descending { from } else { up_to };
    Ok((up_to > 0 && from > 0).then(|| before as u64 - 1))
}

pub(super) fn next_row(
    table: &Table,
    index: usize,
    from: &Edge,
    output: &mut Vec<u8>,
) -> Result<u32, Fault> {
    let Some(row) = rows_between(table, index, from, &Edge::default())?.next() else {
        return Ok(0);
    };
    JobCursor::values_of(table, index, row).encode(output);
    append(output, row);
    Ok(1)
}

pub(super) fn rows_between<'t>(
    table: &'t Table,
    index: usize,
    lower: &Edge,
    upper: &Edge,
) -> Result<Rows<'t>, Fault> {
    if index_of(table, index)?.kind != IndexKind::Ordered {
        return Err(Fault::Other("only an ordered index can be scanned".into()));
    }
    let bound = |edge: &Edge| {
        let mut key = Vec::new();
        table.write_sort_key(index, &edge.values, &mut key)?;
        Ok::<_, Fault>(match edge.exclusive {
            true => Bound::Excluded(key),
            false => Bound::Included(key),
        })
    };
    let (lower, upper) = (bound(lower)?, bound(upper)?);
    Ok(table.range(
        index,
        lower.as_ref().map(Vec::as_slice),
        upper.as_ref().map(Vec::as_slice),
    ))
}
