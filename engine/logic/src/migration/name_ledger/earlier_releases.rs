//! What releases up to 0.3.0 left of the names that their publishes moved. They kept no ledger, but
//! marks in the schema, and hashed facts that can be asked for and not listed.

use super::entries::{Entry, Identity};
use super::survey::{Member, Owner, Remedy, Surveyor};
use crate::migration::correspondence::{Correspondence, Kind};
use crate::migration::earlier_publishes::Fact;
use crate::migration::queries::was_added;
use std::collections::BTreeSet;
use worldkeep_schema::{Field, Orders, TableId, Type, gone_inside};
use worldkeep_state::World;

/// How those releases named a parent when they remembered a rename.
#[derive(Clone)]
pub(super) enum EarlierScope {
    None,
    Tables,
    Columns(TableId),
    Inside(TableId),
    Calls,
    Parameters(String),
    InsideCalls,
}

impl EarlierScope {
    pub fn inside(&self) -> Self {
        match *self {
            Self::Columns(table) | Self::Inside(table) => Self::Inside(table),
            Self::Parameters(_) | Self::InsideCalls => Self::InsideCalls,
            _ => Self::None,
        }
    }

    fn has_renamed(&self, world: &World, was: &str, name: &str) -> bool {
        let text = match self {
            Self::None => return false,
            Self::Tables => format!("tables {was} {name}"),
            Self::Columns(table) => format!("columns of {table} {was} {name}"),
            Self::Inside(table) => format!("inside {table} {was} {name}"),
            Self::Calls => format!("calls {was} {name}"),
            Self::Parameters(call) => format!("parameters of {call} {was} {name}"),
            Self::InsideCalls => format!("inside calls {was} {name}"),
        };
        holds(world, "renamed ", &text)
    }
}

fn holds(world: &World, kind: &str, text: &str) -> bool {
    Fact::new(kind, text.as_bytes()).is_remembered(world)
}

