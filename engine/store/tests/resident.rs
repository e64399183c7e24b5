//! Compares what tables say of their size with what the process really holds, under the nodes' allocator.
//!
//! Counting the bytes that are asked for would miss the holes that deleted rows leave in its pages.
#![cfg(target_os = "linux")]

use fastrand::Rng;
use worldkeep_schema::{
    Codec, ColumnMask, Field, IndexDef, IndexKind, TableDef, TableId, TableKind, Type, Visibility,
};
use worldkeep_store::{SlotId, Table};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Each season fills the tables until they count this much.
const LIMIT_BYTES: usize = 128 << 20;
const SEASONS: usize = 4;

type Note = (u32, u16, String);

fn resident_bytes() -> usize {
    mimalloc::collect(true);
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|it| it.strip_prefix("RssAnon:"));
    let kib = line.unwrap().trim_end_matches("kB").trim();
    kib.parse::<usize>().unwrap() << 10
}

/// The second column is a note's guild, and the third its text.
fn table_with(index: Option<(IndexKind, u16)>) -> Table {
    let indexes = index.map(|(kind, column)| IndexDef {
        name: "index".into(),
        columns: vec![column],
        kind,
        unique: false,
        grid: None,
    });
    Table::new(TableDef {
        id: TableId(0),
        name: "note".into(),
        kind: TableKind::Rows,
        columns: vec![
            Field::new("id", Type::U32),
            Field::new("guild", Type::U16),
            Field::new("text", Type::String),
        ],
        key: vec![0],
        indexes: Vec::from_iter(indexes),
        visibility: Visibility::Public,
        gone: Vec::new(),
    })
}

fn counted(tables: &[Table]) -> usize {
    tables.iter().map(Table::size_bytes).sum()
}

/// Padding goes last, so that the texts come in no order.
fn text(rng: &mut Rng, length: usize) -> String {
    let start = rng.u32(..).to_string();
    let padding = " ".repeat(length.saturating_sub(start.len()));
    start + &padding
}

/// Shows each note once. `visit` may delete it, which moves only those that it has seen.
fn for_each_note(table: &mut Table, mut visit: impl FnMut(&mut Table, SlotId, Note)) {
    for slot in (0..table.slot_count()).rev().map(SlotId) {
        if let Some(note) = table.row_if_any(slot).map(Note::from_bytes) {
            visit(table, slot, note.unwrap());
        }
    }
}

/// What is left lies scattered through the memory of the rows, or through that of an index.
fn thin_out(rng: &mut Rng, table: &mut Table) {
    let (kept_of, way) = (rng.u32(3..20), rng.u8(..3));
    for_each_note(table, |table, slot, (id, guild, text)| match way {
        0 if id % kept_of != 0 => table.remove(slot),
        1 if u32::from(guild) % kept_of != 0 => table.remove(slot),
        2 if id % kept_of != 0 => {
            let shorter = (id, guild, text[..text.len() / 8].to_owned());
            table.replace(slot, &shorter.to_bytes(), ColumnMask::of(&[2]));
        }
        _ => {}
    });
}

fn lengthen(rng: &mut Rng, table: &mut Table, size_max: usize) {
    let extra = " ".repeat(rng.usize(10..80));
    for_each_note(table, |table, slot, (id, guild, text)| {
        if id % 16 != 0 && table.size_bytes() < size_max {
            let longer = (id, guild, text + &extra);
            table.replace(slot, &longer.to_bytes(), ColumnMask::of(&[2]));
        }
    });
}

fn play(seed: u64, before: usize) {
    let (mut rng, mut ids) = (Rng::with_seed(seed), 0u32..);
    let (hash, ordered) = (IndexKind::Hash, IndexKind::Ordered);
    let indexes = [
        None,
        Some((ordered, 1)),
        Some((ordered, 2)),
        Some((hash, 1)),
        Some((hash, 2)),
    ];
    let mut tables = indexes.map(table_with);
    for season in 0..SEASONS {
        let check = |tables: &[Table], what: &str| {
            let (held, counted) = (resident_bytes().saturating_sub(before), counted(tables));
            assert!(
                held < counted + LIMIT_BYTES / 6,
                "in season {season} of seed {seed}, after {what}, {held} bytes are held for {counted}"
            );
        };
        let at = (seed as usize + season / 2) % tables.len();
        if season % 2 == 1 {
            let size_max = LIMIT_BYTES - counted(&tables) + tables[at].size_bytes();
            lengthen(&mut rng, &mut tables[at], size_max);
            check(&tables, "rows grew");
        }
        let least = rng.usize(..60) << rng.usize(..8);
        let lengths = least..=least << rng.usize(..3);
        while counted(&tables) < LIMIT_BYTES {
            let (guild, length) = (rng.u16(..500), rng.usize(lengths.clone()));
            let note = (ids.next().unwrap(), guild, text(&mut rng, length));
            tables[at].insert(&note.to_bytes());
        }
        check(&tables, "new rows");
        (tables.iter_mut()).for_each(|table| thin_out(&mut rng, table));
        check(&tables, "deletes");
        // Rows that were copied must be no different from those that were inserted.
        if rng.u8(..4) == 0 {
            tables[at] = tables[at].clone();
        }
    }
}

/// One test, since all threads share the process's memory.
#[test]
fn the_process_holds_about_what_the_tables_count_whatever_is_deleted_or_resized() {
    // The kernel makes huge pages when it can, so with them the same run holds more on some days.
    rustix::thread::disable_transparent_huge_pages(true).unwrap();
    // As a node does while it shrinks. Otherwise only whole huge pages are given back.
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, 64);
    let before = resident_bytes();
    (0..5).for_each(|seed| play(seed, before));
}
