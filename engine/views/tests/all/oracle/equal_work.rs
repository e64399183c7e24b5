//! A player's queries must add equal work to a node in two worlds that differ only in hidden values.
//!
//! The worlds have the same visible rows, permissions and numbers of hidden writes. Under a rule with
//! a remainder, hidden rows also agree in their primary key and in the columns that the rule names.
//! Where permissions change, each key has as many hidden rows and writes in both, since it may have been open.

use super::generate::{self, Select};
use super::sqlite::Sqlite;
use super::two_worlds::{PLAYER, is_only_guarded};
use super::{Tally, plain_and_rich_seeds};
use crate::cache::Cache;
use crate::stage::{Stage, principal};
use crate::tables::{self, encode};
use fastrand::Rng;
use std::collections::BTreeMap;
use std::fmt::Debug;
use worldkeep_protocol::QueryId;
use worldkeep_schema::{Schema, TableDef, TableId, TableKind, Type, Value, Visibility};
use worldkeep_views::Limits;

/// In each, `{a}` and `{b}` are the table's first two columns, in either order.
const RULES_WITHOUT_REMAINDER: [&str; 12] = [
    "{a} > 2",
    "{a} <> {b} AND {b} < 5",
    "{a} = 1 OR {b} IN (2, 3)",
    "{a} NOT IN (SELECT value FROM secret)",
    "{a} IN (SELECT value FROM secret WHERE flag) AND {b} <> 3",
    "{a} IN (SELECT value FROM secret WHERE flag OR number < 3)",
    "{a} NOT IN (SELECT value FROM secret) AND {b} NOT IN (SELECT number FROM secret WHERE flag)",
    "{a} IN (SELECT value FROM secret WHERE who = :viewer)",
    "{a} IN (SELECT value FROM secret WHERE who = :viewer) OR {b} > 3",
    "{a} IN (SELECT value FROM secret WHERE who = :viewer) AND {b} NOT IN (SELECT value FROM secret WHERE flag)",
    "{a} IN (SELECT value FROM secret WHERE who = :viewer) OR {b} IN (SELECT number FROM secret WHERE who = :viewer)",
    ":viewer IN (SELECT who FROM secret WHERE flag AND value = 0) OR {a} < 2",
];
const RULES_WITH_REMAINDER: [&str; 5] = [
    "EXISTS (SELECT 1 FROM secret s WHERE s.value = {a} AND s.who = :viewer)",
    "EXISTS (SELECT 1 FROM secret s WHERE s.who = :viewer AND {a} > s.value)",
    "EXISTS (SELECT 1 FROM secret s WHERE s.who = :viewer AND {a} = s.value AND {b} >= s.number)",
    "EXISTS (SELECT 1 FROM secret s WHERE s.who = :viewer AND {a} BETWEEN s.value - 2 AND s.value + 2 AND {b} BETWEEN s.number - 2 AND s.number + 2)",
    "{a} IN (SELECT value FROM secret WHERE who = :viewer) AND {b} NOT IN (SELECT number FROM secret WHERE who = :viewer)",
];

/// Each asks something of a row besides a permission that can be lost.
const RULES_WITH_FLAG_AND_PERMISSION: [&str; 3] = [
    "{a} IN (SELECT value FROM secret WHERE who = :viewer) AND {b} > 2",
    ":viewer NOT IN (SELECT who FROM secret WHERE flag) AND {a} BETWEEN 1 AND 4",
    ":viewer IN (SELECT who FROM secret WHERE value < 3) AND {a} <> {b}",
];
/// The seeds from here on draw those, whether they are plain or rich.
const FIRST_FLAGGED_SEED: u64 = generate::FIRST_RICH_SEED / 2;

/// In each, `{c}` is the table's third column.
const RULES_WITH_EXCLUSION: [&str; 4] = [
    "{c} <> :viewer",
    "{c} <> :viewer AND {a} > 0",
    "{c} <> :viewer AND {a} IN (1, 2, 3)",
    "{c} <> :viewer AND {a} NOT IN (SELECT value FROM secret WHERE flag AND number < 2)",
];

/// A table, with the columns in which its hidden rows may differ.
type Differing = (TableDef, Vec<usize>);

