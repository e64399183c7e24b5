//! Tells whether unnamed fields may have changed places.
//!
//! They are matched by position, so only their types can show it. A wrapper leaves no name in a schema,
//! but a module describes each such field with its Rust type. A name that one field gives up and another
//! takes is the sign. A wrapper that is only renamed, moved, added or removed gives none.

use super::correspondence::{Kind, Level};
use crate::Description;
use std::collections::BTreeSet;
use worldkeep_schema::{Field, Schema};

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(super) enum Positions {
    Kept,
    /// Only wrappers tell some of the fields apart, and one module is from before they were described.
    Unknown,
    Changed,
}

impl Positions {
    /// Why a value may not belong in its position.
    pub fn doubt(self) -> Option<&'static str> {
        match self {
            Positions::Kept => None,
            Positions::Unknown => Some(
                "wrappers of one type may have changed places, which a module built with an \
                 earlier version of Worldkeep cannot show; if they have not, consenting is harmless",
            ),
            Positions::Changed => Some("the types of unnamed fields have changed places"),
        }
    }
}

/// The world's schema, with the Rust types that only its module knows.
pub(super) fn with_rust_types(worlds: &Schema, running: &Description) -> Schema {
    fn take<T: Clone + PartialEq>(own: &mut T, described: &T) {
        if own == described {
            own.clone_from(described);
        }
    }
    let mut schema = worlds.clone();
    for (table, described) in schema.tables.iter_mut().zip(&running.schema.tables) {
        take(&mut table.columns, &described.columns);
    }
    for (call, described) in schema.calls.iter_mut().zip(&running.schema.calls) {
        take(&mut call.parameters, &described.parameters);
        take(&mut call.value, &described.value);
        take(&mut call.error, &described.error);
    }
    schema
}

/// What an unnamed field can be known by.
struct Signs<'a> {
    ty: String,
    /// The game's own types in it. `None` if its module does not say.
    names: Option<BTreeSet<&'a str>>,
}

impl Signs<'_> {
    fn is_plain(&self) -> bool {
        self.names.as_ref().is_some_and(BTreeSet::is_empty)
    }
}

impl Level<'_> {
    pub fn positions(&self) -> Positions {
        let is_tuple = |fields: &[Field]| fields.first().is_some_and(|it| it.name == "0");
        if self.kind != Kind::Struct || !is_tuple(&self.old) || !is_tuple(&self.new) {
            return Positions::Kept;
        }
        let [old, new] = [&*self.old, &*self.new].map(signs);
        let mut pairs = Vec::from_iter(
            (self.matches.iter().zip(&new))
                .map(|(found, new)| [found.map(|at| &old[at]), Some(new)]),
        );
        pairs.extend(self.lost_positions().map(|at| [Some(&old[at]), None]));

        // A wrapper that stays in its place may come to wrap anything.
        let keeps_wrapper = |pair: &&[Option<&Signs<'_>>; 2]| match pair {
            [Some(old), Some(new)] => (old.names.as_ref().zip(new.names.as_ref()))
                .is_some_and(|(old, new)| !old.is_disjoint(new)),
            _ => false,
        };
        let others = pairs.iter().filter(|pair| !keeps_wrapper(pair));
        if passes_on(others, |it| BTreeSet::from([&it.ty[..]])) {
            return Positions::Changed;
        }
        if old.iter().chain(&new).any(|it| it.names.is_none()) {
            return match differ_only_in_names(&old) || differ_only_in_names(&new) {
                true => Positions::Unknown,
                false => Positions::Kept,
            };
        }
        match passes_on(pairs.iter(), |it| match it.is_plain() {
            true => BTreeSet::from([&it.ty[..]]),
            false => it.names.clone().unwrap_or_default(),
        }) {
            true => Positions::Changed,
            false => Positions::Kept,
        }
    }
}

/// Whether a field takes one of the `words` that another gives up. Each pair is a field as it was and is.
fn passes_on<'a>(
    pairs: impl Iterator<Item = &'a [Option<&'a Signs<'a>>; 2]>,
    words: impl Fn(&'a Signs<'a>) -> BTreeSet<&'a str>,
) -> bool {
    let (mut given_up, mut taken) = (BTreeSet::<&str>::new(), BTreeSet::new());
    for pair in pairs {
        let [old, new] = pair.map(|it| it.map(&words).unwrap_or_default());
        given_up.extend(old.difference(&new));
        taken.extend(new.difference(&old));
    }
    !given_up.is_disjoint(&taken)
}

fn differ_only_in_names(fields: &[Signs<'_>]) -> bool {
    (fields.iter()).any(|one| (fields.iter()).any(|it| it.ty == one.ty && it.names != one.names))
}

fn signs(fields: &[Field]) -> Vec<Signs<'_>> {
    Vec::from_iter(fields.iter().map(|field| Signs {
        ty: field.ty.to_string(),
        names: (field.rust_type.as_deref()).map(|it| own_paths(it).flat_map(endings).collect()),
    }))
}

/// Those in a Rust type's name that are not the language's.
fn own_paths(rust_type: &str) -> impl Iterator<Item = &str> {
    let paths = rust_type.split(|it: char| "<>()[],; ".contains(it));
    paths.filter(|path| {
        (path.split_once("::")).is_some_and(|(root, _)| !["core", "alloc", "std"].contains(&root))
    })
}

/// `Id`, `item::Id` and `game::item::Id`. The longer ones tell it from `hero::Id`, and the shorter
/// ones outlast a move of the code.
fn endings(path: &str) -> impl Iterator<Item = &str> {
    let starts = path
        .match_indices("::")
        .map(|(at, colons)| at + colons.len());
    starts.chain([0]).map(|at| &path[at..])
}
