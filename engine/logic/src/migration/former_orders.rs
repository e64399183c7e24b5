//! Stops the clients that have a tuple's fields in an order which a publish gives up.
//!
//! A tuple's [mark](Orders) changes with its wrappers' names and with the way to it. So the world
//! remembers which marks stood for one order, and gives them up or takes them back together.

use super::Plan;
use super::correspondence::{Kind, Level};
use super::earlier_publishes::Fact;
use super::positions::Positions;
use std::collections::BTreeSet;
use worldkeep_schema::{Field, Orders};
use worldkeep_state::World;

const SAME_ORDER: &str = "same order ";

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
                given_up.extend(with_the_same(world, old));
                taken_back.extend(with_the_same(world, new));
            } else if old != new {
                (plan.to_remember).insert(Fact::readable(format!("{SAME_ORDER}{old} {new}")));
            }
        }
    }
    let kept = gone.into_iter().filter(|it| !taken_back.contains(it));
    given_up.extend(kept);
    given_up.difference(&running).cloned().collect()
}

/// Modules of earlier versions of Worldkeep have no Rust types, and count as having one order.
fn mark(fields: &[Field], place: &str) -> Option<String> {
    fields.first().filter(|it| it.name == "0")?;
    let orders = Orders::Defined(&[]);
    (orders.of(fields, place)).or_else(|| orders.of(&[Field::unnamed::<()>(0)], place))
}

fn with_the_same(world: &World, mark: String) -> BTreeSet<String> {
    let facts = Vec::from_iter(world.counter_names().flat_map(String::from_utf8));
    let pairs = (facts.iter()).filter_map(|it| it.strip_prefix(SAME_ORDER)?.split_once(' '));
    let pairs = Vec::from_iter(pairs.flat_map(|(one, other)| [(one, other), (other, one)]));
    let (mut found, mut next) = (BTreeSet::new(), vec![mark]);
    while let Some(mark) = next.pop() {
        if found.insert(mark.clone()) {
            let same = pairs.iter().filter(|(one, _)| *one == mark);
            next.extend(same.map(|(_, other)| other.to_string()));
        }
    }
    found
}
