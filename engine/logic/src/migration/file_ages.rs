//! What tells a file of rows from before a table's conversions from one after them.
//!
//! A conversion may keep a column's name and change what its values mean, so an older file may still fit.
//! An export has the table's [`Stamp`]. Any other file can show that it is newer only by a sign, such as a
//! name, that no conversion's parameter has.

use super::conversions::{self, with_tables};
use super::earlier_publishes::Fact;
use super::{Plan, TABLES_NUMBERED};
use crate::Description;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use worldkeep_schema::{Field, TableDef, TableId, Type};
use worldkeep_state::World;
use xxhash_rust::xxh3::xxh3_64;

/// The sign of a column whose values have parts.
pub const PARTS: &str = "[]";

/// The counters that keep [`Unstamped`], each as one more than its value.
const UNSTAMPED: [&[u8]; 3] = [
    b"conversions before stamps",
    b"conversions before stamps, tables",
    b"conversions before stamps, untraced",
];

/// Which conversions had been published for a table. Worlds that had the same modules agree on it.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub struct Stamp(pub u64);

impl Stamp {
    const NAMES: u64 = 1 << 24;

    /// A hash of their names, or 0 if there are none. The rest counts those of earlier versions of Worldkeep.
    pub fn names(self) -> u64 {
        self.0 % Self::NAMES
    }

    pub fn of(world: &World, table: TableId) -> Self {
        let sum = world.counter(sum_of_names(table).counter());
        let names = sum
            .checked_sub(1)
            .map_or(0, |it| 1 + it % (Self::NAMES - 1));
        Stamp(Unstamped::of(world).count_for(table) * Self::NAMES + names)
    }
}

/// What an import must know of its table's conversions.
#[derive(Debug, Default)]
pub struct TableConversions {
    pub stamp: Stamp,
    /// If it has had any, the signs that only a newer file can have. Each is a column with a name
    /// inside it, [`PARTS`] or nothing.
    pub newer_signs: Option<Vec<(String, String)>>,
    /// An earlier version of Worldkeep published a conversion that may have been for this table.
    pub may_have_others: bool,
}

impl TableConversions {
    pub fn of(world: &World, running: &Description, table: &TableDef) -> Self {
        let own = running
            .conversions
            .iter()
            .filter(|it| it.table == table.name);
        let taken = BTreeSet::from_iter(own.flat_map(|it| taken_facts(table.id, &it.from)));
        let was_taken = |sign: (&str, &str)| {
            let fact = taken_fact(table.id, sign);
            taken.contains(&fact) || fact.is_remembered(world)
        };
        // A name that was dropped before a conversion may have come back since.
        let is_newer = |&(column, word): &(&str, &str)| {
            !was_taken((column, word)) && table.gone.iter().all(|it| it != column && it != word)
        };
        let newer = signs(&table.columns).into_iter().filter(is_newer);
        let unstamped = Unstamped::of(world);
        TableConversions {
            stamp: Stamp::of(world, table.id),
            newer_signs: was_taken(ANY).then(|| {
                newer
                    .map(|(column, word)| (column.into(), word.into()))
                    .collect()
            }),
            may_have_others: unstamped.count_for(table.id) > 0 && has_untraced(world, running),
        }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let mut words = text.split(' ');
        let (stamp, may_have_others) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        let has_any: bool = words.next()?.parse().ok()?;
        let signs = words.filter_map(|it| it.split_once('.'));
        Some(TableConversions {
            stamp: Stamp(stamp),
            newer_signs: has_any.then(|| {
                signs
                    .map(|(column, word)| (column.into(), word.into()))
                    .collect()
            }),
            may_have_others,
        })
    }
}

impl fmt::Display for TableConversions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let has_any = self.newer_signs.is_some();
        write!(f, "{} {} {has_any}", self.stamp.0, self.may_have_others)?;
        let mut signs = self.newer_signs.iter().flatten();
        signs.try_for_each(|(column, word)| write!(f, " {column}.{word}"))
    }
}

/// The conversions that earlier versions published. Those left a hash of each, which hides its table.
struct Unstamped {
    count: u64,
    tables_numbered: u64,
}