struct World {
    stage: Stage,
    sqlite: Sqlite,
    /// Those of the next commit, each with whether it deletes the row.
    writes: Vec<(TableDef, Vec<Value>, bool)>,
}

fn schema(rng: &mut Rng, seed: u64, permissions_change: bool) -> (Schema, Vec<Differing>) {
    let (mut schema, has_secrets) = (generate::schema_for(rng, seed), rng.u8(..3) > 0);
    let has_secrets = has_secrets || generate::is_excluding(seed);
    let mut has_remainder = Vec::new();
    for table in &mut schema.tables {
        // A hidden row could otherwise keep a visible one from being written.
        table.indexes.iter_mut().for_each(|it| it.unique = false);
        let (choice, first) = (rng.u8(..6), rng.u8(..2));
        let rules = if generate::is_excluding(seed) {
            &RULES_WITH_EXCLUSION[..]
        } else if choice == 0 {
            &RULES_WITH_REMAINDER[..]
        } else if seed % generate::FIRST_RICH_SEED >= FIRST_FLAGGED_SEED {
            &RULES_WITH_FLAG_AND_PERMISSION[..]
        } else {
            &RULES_WITHOUT_REMAINDER
        };
        let [a, b] = [first, 1 - first].map(|it| format!("{}.c{it}", table.name));
        let rule = rng
            .choice(rules)
            .unwrap()
            .replace("{a}", &a)
            .replace("{b}", &b)
            .replace("{c}", &format!("{}.c2", table.name));
        if has_secrets {
            table.visibility = if choice < 4 {
                Visibility::Rule(rule)
            } else {
                Visibility::Public
            };
        }
        let may_have = |rule: &str| rule.contains("SELECT") || rule.contains(":viewer");
        has_remainder.push(if has_secrets {
            choice == 0 || generate::is_excluding(seed)
        } else {
            may_have(rule_of(table))
        });
    }
    let columns = [
        ("number", Type::U8),
        ("value", Type::U8),
        ("who", Type::Identity),
        ("flag", Type::Bool),
    ];
    let indexed = ["value", "who"].into_iter().filter(|_| rng.bool());
    let secret = indexed.fold(tables::table("secret", &columns).private(), |t, c| {
        t.hashed(c)
    });
    let id = TableId(schema.tables.len() as u16);
    schema.tables.push(TableDef { id, ..secret.0 });
    has_remainder.push(false);
    let differing = schema
        .tables
        .iter()
        .zip(has_remainder)
        .map(|(table, has_remainder)| {
            let rule = rule_of(table);
            // Searches steer past what a block list hides.
            let may_block = !has_secrets
                && rule.contains(":viewer")
                && (rule.contains("NOT") || rule.contains("<>"));
            let permissions = rule.split(" AND ").flat_map(|it| it.split(" OR "));
            let permissions = permissions.filter(|it| permissions_change && it.contains("SELECT"));
            let named = if has_remainder {
                rule.to_owned()
            } else {
                permissions.collect()
            };
            let is_named = |n: usize| {
                !named.is_empty()
                    && (table.key.contains(&(n as u16))
                        || named.contains(&format!("{}.c{n}", table.name)))
            };
            let may_differ =
                |&n: &usize| is_only_guarded(&schema, table) && !may_block && !is_named(n);
            (
                table.clone(),
                (0..table.columns.len()).filter(may_differ).collect(),
            )
        });
    let differing = differing.collect();
    (schema, differing)
}

fn rule_of(table: &TableDef) -> &str {
    match &table.visibility {
        Visibility::Rule(rule) => rule,
        _ => "",
    }
}

fn key_of(table: &TableDef, row: &[Value]) -> Vec<u8> {
    let mut key = Vec::new();
    table.layout().write_key(&encode(table, row), &mut key);
    key
}

