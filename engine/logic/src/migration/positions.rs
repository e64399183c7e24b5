//! Tells whether unnamed fields may have changed places.
//!
//! They are matched by position, so only their types can show it. A wrapper leaves no name in a schema,
//! but a module describes each such field with its Rust type. A name that one field gives up and another
//! takes is the sign. A wrapper that is only renamed, moved, added or removed gives none.

use super::correspondence::{Kind, Level};
use crate::Description;
use std::collections::BTreeSet;
use worldkeep_schema::{Field, Schema, Type, ends_a_path, own_paths};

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
    /// Its Rust type without any paths. `None` if its module does not say.
    written: Option<String>,
    /// The game's own types in that.
    names: BTreeSet<&'a str>,
}

impl Level<'_> {
    /// As `(u16, u32)` does to `(u32, u64)`. That raises the question, but is no reason to stop a client.
    pub fn only_widens(&self) -> bool {
        let bits = |ty: &Type| {
            ty.is_number()
                .then(|| ty.to_string()[1..].parse::<u8>().ok())?
        };
        let is_plain = |field: &Field| {
            field
                .rust_type
                .iter()
                .all(|it| own_paths(it).next().is_none())
        };
        self.old.len() == self.new.len()
            && self.kept().all(|(old, new)| {
                let is_wider = bits(&old.ty).is_some() && bits(&old.ty) < bits(&new.ty);
                old == new && old.rust_type == new.rust_type
                    || is_wider && is_plain(old) && is_plain(new)
            })
    }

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
        let rewritten = pairs.iter().filter(|pair| {
            !matches!(pair, [Some(old), Some(new)] if old.written.is_some() && old.written == new.written)
        });
        if passes_on(rewritten, |it| BTreeSet::from([&it.ty[..]]))
            || passes_on(pairs.iter(), |it| {
                it.written.as_deref().into_iter().collect()
            })
            || passes_on(pairs.iter(), |it| it.names.clone())
        {
            return Positions::Changed;
        }
        let is_undescribed = old.iter().chain(&new).any(|it| it.written.is_none());
        match is_undescribed && (differ_only_in_names(&old) || differ_only_in_names(&new)) {
            true => Positions::Unknown,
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
    let mut pairs = (fields.iter()).flat_map(|one| fields.iter().map(move |other| (one, other)));
    pairs.any(|(one, other)| {
        one.ty == other.ty && (one.written != other.written || one.names != other.names)
    })
}

fn signs(fields: &[Field]) -> Vec<Signs<'_>> {
    Vec::from_iter(fields.iter().map(|field| {
        let rust_type = field.rust_type.as_deref();
        Signs {
            ty: field.ty.to_string(),
            written: rust_type.map(without_paths),
            names: (rust_type.into_iter().flat_map(own_paths).flat_map(endings)).collect(),
        }
    }))
}

fn without_paths(rust_type: &str) -> String {
    let paths = rust_type.split_inclusive(ends_a_path);
    paths.filter_map(|it| it.rsplit("::").next()).collect()
}

/// `Id`, `item::Id` and `game::item::Id`. The longer ones tell it from `hero::Id`, and the shorter
/// ones outlast a move of the code.
fn endings(path: &str) -> impl Iterator<Item = &str> {
    let starts = path
        .match_indices("::")
        .map(|(at, colons)| at + colons.len());
    starts.chain([0]).map(|at| &path[at..])
}
