//! What a publish must leave in the stored rows. A value stays under any name of its field, unless a
//! conversion came with a rename in between.

use super::clients::{Expected, is_faithful};
use super::game::{Part, Sample};
use crate::rig::Rig;
use std::collections::{BTreeMap, BTreeSet};
use worldkeep_schema::{Reader, Value};

#[derive(Default)]
pub struct Units {
    by_name: BTreeMap<(u32, String), u32>,
    /// The identities whose author has used one name for two units, or has passed values from one unit
    /// to another with `was` alone.
    mixed: BTreeSet<u32>,
}

/// Calls `visit` for each field and variant that both games have.
fn each_kept(before: &Part, now: &mut Part, visit: &mut impl FnMut(&Part, &mut Part)) {
    for part in &mut now.parts {
        if let Some((_, old)) = before.part(part.identity) {
            visit(old, part);
            each_kept(old, part, visit);
        }
    }
}

/// A table's own name says nothing of its values.
pub fn convert_what_is_renamed(before: &Part, now: &mut Part, unit: u32) {
    for table in &mut now.parts {
        if let Some((_, old)) = before.part(table.identity) {
            each_kept(old, table, &mut |old, part| {
                if old.name != part.name {
                    part.unit = unit;
                }
            });
        }
    }
}

fn follows_by_itself(old: &Part, part: &Part) -> bool {
    old.name == part.name || part.was.as_ref() == Some(&old.name)
}

impl Units {
    pub fn remember(&mut self, before: &Part, now: &Part, converts: bool) {
        each_kept(before, &mut now.clone(), &mut |old, part| {
            let is_consistent = [old, part].into_iter().all(|it| {
                let unit = self.by_name.entry((it.identity, it.name.clone()));
                *unit.or_insert(it.unit) == it.unit
            });
            if !is_consistent || old.unit != part.unit && !converts && follows_by_itself(old, part)
            {
                self.mixed.insert(part.identity);
            }
        });
    }

    /// `is_traceable` if the world has what it needs to follow any rename back.
    pub fn expected(&self, old: &Part, part: &Part, is_traceable: bool) -> Expected {
        match old.unit == part.unit {
            _ if follows_by_itself(old, part) => Expected::Value,
            _ if self.mixed.contains(&part.identity) => Expected::Either,
            true if is_traceable => Expected::Value,
            true => Expected::Either,
            false => Expected::Default,
        }
    }

    /// Whether some values may be unable to follow. No default can stand for a stored variant then.
    pub fn may_lose(&self, before: &Part, now: &Part, is_traceable: bool) -> bool {
        let mut may_lose = false;
        each_kept(before, &mut now.clone(), &mut |old, part| {
            may_lose |= !matches!(self.expected(old, part, is_traceable), Expected::Value);
        });
        may_lose
    }
}

pub fn store(rig: &mut Rig, game: &Part) {
    (game.parts.iter()).for_each(|table| rig.put_row(&table.name, &table.stored_row()));
}

pub fn are_right(
    rig: &Rig,
    (before, now): (&Part, &Part),
    converts: bool,
    expected: &impl Fn(&Part, &Part) -> Expected,
) -> bool {
    now.parts.iter().all(|table| {
        let id = rig.world.schema().table_named(&table.name).unwrap().id;
        let row = rig.world.table(id).unwrap().rows().next();
        let row = row.map(|it| Value::read(&table.ty(), &mut Reader::new(it)).unwrap());
        match (before.part(table.identity), row) {
            (Some(_), Some(row)) if converts => row == table.value(&mut Sample::Stored),
            (Some((_, old)), Some(row)) => is_faithful(
                (old, &old.value(&mut Sample::Stored)),
                (table, &row),
                expected,
            ),
            (Some((_, old)), None) => matches!(expected(old, table), Expected::Either),
            (None, row) => row.is_none(),
        }
    })
}
