//! Stops the clients that have a tuple's fields in an order which a publish gives up.
//!
//! A tuple's [mark](Orders) changes with its wrappers' names and with the way to it. So the world
//! remembers which marks stood for one order, and gives them up or takes them back together.
//! It also remembers which marks are of one tuple, since a table or call that is dropped loses its list.

use super::correspondence::{Correspondence, Kind, Level};
use super::earlier_publishes::Fact;
use super::positions::Positions;
use super::{PUBLISHED_AT, Plan};
use std::collections::BTreeSet;
use worldkeep_schema::{CALL_PARTS, CallDef, Field, Orders, TableDef, Type};
use worldkeep_state::World;

const SAME_ORDER: &str = "same order ";
const SAME_TUPLE: &str = "same tuple ";

/// A table's columns or a part of a call, with the place that it had and has.
pub(super) struct Part<'a> {
    pub places: [String; 2],
    pub levels: &'a [Level<'a>],
}

/// Returns the `gone` of the table or call that has these parts.
pub(super) fn marked(
    world: &World,
    plan: &mut Plan,
    gone: Vec<String>,
    parts: &[Part<'_>],
) -> Vec<String> {
    let [mut given_up, mut taken_back, mut running] = [(); 3].map(|()| BTreeSet::new());
    for Part { places, levels } in parts {
        for level in levels.iter().filter(|it| it.kind == Kind::Struct) {
            let old = mark(&level.old, &format!("{}{}", places[0], level.old_path));
            let new = mark(&level.new, &format!("{}{}", places[1], level.path));
            running.extend(new.clone());
            let Some((old, new)) = old.zip(new) else {
                continue;
            };
            let is_undescribed =
                (level.old.iter().chain(&*level.new)).any(|it| it.rust_type.is_none());
            if level.positions() == Positions::Changed && !level.only_widens()
                || is_undescribed && gone.contains(&new)
            {
                plan.to_remember.insert(link(SAME_TUPLE, &old, &new));
                given_up.extend(linked(world, &[SAME_ORDER], vec![old]));
                taken_back.extend(linked(world, &[SAME_ORDER], vec![new]));
            } else if old != new {
                plan.to_remember.insert(link(SAME_ORDER, &old, &new));
            }
        }
    }
    let kept = gone.into_iter().filter(|it| !taken_back.contains(it));
    given_up.extend(kept);
    given_up.difference(&running).cloned().collect()
}

/// One in a table or call that is dropped or added.
pub(super) struct Tuple {
    mark: String,
    /// The same for its fields in any order. It has no brackets, so it is not taken for a mark.
    unordered: String,
}

impl Tuple {
    pub fn all_in_table(table: &TableDef) -> Vec<Tuple> {
        Tuple::all_in(&table.row_type(), &table.name)
    }

    pub fn all_in_call(call: &CallDef) -> Vec<Tuple> {
        let parts = call.signature().into_iter().zip(CALL_PARTS);
        (parts.flat_map(|(ty, part)| Tuple::all_in(&ty, &format!("{}{part}", call.name)))).collect()
    }

    fn all_in(ty: &Type, place: &str) -> Vec<Tuple> {
        let levels = Correspondence::of_types(ty, ty).0;
        let structs = levels.iter().filter(|it| it.kind == Kind::Struct);
        Vec::from_iter(structs.filter_map(|level| {
            let place = format!("{place}{}", level.path);
            let mark = mark(&level.new, &place)?;
            let mut sorted = level.new.to_vec();
            sorted.sort_by(|one, other| one.rust_type.cmp(&other.rust_type));
            let unordered = Orders::Defined(&[]).of(&sorted, &format!("{place} unordered"));
            let unordered = unordered.as_ref().unwrap_or(&mark).replace(['(', ')'], "");
            Some(Tuple { mark, unordered })
        }))
    }
}

/// A counter, which is higher for a later drop.
fn dropped_at(mark: &str) -> Vec<u8> {
    format!("order dropped {mark}").into_bytes()
}

pub(super) fn remember_dropped(world: &World, plan: &mut Plan, tuples: Vec<Tuple>) {
    for Tuple { mark, unordered } in tuples {
        plan.to_remember.insert(link(SAME_TUPLE, &mark, &unordered));
        (plan.stamps).insert(dropped_at(&mark), world.counter(PUBLISHED_AT) + 1);
    }
}

/// The `gone` of a table or call that is added, and how its tuples differ from when it was dropped.
pub(super) fn recalled(world: &World, tuples: Vec<Tuple>) -> (Vec<String>, Positions) {
    let last_drop =
        |marks: &BTreeSet<String>| (marks.iter().map(|it| world.counter(&dropped_at(it)))).max();
    let orders = (tuples.iter()).map(|it| linked(world, &[SAME_ORDER], vec![it.mark.clone()]));
    let orders = Vec::from_iter(orders);
    let (mut given_up, mut positions) = (BTreeSet::new(), Positions::Kept);
    for (Tuple { mark, unordered }, order) in tuples.into_iter().zip(&orders) {
        let mut others = linked(world, &[SAME_ORDER, SAME_TUPLE], vec![mark, unordered]);
        others.retain(|it| it.starts_with('(') && !orders.iter().any(|order| order.contains(it)));
        if last_drop(&others) > last_drop(order) {
            positions = Positions::Changed;
        }
        given_up.extend(others);
    }
    (Vec::from_iter(given_up), positions)
}

/// Modules of earlier versions of Worldkeep have no Rust types, and count as having one order.
fn mark(fields: &[Field], place: &str) -> Option<String> {
    fields.first().filter(|it| it.name == "0")?;
    let orders = Orders::Defined(&[]);
    (orders.of(fields, place)).or_else(|| orders.of(&[Field::unnamed::<()>(0)], place))
}

fn link(kind: &str, one: &str, other: &str) -> Fact {
    Fact::readable(format!("{kind}{one} {other}"))
}

/// The `next` marks, and all that links of these kinds lead to.
fn linked(world: &World, kinds: &[&str], mut next: Vec<String>) -> BTreeSet<String> {
    let facts = Vec::from_iter(world.counter_names().flat_map(String::from_utf8));
    let pairs = (facts.iter()).filter_map(|it| {
        kinds
            .iter()
            .find_map(|kind| it.strip_prefix(kind))?
            .split_once(' ')
    });
    let pairs = Vec::from_iter(pairs.flat_map(|(one, other)| [(one, other), (other, one)]));
    let mut found = BTreeSet::new();
    while let Some(mark) = next.pop() {
        if found.insert(mark.clone()) {
            let same = pairs.iter().filter(|(one, _)| *one == mark);
            next.extend(same.map(|(_, other)| other.to_string()));
        }
    }
    found
}
