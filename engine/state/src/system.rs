//! The engine's own tables. Their rows are undone, replayed and
//! imaged like any others.

use crate::{runs, timers};
use worldkeep_schema::limits::TABLE_IDS_MAX;
use worldkeep_schema::{
    Field, IndexDef, IndexKind, TableDef, TableId, TableKind, Type, Visibility,
};

pub(crate) const TIMERS: TableId = TableId(TABLE_IDS_MAX as u16);
pub(crate) const COUNTERS: TableId = TableId(TABLE_IDS_MAX as u16 + 1);
pub(crate) const RUNS: TableId = TableId(TABLE_IDS_MAX as u16 + 2);
pub(crate) const FAILURES: TableId = TableId(TABLE_IDS_MAX as u16 + 3);
pub(crate) const REQUESTS: TableId = TableId(TABLE_IDS_MAX as u16 + 4);
pub(crate) const FAILED_REQUESTS: TableId = TableId(TABLE_IDS_MAX as u16 + 5);
pub(crate) const SESSION_DETAILS: TableId = TableId(TABLE_IDS_MAX as u16 + 6);
pub(crate) const SESSION_STREAMS: TableId = TableId(TABLE_IDS_MAX as u16 + 7);

#[inline]
pub(crate) fn is_system(table: TableId) -> bool {
    table >= TIMERS
}

pub(crate) fn tables() -> Vec<TableDef> {
    let counters = vec![
        Field::new("engine", Type::Bool),
        Field::new("name", Type::Bytes),
        Field::new("last", Type::U64),
    ];
    let [timers, runs, failures] = timer_tables();
    let counters = table(COUNTERS, "$counters", counters, vec![0, 1]);
    let [requests, failed_requests] = crate::outgoing_tables();
    let stream = || Field::new("stream", Type::U64);
    let details = vec![stream(), Field::new("details", Type::Bytes)];
    let streams = vec![Field::new("session", Type::U64), stream()];
    vec![
        timers,
        counters,
        runs,
        failures,
        requests,
        failed_requests,
        table(SESSION_DETAILS, "$session_details", details, vec![0]),
        table(SESSION_STREAMS, "$session_streams", streams, vec![0]),
    ]
}

/// The tables of scheduled work. Each row starts with the columns of a [`Timer`](crate::Timer).
pub fn timer_tables() -> [TableDef; 3] {
    [
        ordered_table(TIMERS, "$timers", timers::columns(), &["due"]),
        ordered_table(RUNS, "$runs", runs::columns(), &["at"]),
        ordered_table(FAILURES, "$failures", runs::columns(), &["call", "at"]),
    ]
}

/// Its first column is its key, and it has one index.
pub(crate) fn ordered_table(id: TableId, name: &str, columns: Vec<Field>, by: &[&str]) -> TableDef {
    let mut def = table(id, name, columns, vec![0]);
    let position = |name: &&str| def.column_named(name).expect("a column") as u16;
    let columns = by.iter().map(position).collect();
    def.indexes.push(IndexDef {
        name: format!("by_{}", by[0]),
        columns,
        kind: IndexKind::Ordered,
        unique: false,
        grid: None,
    });
    def
}

fn table(id: TableId, name: &str, columns: Vec<Field>, key: Vec<u16>) -> TableDef {
    TableDef {
        id,
        name: name.into(),
        kind: TableKind::Rows,
        columns,
        key,
        indexes: Vec::new(),
        visibility: Visibility::Private,
        gone: Vec::new(),
    }
}