impl World {
    fn visible(&self) -> Vec<Vec<Vec<u8>>> {
        let schema = self.stage.world.schema();
        let named = (schema.tables.iter()).filter(|t| t.visibility != Visibility::Private);
        let rows = |table: &TableDef| {
            let mut rows = self
                .sqlite
                .answer(schema, &Select::whole(table), principal(PLAYER));
            match table.kind {
                TableKind::Rows => rows.sort_by(|left, right| left.1.cmp(&right.1)),
                // In the order of their emission.
                TableKind::Events => rows.sort(),
            }
            Vec::from_iter(rows.into_iter().map(|(_, row)| row))
        };
        named.map(rows).collect()
    }

    fn check(&self, cache: &Cache, select: &Select, what: &str) {
        let schema = self.stage.world.schema();
        let mut rows = self.sqlite.answer(schema, select, principal(PLAYER));
        rows.retain(|_| schema.table(select.table).unwrap().kind == TableKind::Rows);
        let expected = rows.into_iter().map(|(_, row)| (select.shape(), row));
        assert_eq!(cache.rows(), expected.collect(), "{what}\n{schema:?}");
    }

    /// Leaves `new` under the key of `row` in SQLite, and returns what was there.
    fn replace(
        &mut self,
        table: &TableDef,
        row: &[Value],
        new: Option<Vec<Value>>,
    ) -> Option<Vec<Value>> {
        let is_it = |(_, other): &(_, Vec<Value>)| match table.kind {
            TableKind::Rows => key_of(table, other) == key_of(table, row),
            TableKind::Events => new.is_none(),
        };
        let old = self.sqlite.rows_of(table.id).into_iter().rfind(is_it);
        (old.iter()).for_each(|(id, _)| self.sqlite.delete(table, *id));
        new.into_iter()
            .for_each(|row| self.sqlite.insert(table, row));
        old.map(|(_, row)| row)
    }

    fn has_written(&self, table: &TableDef, row: &[Value]) -> bool {
        let is_it = |(other, written, _): &(TableDef, Vec<Value>, _)| {
            other.id == table.id && key_of(table, written) == key_of(table, row)
        };
        table.kind == TableKind::Rows && self.writes.iter().any(is_it)
    }

    fn commit(&mut self) -> impl PartialEq + Debug + use<> {
        let writes = std::mem::take(&mut self.writes);
        self.stage.commit(|to| {
            for (table, row, deletes) in writes {
                match deletes {
                    true => drop(to.0.delete(table.id, &key_of(&table, &row)).unwrap()),
                    false => to.put(&table.name, row),
                }
            }
        });
        self.stage.evicted.clone()
    }
}

/// Makes one write of the same kind in each world, unless the player could tell them apart. Returns
/// whether it has made two that differ.
fn write_twins(rng: &mut Rng, worlds: &mut [World; 2], (table, differing): &Differing) -> bool {
    let deletes = table.kind == TableKind::Rows && rng.u8(..5) == 0;
    let row = Vec::from_iter(table.columns.iter().map(|it| generate::value(rng, &it.ty)));
    let (mut rows, differs) = ([row.clone(), row], rng.u8(..3) > 0);
    for &column in differing.iter().filter(|_| differs) {
        rows[1][column] = generate::value(rng, &table.columns[column].ty);
    }
    let olds =
        [0, 1].map(|n| worlds[n].replace(table, &rows[n], (!deletes).then(|| rows[n].clone())));
    let is_change = |n: usize| {
        !worlds[n].has_written(table, &rows[n])
            && (deletes
                || olds[n]
                    .as_ref()
                    .is_none_or(|old| encode(table, old) != encode(table, &rows[n])))
    };
    let is_kept = is_change(0)
        && is_change(1)
        && olds[0].is_some() == olds[1].is_some()
        && worlds[0].visible() == worlds[1].visible();
    let differs = is_kept && rows[0] != rows[1];
    for ((world, row), old) in worlds.iter_mut().zip(rows).zip(olds) {
        match is_kept {
            true => world.writes.push((table.clone(), row, deletes)),
            false => drop(world.replace(table, &row, old)),
        }
    }
    differs
}

/// Does the same in both worlds. It must have the same outcome, take the same work, and bring the same events in the same order.
fn in_both<T: PartialEq + Debug>(
    worlds: &mut [World; 2],
    what: &str,
    act: impl Fn(&mut World) -> T,
) -> T {
    let work = |world: &World| [world.stage.views.work(), world.stage.commit_work()];
    let events = |world: &World| Some(world.stage.caches.get(&PLAYER)?.events.clone());
    let [left, right] = (worlds.each_mut()).map(|world| (act(world), work(world), events(world)));
    assert_eq!(left, right, "{what}\n{:?}", worlds[0].stage.world.schema());
    left.0
}

