//! Decides whether stored values may follow a member to a name that it had before.
//!
//! A conversion that comes with a rename may change what the values mean, as from `gold` to `copper`. So
//! each name of a member has a unit, which is a number. A plain rename passes it on, and such a conversion
//! begins a new one. Values go back only to a name with their own unit.

use super::earlier_releases::EarlierScope;
use super::entries::{Entries, Entry, Identity};
use super::survey::{Member, Surveyor};
use worldkeep_schema::Field;
use worldkeep_state::World;

/// A primary of the level before would rename without keeping the units, and so leave stale ones.
const UNITS_LEVEL: u32 = 6;

/// A member of a table takes its values to another name.
pub(super) struct Rename {
    pub identity: Identity,
    pub from: String,
    pub to: String,
}

fn unit(world: &World, identity: Identity, name: &str) -> Option<u64> {
    Entry::Unit.of(identity, name).stored(world)
}

impl Rename {
    /// `is_converted` if the table's rows go through a conversion in this publish.
    pub fn enter(&self, world: &World, is_converted: bool, entries: &mut Entries) {
        let Rename { identity, from, to } = self;
        if world.format_level() < UNITS_LEVEL {
            return;
        }
        let count = Entry::UnitCount.of(*identity, "");
        let mut new_unit = || {
            let count = entries
                .0
                .entry(count)
                .or_insert(count.stored(world).unwrap_or(0));
            *count += 1;
            *count
        };
        let before = unit(world, *identity, from).unwrap_or_else(&mut new_unit);
        let after = if is_converted { new_unit() } else { before };
        for (name, unit) in [(from, before), (to, after)] {
            entries.0.insert(Entry::Unit.of(*identity, name), unit);
        }
    }
}

impl Surveyor<'_> {
    /// Whether the running member's values mean the same under the name of `field`.
    pub fn has_same_unit(&self, parent: &Member, field: &Field, identity: Identity) -> bool {
        let (EarlierScope::Columns(table) | EarlierScope::Inside(table)) = parent.earlier else {
            return true;
        };
        let running = self.running.and_then(|it| it.members.get(&identity));
        let Some((table, (name, was))) = self.world.schema().table(table).zip(running) else {
            return true;
        };
        // The schema marks each name that a conversion has left behind, but not its place or its time.
        let mut marked = Entry::Names.stored_list(identity, self.world);
        marked.push(field.name.clone());
        marked.retain(|it| table.was_converted(it));
        if marked.is_empty() {
            return true;
        }
        if let [Some(present), Some(former)] =
            [name, &field.name].map(|it| unit(self.world, identity, it))
        {
            return present == former;
        }
        // The rename is from before the units, so only the two modules can show that it was a plain one.
        let is_marked_earlier = marked.iter().all(|it| Some(it) == field.was.as_ref());
        let was_plain = !marked.contains(&field.name)
            || !self
                .evidence
                .tables_with_other_conversions
                .contains(&table.name[..]);
        was.as_ref() == Some(&field.name)
            && (is_marked_earlier || self.evidence.is_previous_module() && was_plain)
    }
}
