//! Compares what a table says of its size with what it takes from the allocator.

use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use std::alloc::System;
use worldkeep_schema::{
    Codec, Field, IndexDef, IndexKind, TableDef, TableId, TableKind, Type, Visibility,
};
use worldkeep_store::Table;

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const ROWS: u32 = 200_000;

fn allocated() -> usize {
    let stats = ALLOCATOR.stats();
    stats.bytes_allocated - stats.bytes_deallocated
}

fn table_with(index: Option<(IndexKind, bool)>) -> Table {
    let indexes = index.map(|(kind, unique)| IndexDef {
        name: "text".into(),
        columns: vec![1],
        kind,
        unique,
        grid: None,
    });
    Table::new(TableDef {
        id: TableId(0),
        name: "note".into(),
        kind: TableKind::Rows,
        columns: vec![
            Field::new("id", Type::U32),
            Field::new("text", Type::String),
        ],
        key: vec![0],
        indexes: Vec::from_iter(indexes),
        visibility: Visibility::Public,
        gone: Vec::new(),
    })
}

/// One test, since the allocator counts for all threads.
#[test]
fn a_table_takes_about_what_it_says_and_gives_it_back() {
    let hash = Some((IndexKind::Hash, false));
    let cases = [
        (None, 1, 1),
        (None, 1, 200),
        (Some((IndexKind::Hash, true)), 1, 1),
        (hash, 1, 1),
        (hash, 1, 100),
        (hash, 30, 1),
        (hash, ROWS, 1),
        (Some((IndexKind::Ordered, false)), 1, 1),
        (Some((IndexKind::Ordered, false)), 30, 100),
    ];
    for case @ (index, rows_that_agree, width) in cases {
        let (before, mut table) = (allocated(), table_with(index));
        for id in 0..ROWS {
            table.insert(&(id, format!("{:width$}", id / rows_that_agree)).to_bytes());
        }
        let full = allocated() - before;
        let ratio = full as f64 / table.size_bytes() as f64;
        assert!(
            (0.7..1.1).contains(&ratio),
            "{case:?} took {ratio} times its size"
        );
        for id in (0..ROWS).filter(|id| id % 20_000 != 19_999) {
            table.remove(table.find(&id.to_bytes()).unwrap());
        }
        // What stays is the first page of each kind, and it does not depend on the size.
        let left = allocated() - before;
        assert!(left < 2 << 20, "{case:?} kept {left} of {full} bytes");
    }
}