impl<'a> Surveyor<'a> {
    /// Each with its name.
    pub fn running_members(
        &self,
        parent: &Member,
    ) -> impl Iterator<Item = (Identity, &'a str)> + Clone + use<'a> {
        let running = self.running;
        let children = running.and_then(|it| it.children.get(&parent.identity));
        (children.into_iter().flatten()).filter_map(move |&it| Some((it, running?.name_of(it)?)))
    }

    /// The running member that such a release renamed from `name`.
    pub fn earlier_bearer(&self, parent: &Member, name: &str) -> Option<Identity> {
        let mut running = self.running_members(parent);
        let renamed = running.find(|it| parent.earlier.has_renamed(self.world, name, it.1));
        renamed.map(|it| it.0)
    }

    pub fn was_added_earlier(&self, table: &Member, column: &str) -> bool {
        matches!(table.earlier, EarlierScope::Columns(id) if was_added(self.world, id, column))
    }

    /// A module from before a name's reuse looks like one that only drops the name's first bearer.
    pub fn check_for_undone_reuse(&mut self, parent: &Member, identities: &[Identity]) {
        let (staying, running) = (
            BTreeSet::from_iter(identities),
            self.running_members(parent),
        );
        let (kept, dropped): (Vec<_>, Vec<_>) = running.partition(|it| staying.contains(&it.0));
        for (identity, first) in dropped {
            let was = self
                .running
                .and_then(|it| it.members[&identity].1.as_deref());
            for &(_, name) in &kept {
                if was == Some(name)
                    || self.known(Entry::SpentWas.of(identity, name)).is_some()
                    || parent.earlier.has_renamed(self.world, name, first)
                {
                    let path = parent.path_to(name);
                    let problem = format!(
                        "`{path}` once meant what is now `{first}`, which this module lacks. A module \
                         from that time cannot come back, since it would take the present `{name}` \
                         for its own; give its source today's names."
                    );
                    self.find(parent.owner, &path, Remedy::Statement, problem);
                }
            }
        }
    }

    /// Enters the names that the running schema lists as gone, if such a release published it.
    pub fn note_untraced_names(&mut self, parent: &Member, fields: &[Field], are_variants: bool) {
        let (world, schema) = (self.world, self.world.schema());
        let is_entered = |digest| Entry::Module.of(Identity::WORLD, digest).stored(world);
        if self.running.is_some()
            || world
                .module()
                .and_then(|it| is_entered(it.digest()))
                .is_some()
        {
            return;
        }
        let name = |identity| self.survey.name_of(identity).unwrap_or_default();
        let (table, gone) = match parent.owner {
            Owner::World => return,
            Owner::Table(it) => {
                let table = schema.table_named(name(it));
                (table, table.map(|it| &it.gone))
            }
            Owner::Call(it) => (None, schema.call_named(name(it)).map(|it| &it.gone)),
        };
        let steps = parent.inner_path().split('.').skip(1);
        let gone = steps.fold(gone.cloned().unwrap_or_default(), |it, step| {
            gone_inside(&it, step)
        });
        let variants = table.into_iter().flat_map(|it| it.dropped_variants());
        let names: Vec<&str> = match are_variants {
            true => (variants
                .filter(|it| it.0 == parent.inner_path())
                .map(|it| it.1))
            .collect(),
            false => (gone.iter().map(String::as_str))
                .filter(|it| !it.contains(['.', ':', '(']))
                .filter(|it| Field::new(*it, Type::unit()).is_gone(&gone))
                .collect(),
        };
        // A name without a place counts at every depth, but each plain variant need not keep a list.
        if !fields.is_empty() || parent.inner_path().is_empty() {
            let keys = names
                .iter()
                .map(|it| Entry::Untraced.of(parent.identity, it));
            self.survey.lasting.0.extend(keys.map(|key| (key, 1)));
        }
    }

    pub fn is_untraced(&self, parent: &Member, name: &str) -> bool {
        let world = self.world;
        let had_it = |id: TableId| holds(world, "former table name ", &format!("{id} {name}"));
        match parent.earlier {
            EarlierScope::Tables => world.schema().tables.iter().any(|it| had_it(it.id)),
            EarlierScope::Calls => holds(world, "former call name ", name),
            _ => (self.known(Entry::Untraced.of(parent.identity, name))).is_some(),
        }
    }
}

/// The marks of the other orders that 0.3.0 knew for the tuples of a table or call that is added. That
/// release may have dropped it. Each part is a type and its place.
pub(super) fn other_orders(links: &OrderLinks, parts: &[(Type, String)]) -> BTreeSet<String> {
    let (mut own, mut unordered) = (Vec::new(), Vec::new());
    for (ty, place) in parts.iter().filter(|_| !links.0.is_empty()) {
        let levels = Correspondence::of_types(ty, ty).0;
        for level in levels.iter().filter(|it| it.kind == Kind::Struct) {
            let (place, mut sorted) = (format!("{place}{}", level.path), level.new.to_vec());
            sorted.sort_by(|one, other| one.rust_type.cmp(&other.rust_type));
            own.extend(Orders::Defined(&[]).of(&level.new, &place));
            let mark = Orders::Defined(&[]).of(&sorted, &format!("{place} unordered"));
            unordered.extend(mark.map(|it| it.replace(['(', ')'], "")));
        }
    }
    let all = links.reach([&own[..], &unordered].concat(), false);
    let same = links.reach(own, true);
    (all.into_iter()
        .filter(|it| it.starts_with('(') && !same.contains(it)))
    .collect()
}

/// Pairs of marks of one tuple, and whether they stand for the same order.
pub(super) struct OrderLinks(Vec<(String, String, bool)>);

impl OrderLinks {
    pub fn of(world: &World) -> Self {
        let link = |fact: String| {
            let same_order = fact.strip_prefix("same order ");
            let (one, other) =
                (same_order.or(fact.strip_prefix("same tuple "))?).split_once(' ')?;
            let pairs = [(one, other), (other, one)];
            Some(pairs.map(|(from, to)| (from.into(), to.into(), same_order.is_some())))
        };
        let facts = world.counter_names().flat_map(String::from_utf8);
        OrderLinks(facts.filter_map(link).flatten().collect())
    }

    fn reach(&self, mut next: Vec<String>, keeps_order: bool) -> BTreeSet<String> {
        let mut found = BTreeSet::new();
        while let Some(mark) = next.pop() {
            if found.insert(mark.clone()) {
                let links = (self.0.iter()).filter(|it| it.0 == mark && (it.2 || !keeps_order));
                next.extend(links.map(|it| it.1.clone()));
            }
        }
        found
    }
}
