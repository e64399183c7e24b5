//! What one bot writes down about its cache, for the audit.

use crate::evidence::{Digest, Span, Step, Table, Trace};
use emberfall_module::{Avatar, Character, Guild, Item, Market, Monster, Node, Offer, Stamp};
use worldkeep_client::{Cache, Change, Changes, Update};
use worldkeep_schema::Row;

/// Calls a function for each table's row type, in the order of [`Table::ALL`].
macro_rules! for_each_table {
    ($function:ident($($argument:expr),*)) => {
        for_each_table!($function, ($($argument),*), Avatar, Monster, Node, Market, Character, Item, Guild, Offer)
    };
    ($function:ident, $arguments:tt, $($table:ident),+) => {
        [$(for_each_table!(@one $function, $arguments, $table)),+]
    };
    (@one $function:ident, ($($argument:expr),*), $table:ident) => {
        $function::<$table>(Table::$table, $($argument),*)
    };
}

/// Starts a span with the snapshot that `cache` now holds.
pub fn open(player: u32, cache: &Cache, traced: bool) -> Span {
    let trace = || Trace {
        snapshot: digests(cache).iter().sum::<Digest>().0,
        steps: Vec::new(),
    };
    Span {
        player,
        from: cache.offset(),
        to: cache.offset(),
        trace: traced.then(trace),
        ..Span::default()
    }
}

#[inline]
pub fn note_delivery(span: &mut Span, update: &Update, tag: Option<Stamp>) {
    span.deliveries.add(update.offset);
    span.to = update.offset;
    if let Some(trace) = &mut span.trace {
        let mut scratch = Vec::new();
        let difference: Digest = for_each_table!(difference(update.changes, &mut scratch))
            .iter()
            .sum();
        trace.steps.push(Step {
            offset: update.offset,
            tag,
            difference: difference.0,
        });
    }
}

/// Notes what the cache holds, in case the span ends here.
pub fn seal(span: &mut Span, cache: &Cache) {
    span.to = cache.offset();
    span.tables = digests(cache).iter().map(|digest| digest.0).collect();
}

/// The span goes on after all.
pub fn unseal(span: &mut Span) {
    span.tables.clear();
}

fn digests(cache: &Cache) -> [Digest; 8] {
    let mut scratch = Vec::new();
    for_each_table!(digest(cache, &mut scratch))
}

fn digest<R: Row>(table: Table, cache: &Cache, scratch: &mut Vec<u8>) -> Digest {
    cache
        .table::<R>()
        .iter()
        .map(|row| hash(table, row, scratch))
        .sum()
}

fn difference<R: Row>(table: Table, changes: &Changes, scratch: &mut Vec<u8>) -> Digest {
    let mut side = |row: Option<&R>| row.map_or(Digest::default(), |row| hash(table, row, scratch));
    let changes = changes.of::<R>().iter();
    changes
        .map(|change: &Change<R>| side(change.after()) - side(change.before()))
        .sum()
}

fn hash(table: Table, row: &impl Row, scratch: &mut Vec<u8>) -> Digest {
    scratch.clear();
    row.encode(scratch);
    table.hash(scratch)
}
