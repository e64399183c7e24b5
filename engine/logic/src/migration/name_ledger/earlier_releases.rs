//! What releases up to 0.3.0 left of the names that their publishes moved. They kept no ledger, but
//! marks in the schema, and hashed facts that can be asked for and not listed.

use super::entries::{Entry, Identity, Key};
use super::survey::{Member, Owner, Remedy, Surveyor};
use crate::migration::clients::added;
use crate::migration::correspondence::{Correspondence, Kind};
use crate::migration::earlier_publishes::Fact;
use crate::migration::queries::{lost, was_added};
use std::collections::{BTreeMap, BTreeSet};
use worldkeep_schema::{Field, Orders, TableId, Type, gone_inside, statements};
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

    /// A rename inside a type was remembered without its path, so it may be that of another type.
    fn is_one_place(&self) -> bool {
        !matches!(self, Self::Inside(_) | Self::InsideCalls)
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

/// What the facts say of a new module's names, each by its [`Entry::Name`].
#[derive(Default)]
pub(super) struct EarlierRenames<'a> {
    bearers: BTreeMap<Key, Identity>,
    /// The name of the running member that may have had it, and whether the module keeps that one too.
    doubts: BTreeMap<Key, (&'a str, bool)>,
}

impl EarlierRenames<'_> {
    pub fn bearer(&self, name: Key) -> Option<Identity> {
        self.bearers.get(&name).copied()
    }
}

/// Whether such a release has founded the world, or has left facts of names in it.
pub(super) fn has_facts(world: &World) -> bool {
    let kinds = ["renamed ", "renames ", "former field ", "forgotten name "];
    (world.counter_names()).any(|name| kinds.iter().any(|it| name.starts_with(it.as_bytes())))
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

    /// Finds the running members that such a release may have renamed from the names of these fields.
    pub fn trace_earlier_renames(&mut self, parent: &Member, fields: &[Field]) {
        if !self.evidence.has_earlier_facts {
            return;
        }
        let names = BTreeSet::from_iter(
            fields
                .iter()
                .flat_map(|it| it.was.iter().chain([&it.name]))
                .map(String::as_str),
        );
        for &name in &names {
            let key = Entry::Name.of(parent.identity, name);
            if self.known(key).is_some() {
                continue;
            }
            let running = self.running_members(parent);
            for (identity, now) in
                running.filter(|it| parent.earlier.has_renamed(self.world, name, it.1))
            {
                // The last publish kept a value only under a `was`, and the ledger has all of those. So
                // for the previous module, a fact shows no more than that a name is used twice.
                let stays = names.contains(now);
                let is_sure =
                    parent.earlier.is_one_place() && (stays || !self.evidence.is_previous_module());
                if is_sure || !stays && self.evidence.states_rename(&parent.path_to(name), now) {
                    self.earlier_renames.bearers.entry(key).or_insert(identity);
                } else {
                    self.earlier_renames.doubts.insert(key, (now, stays));
                }
            }
        }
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
                let is_remembered = self.evidence.has_earlier_facts
                    && parent.earlier.has_renamed(self.world, name, first);
                let is_sure = was == Some(name)
                    || self.known(Entry::SpentWas.of(identity, name)).is_some()
                    || is_remembered && parent.earlier.is_one_place();
                // A rename in the last publish would have left its `was`.
                if is_sure || is_remembered && !self.evidence.is_previous_module() {
                    let path = parent.path_to(name);
                    let meant = if is_sure {
                        "once meant"
                    } else {
                        "may once have meant"
                    };
                    let problem = format!(
                        "`{path}` {meant} what is now `{first}`, which this module lacks. A module \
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

    /// What such a release may have done with a name that the ledger does not know.
    pub fn doubt_about(&self, parent: &Member, field: &Field) -> Option<String> {
        let key = Entry::Name.of(parent.identity, &field.name);
        match self.earlier_renames.doubts.get(&key) {
            Some(&(now, false)) => Some(format!(
                "may have been renamed to `{now}` (if so, state `{}` in place of its `same:`, which \
                 keeps the values of `{now}`)",
                statements::renamed(&parent.path_to(&field.name), now)
            )),
            Some((now, true)) => Some(format!("may have been renamed to `{now}`")),
            None => (self.is_untraced(parent, &field.name) || self.was_recorded(parent, field))
                .then(|| "may have been dropped or renamed by an earlier publish".into()),
        }
    }

    fn is_untraced(&self, parent: &Member, name: &str) -> bool {
        let world = self.world;
        let had_it = |id: TableId| holds(world, "former table name ", &format!("{id} {name}"));
        match parent.earlier {
            EarlierScope::Tables => world.schema().tables.iter().any(|it| had_it(it.id)),
            EarlierScope::Calls => holds(world, "former call name ", name),
            _ => (self.known(Entry::Untraced.of(parent.identity, name))).is_some(),
        }
    }

    /// No schema lists a field as gone if a default could stand for it, nor a variant that was renamed.
    /// Most of those left a fact, as they came or as they went.
    fn was_recorded(&self, parent: &Member, field: &Field) -> bool {
        let (
            world,
            path,
            Field {
                name, ty, default, ..
            },
        ) = (self.world, parent.inner_path(), field);
        let is_position = name.starts_with(|it: char| it.is_ascii_digit());
        let Some(owner) = (parent.earlier_owner.as_deref())
            .filter(|_| self.evidence.has_earlier_facts && !is_position)
        else {
            return false;
        };
        let depth = path.matches('.').count();
        added(owner, path, field).is_remembered(world)
            || holds(
                world,
                "former field ",
                &format!("{owner} {name} {ty} {default:?}"),
            )
            || holds(world, "forgotten name ", &format!("{owner} {depth} {name}"))
            || matches!(parent.earlier, EarlierScope::Columns(id) if lost(id, name).is_remembered(world))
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