impl Unstamped {
    fn of(world: &World) -> Self {
        let kept = |at: usize| world.counter(UNSTAMPED[at]).checked_sub(1);
        Unstamped {
            count: kept(0).unwrap_or_else(|| conversions::hashes(world).count() as u64),
            tables_numbered: kept(1).unwrap_or_else(|| world.counter(TABLES_NUMBERED)),
        }
    }

    fn count_for(&self, table: TableId) -> u64 {
        self.count * u64::from(u64::from(table.0) < self.tables_numbered)
    }
}

fn has_untraced(world: &World, running: &Description) -> bool {
    match world.counter(UNSTAMPED[2]) {
        0 => !conversions::has_all_that_were_hashed(world, running),
        kept => kept > 1,
    }
}

pub(super) fn plan(world: &World, running: &Description, module: &Description, plan: &mut Plan) {
    let Unstamped {
        count,
        tables_numbered,
    } = Unstamped::of(world);
    let kept = [count, tables_numbered, has_untraced(world, running).into()];
    let mut counters =
        BTreeMap::from_iter((UNSTAMPED.map(Vec::from).into_iter()).zip(kept.map(|it| it + 1)));

    let mut add_to_stamp = |table, name: &str| {
        let sum = counters.entry(sum_of_names(table).counter().into());
        *sum.or_insert_with_key(|counter| world.counter(counter)) +=
            1 + xxh3_64(name.as_bytes()) % (Stamp::NAMES - 2);
    };
    let earlier = with_tables(running, world.schema());
    let mut known = BTreeSet::from_iter(earlier.map(|(table, it)| conversions::by_name(table, it)));
    for (table, conversion) in
        with_tables(running, world.schema()).chain(with_tables(module, &plan.schema))
    {
        plan.to_remember
            .extend(taken_facts(table, &conversion.from));
        let named = conversions::by_name(table, conversion);
        if !named.is_remembered(world) && known.insert(named) {
            add_to_stamp(table, conversions::name(conversion));
        }
    }
    for (table, name) in &plan.conversions_run_again {
        add_to_stamp(*table, name);
    }
    plan.stamps = counters;

    // What a table loses may come back with a conversion, and is then no sign of a newer file.
    for old in &world.schema().tables {
        if let Some(new) = plan
            .schema
            .table(old.id)
            .filter(|it| it.columns != old.columns)
        {
            let [before, now] = [old, new].map(|it| signs(&it.columns));
            plan.to_remember
                .extend(before.difference(&now).map(|&it| taken_fact(old.id, it)));
        }
    }
}

fn sum_of_names(table: TableId) -> Fact {
    Fact::new("conversions of ", &table.0.to_le_bytes())
}

/// Every conversion takes this.
const ANY: (&str, &str) = ("", "");

fn taken_facts(table: TableId, columns: &[Field]) -> impl Iterator<Item = Fact> {
    (signs(columns).into_iter().chain([ANY])).map(move |sign| taken_fact(table, sign))
}

fn taken_fact(table: TableId, (column, word): (&str, &str)) -> Fact {
    Fact::new(
        "converted part ",
        format!("{table} {column} {word}").as_bytes(),
    )
}

fn signs(columns: &[Field]) -> BTreeSet<(&str, &str)> {
    fn names(field: &Field) -> impl Iterator<Item = &str> {
        field.was.as_deref().into_iter().chain([&field.name[..]])
    }
    fn add_words<'a>(ty: &'a Type, words: &mut Vec<&'a str>) {
        match ty {
            Type::Struct(inner) | Type::Enum(inner) => {
                words.extend(inner.fields.iter().flat_map(names).chain([PARTS]));
            }
            Type::List(_) | Type::Array(..) => words.push(PARTS),
            Type::Option(inner) if matches!(**inner, Type::Option(_)) => words.push(PARTS),
            _ => {}
        }
        (ty.children().into_iter()).for_each(|inner| add_words(inner, words));
    }
    let mut signs = BTreeSet::new();
    for column in columns {
        let mut words = vec![""];
        add_words(&column.ty, &mut words);
        signs.extend(names(column).flat_map(|name| words.iter().map(move |&word| (name, word))));
    }
    signs
}