fn play(seed: u64, tally: &mut Tally) {
    let mut rng = Rng::with_seed(seed);
    let permissions_change = rng.bool();
    let (schema, tables) = schema(&mut rng, seed, permissions_change);
    let mut limits = Limits::default();
    if rng.bool() {
        limits.brief_work = rng.usize(20..400);
        limits.commit_work_max = rng.usize(50..2000);
    }
    let worlds = &mut [(); 2].map(|()| World {
        stage: Stage::limited(schema.clone(), limits),
        sqlite: Sqlite::new(&schema),
        writes: Vec::new(),
    });
    let (mut standing, mut offsets) = (None::<Select>, Vec::new());
    // What the first world's player had of that query, by offset.
    let mut caches = BTreeMap::new();
    let mut count = |what, happened| *tally.entry(what).or_default() += usize::from(happened);
    for turn in 0..40 {
        let written = match tables.split_last().unwrap() {
            _ if turn == 0 => &tables,
            (secret, _) if permissions_change && rng.u8(..4) == 0 => match turn % 2 {
                0 => std::slice::from_ref(secret),
                _ => &tables,
            },
            (_, others) => others,
        };
        for _ in 0..if turn == 0 { 80 } else { rng.usize(..10) } {
            let table = rng.choice(written).unwrap();
            count("differing writes", write_twins(&mut rng, worlds, table));
        }
        let context = |what: &str| format!("seed {seed}, turn {turn}: {what}, with {standing:?}");
        in_both(worlds, &context("a commit"), World::commit);
        let caught_up = in_both(worlds, &context("catching up"), |it| it.stage.catch_up());
        count("left behind", caught_up > 0);
        offsets.push(worlds[0].stage.world.offset());
        let is_evicted = !worlds[0].stage.evicted.is_empty();
        if let Some(select) = standing.as_ref().filter(|_| !is_evicted)
            && let Some(cache) = worlds[0].stage.caches.get(&PLAYER)
        {
            worlds[0].check(cache, select, &context("a cache"));
            caches.insert(worlds[0].stage.world.offset(), cache.clone());
        }
        if let Some(select) = standing.as_ref().filter(|_| is_evicted || rng.u8(..5) == 0) {
            let (set, from) = (
                [(QueryId(0), select.query())],
                *rng.choice(&offsets).unwrap(),
            );
            let replayed = in_both(worlds, &context("a resume"), |world| {
                let stage = &mut world.stage;
                stage.disconnect(PLAYER);
                let resumed = stage.resume(PLAYER, &set, from);
                stage.disconnect(PLAYER);
                if let (Ok(Some(resumed)), Some(mut cache)) = (&resumed, caches.get(&from).cloned())
                {
                    resumed
                        .transactions
                        .iter()
                        .for_each(|it| cache.apply(&it.ops));
                    world.check(&cache, select, &context("a resumed cache"));
                }
                resumed.map(|it| it.map(|it| it.transactions.len()))
            });
            count("replays", matches!(replayed, Ok(Some(1..))));
        }
        if !worlds[0].stage.caches.contains_key(&PLAYER) || rng.u8(..4) == 0 {
            let mut select = generate::select(&mut rng, &schema, |_| None);
            select.vary(&mut rng, &schema, 0);
            let query = select.query();
            let asked = in_both(worlds, &context(&format!("asking {query:?}")), |it| {
                it.stage.ask(PLAYER, query.clone())
            });
            count("answers", asked.is_ok_and(|rows| !rows.is_empty()));
            let set = in_both(worlds, &context(&format!("setting {query:?}")), |it| {
                it.stage.set(PLAYER, 0, query.clone())
            });
            if set.is_ok() {
                (standing, caches) = (Some(select), BTreeMap::new());
            }
        }
    }
}

