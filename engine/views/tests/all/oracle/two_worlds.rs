//! Two worlds that differ only in rows that a player may not see must look the same to that player.

use super::generate::{self, Select};
use super::sqlite::Sqlite;
use super::{Tally, seeds};
use crate::resumes::resume_after;
use crate::stage::{Stage, principal};
use crate::tables::encode;
use fastrand::Rng;
use worldkeep_protocol::{Query, QueryError};
use worldkeep_schema::{Schema, TableDef, TableKind, Value, Visibility};
use worldkeep_views::Limits;

pub const PLAYER: u32 = 1;
/// With the most rows that a world adds, every table has the same rough size in both.
const SHARED_ROWS: usize = 8;
const OWN_ROWS_MAX: usize = 8;

/// What a player can tell of a request.
pub type Seen = Result<Vec<String>, QueryError>;

/// Whether a rule decides what is visible in `table`, and no rule's subquery reads it. What those
/// yield is the player's permission, which the two worlds must share.
pub fn is_only_guarded(schema: &Schema, table: &TableDef) -> bool {
    let reads = |other: &TableDef| match &other.visibility {
        Visibility::Rule(rule) => rule.contains(&format!(" {} ", table.name)),
        _ => false,
    };
    matches!(table.visibility, Visibility::Rule(_)) && !schema.tables.iter().any(reads)
}

/// Adds a random row unless its key is taken, or it is visible and must be hidden.
fn add_row(
    rng: &mut Rng,
    (stage, sqlite): (&mut Stage, &mut Sqlite),
    table: &TableDef,
    must_hide: bool,
) -> bool {
    let row: Vec<Value> = (table.columns.iter().map(|c| generate::value(rng, &c.ty))).collect();
    let whole = Select {
        table: table.id,
        body: format!("FROM {{{}}} t", table.id),
        ..Select::default()
    };
    let schema = stage.world.schema().clone();
    let mut is_added = false;
    stage.commit(|writes| {
        let encoded = encode(table, &row);
        if writes.0.insert(table.id, &encoded).is_err() {
            return;
        }
        sqlite.put(table, row);
        let (id, _) = sqlite.rows_of(table.id).pop().unwrap();
        let visible = sqlite.answer(&schema, &whole, principal(PLAYER));
        is_added = !must_hide || visible.iter().all(|(other, _)| *other != id);
        if !is_added {
            let mut key = Vec::new();
            table.layout().write_key(&encoded, &mut key);
            writes.0.delete(table.id, &key).unwrap();
            sqlite.delete(table, id);
        }
    });
    is_added
}

/// Returns the world, and how many rows it has that the other may lack.
fn world(schema: &Schema, limits: Limits, shared: u64, own: u64) -> (Stage, usize) {
    let (mut stage, mut sqlite) = (Stage::limited(schema.clone(), limits), Sqlite::new(schema));
    let (mut shared, mut own) = (Rng::with_seed(shared), Rng::with_seed(own));
    let stored = || schema.tables.iter().filter(|t| t.kind == TableKind::Rows);
    for table in stored().flat_map(|table| [table; SHARED_ROWS]) {
        add_row(&mut shared, (&mut stage, &mut sqlite), table, false);
    }
    let guarded = stored().filter(|table| is_only_guarded(schema, table));
    let added = (guarded.flat_map(|table| [table; OWN_ROWS_MAX]))
        .filter(|table| add_row(&mut own, (&mut stage, &mut sqlite), table, true));
    let count = added.count();
    (stage, count)
}

pub fn ask_and_subscribe(stage: &mut Stage, query: &Query) -> [Seen; 2] {
    let asked = stage.ask(PLAYER, query.clone());
    let subscribed = stage.set(PLAYER, 0, query.clone()).map(|()| {
        let rows = stage.caches[&PLAYER].rows().into_iter();
        rows.map(|row| format!("{row:?}")).collect()
    });
    [asked, subscribed]
}

#[test]
fn hidden_rows_change_no_answer_or_refusal() {
    compare(|_| Limits::default());
}

#[test]
fn hidden_rows_change_no_refusal_under_a_low_limit_on_rows() {
    compare(with_few_rows);
}

pub(super) fn with_few_rows(seed: u64) -> Limits {
    Limits {
        player_rows_max: 2 + seed as usize % 18,
        ..Limits::default()
    }
}

fn compare(limits_for: fn(u64) -> Limits) {
    let mut tally = Tally::new();
    for seed in seeds(600) {
        let mut rng = Rng::with_seed(seed);
        let schema = generate::schema(&mut rng);
        let mut limits = limits_for(seed);
        if rng.bool() {
            limits.brief_work = rng.usize(100..1500);
            limits.topics_max = rng.usize(2..20);
        }
        let shared = rng.u64(..);
        let [(mut left, added), (mut right, _)] =
            [(); 2].map(|()| world(&schema, limits, shared, rng.u64(..)));
        let mut queries = Vec::new();
        for _ in 0..if added > 0 { 60 } else { 0 } {
            let query = generate::select(&mut rng, &schema, |_| None).query();
            let seen = ask_and_subscribe(&mut left, &query);
            let other = ask_and_subscribe(&mut right, &query);
            assert_eq!(seen, other, "seed {seed}: {query:?}\n{schema:?}");
            let what = match &seen[1] {
                Ok(rows) if rows.is_empty() => "empty",
                Ok(_) => "answered",
                Err(_) => "refused",
            };
            *tally.entry(what).or_default() += 1;
            queries.push(query);
        }
        for query in queries.chunks(1).step_by(4) {
            let [seen, other] = [&mut left, &mut right]
                .map(|stage| resume_after(stage, query, |it| it.commit(|_| {})));
            assert_eq!(seen, other, "a resume, seed {seed}: {query:?}\n{schema:?}");
        }
    }
    let least = seeds(600).count() / 2;
    assert!(
        tally["answered"] > least && tally["refused"] > least,
        "{tally:?}"
    );
}
