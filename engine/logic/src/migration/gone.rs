//! Keeps a definition's list of the names that publishes have taken away.
//!
//! A name has its places beside it, as in `.pet.name`, so that it stops no client which has it elsewhere.
//! Where a place is in doubt, the name has none, and counts at every depth. So it does for earlier SDKs.

use super::correspondence::{Correspondence, Kind, Level};
use std::collections::BTreeSet;
use worldkeep_schema::{Field, TableDef};

#[derive(Clone)]
pub(super) struct GoneName {
    pub name: String,
    /// That of its struct.
    pub path: Option<String>,
}

/// `levels` are all those of the table or call.
pub(super) fn merged(
    earlier: &[String],
    names: Vec<GoneName>,
    levels: &[&Level<'_>],
) -> Vec<String> {
    let stays = |path: &str| {
        let was_there = |it: &&&Level<'_>| {
            !(it.old.is_empty() && it.old_path.is_empty() && !it.path.is_empty())
                && place(&it.old_path) == path
        };
        let mut there = levels.iter().filter(was_there).peekable();
        there.peek().is_some() && there.all(|it| place(&it.path) == path && !it.changes_depth())
    };
    let (earlier_places, others): (Vec<_>, Vec<_>) =
        earlier.iter().partition(|it| it.starts_with('.'));
    let mut places = Vec::from_iter(earlier_places.iter().filter_map(|it| {
        let (path, name) = it.rsplit_once('.')?;
        Some((name, stays(path).then(|| path.to_owned())))
    }));
    for name in others {
        if places.iter().all(|(placed, _)| placed != name) {
            places.push((name, None));
        }
    }
    places.extend(
        names
            .iter()
            .map(|it| (&it.name[..], it.path.as_deref().map(place))),
    );
    let mut gone = BTreeSet::new();
    for (name, path) in &places {
        gone.insert(name.to_string());
        let path = path.as_ref().filter(|_| !places.contains(&(name, None)));
        gone.extend(path.map(|path| format!("{path}.{name}")));
    }
    Vec::from_iter(gone)
}

/// An array's elements are one level here, and many to a client. So no number counts.
fn place(path: &str) -> String {
    let names = path
        .split('.')
        .filter(|it| it.starts_with(|first: char| !first.is_ascii_digit()));
    names.flat_map(|name| [".", name]).collect()
}

/// Those that no row can have, whatever an older client's query calls them. A conversion that adds
/// a variant, or a rename that is forgotten, may have left such rows under a name that the client lacks.
pub(super) fn dropped_variants<'a>(
    old: &'a TableDef,
    names: &'a Correspondence<'_>,
    is_converted: bool,
) -> Vec<(&'a str, &'a str)> {
    let mut dropped = Vec::new();
    for level in (names.0.iter()).filter(|it| it.kind == Kind::Enum && !it.new.is_empty()) {
        let earlier = old
            .dropped_variants()
            .filter(|(path, _)| *path == level.old_path);
        // After a rollback, a client still reads the variant that has its former name as its own.
        let is_back = |old: &Field| level.new.iter().any(|it| old.answers_to(&it.name));
        let may_have_heir = is_converted && !level.added().is_empty();
        let lost = (level.lost().into_iter()).filter(|it| !is_back(it) && !may_have_heir);
        let lost = lost.flat_map(|it| it.was.iter().chain([&it.name]));
        let all = earlier
            .map(|(_, name)| name)
            .chain(lost.map(String::as_str));
        let unused = all.filter(|name| !level.new.iter().any(|it| it.answers_to(name)));
        dropped.extend(unused.map(|name| (&level.path[..], name)));
    }
    dropped
}