#[test]
fn hidden_values_change_no_work() {
    let mut tally = Tally::new();
    plain_and_rich_seeds(300).for_each(|seed| play(seed, &mut tally));
    println!("{tally:#?}");
    for what in ["differing writes", "left behind", "replays", "answers"] {
        assert!(
            tally[what] > plain_and_rich_seeds(300).count() / 10,
            "too few {what}"
        );
    }
}

#[test]
fn hidden_values_change_no_work_under_a_flag_and_a_permission() {
    for seed in plain_and_rich_seeds(100).filter(|&it| it != OPEN_FLAGGED_SEED) {
        play(FIRST_FLAGGED_SEED + seed, &mut Tally::new());
    }
}

#[test]
fn hidden_values_change_no_work_where_rules_hide_rows_from_their_holders() {
    for seed in plain_and_rich_seeds(100) {
        play(generate::EXCLUDING_SEEDS.start + seed, &mut Tally::new());
    }
}

#[test]
fn a_resume_does_not_count_the_writes_that_pass_the_flag_of_a_branch_that_was_lost_whole() {
    for seed in [369, 1_000_000_258, 1_000_000_308] {
        play(FIRST_FLAGGED_SEED + seed, &mut Tally::new());
    }
}

/// An open bug: see journal/bugs/a-guess-can-still-be-timed.md.
const OPEN_FLAGGED_SEED: u64 = 47;

#[test]
#[should_panic(expected = "failed: seed 500000047, turn 24: a resume, with")]
fn a_resume_does_not_count_the_writes_that_pass_a_flag_under_a_lost_permission() {
    play(FIRST_FLAGGED_SEED + OPEN_FLAGGED_SEED, &mut Tally::new());
}

#[test]
fn hidden_writes_change_no_work_of_a_resumed_ranking() {
    play(1366, &mut Tally::new());
}

#[test]
fn a_commit_that_closes_a_key_tries_no_row_that_it_stops_hiding_there() {
    play(1039, &mut Tally::new());
}

#[test]
fn a_row_that_a_ban_has_just_hidden_costs_as_a_missing_one_by_its_primary_key() {
    play(710_555, &mut Tally::new());
}

#[test]
fn a_resumed_join_tries_no_value_that_was_written_after_a_ban() {
    play(712_234, &mut Tally::new());
}

#[test]
fn a_join_that_is_bound_just_after_a_ban_passes_none_of_its_rows() {
    play(2_000_530, &mut Tally::new());
}

#[test]
fn a_banned_row_costs_the_same_whether_or_not_it_passes_the_rest_of_its_rule() {
    play(1_002_001_858, &mut Tally::new());
}

#[test]
fn a_resume_from_the_commit_of_a_ban_passes_no_later_write_to_its_rows() {
    play(1_003_004_498, &mut Tally::new());
}

#[test]
fn rows_of_the_past_are_not_tried_in_the_order_of_their_hidden_values() {
    play(2_011_870, &mut Tally::new());
}

#[test]
fn a_commit_that_lifts_a_ban_on_a_field_tries_no_value_that_it_overwrites() {
    play(1_003_007_469, &mut Tally::new());
}

#[test]
fn a_write_to_a_banned_row_sets_no_moving_topic_apart() {
    for seed in [2_013_068, 2_013_870] {
        play(seed, &mut Tally::new());
    }
}

#[test]
fn no_index_that_sorts_by_a_hidden_column_decides_where_a_slice_ends() {
    play(3_014_209, &mut Tally::new());
}

#[test]
fn a_write_under_an_exclusion_costs_the_same_whichever_hidden_columns_it_changes() {
    for seed in [254_101_363, 1_254_100_023] {
        play(seed, &mut Tally::new());
    }
}

#[test]
fn a_hidden_row_that_comes_back_to_an_earlier_value_costs_as_any_other() {
    play(254_101_172, &mut Tally::new());
}

/// An open bug: see journal/bugs/a-guess-can-still-be-timed.md.
#[test]
#[should_panic(expected = "failed: seed 1004102272, turn 25: a resume, with")]
fn the_order_of_hidden_rows_under_a_lost_permission_does_not_decide_where_a_slice_ends() {
    play(1_004_102_272, &mut Tally::new());
}
