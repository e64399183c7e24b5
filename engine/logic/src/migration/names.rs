//! Matches the names of a new module's tables, columns, calls, parameters, fields and variants with the world's.
//!
//! A `was` stays in the source after it has done its work, and the name that it freed may come
//! into use again. It is never ignored for that reason alone: it is followed, or known to have been
//! followed, or the publish is refused. Nor is it followed a second time unasked, as by a rollback.

use super::Plan;
use super::correspondence::Correspondence;
use super::earlier_publishes::Fact;
use std::collections::BTreeMap;
use worldkeep_schema::{Field, TableId};
use worldkeep_state::World;

#[derive(Clone, Copy)]
pub(super) struct Name<'a> {
    pub current: &'a str,
    pub was: Option<&'a str>,
}

pub(super) fn field_names(fields: &[Field]) -> Vec<Name<'_>> {
    Vec::from_iter(fields.iter().map(|field| Name {
        current: &field.name,
        was: field.was.as_deref(),
    }))
}

/// Whose names these are.
#[derive(Clone, Copy)]
pub(super) enum NameScope<'a> {
    Tables,
    Columns(TableId, &'a str),
    Calls,
    Parameters(&'a str),
    /// Fields or variants at this path inside a table, or else inside a call. The world remembers their
    /// renames without the path, every part of which may be renamed in its turn.
    Inner(Option<TableId>, &'a str),
}

impl NameScope<'_> {
    fn rename(self, name: &Name<'_>) -> Option<Fact> {
        let scope = match self {
            NameScope::Tables => "tables".into(),
            NameScope::Columns(table, _) => format!("columns of {table}"),
            NameScope::Calls => "calls".into(),
            NameScope::Parameters(call) => format!("parameters of {call}"),
            NameScope::Inner(Some(table), _) => format!("inside {table}"),
            NameScope::Inner(None, _) => "inside calls".into(),
        };
        let text = format!("{scope} {} {}", name.was?, name.current);
        Some(Fact::new("renamed ", text.as_bytes()))
    }

    /// Holds in a world that has remembered such renames since its first publish.
    fn all_remembered(self) -> Fact {
        match self {
            NameScope::Inner(..) => Fact::new("renames inside types from the start ", &[]),
            _ => Fact::new("renames from the start ", &[]),
        }
    }

    fn qualify(self, name: &str) -> String {
        match self {
            NameScope::Tables | NameScope::Calls => name.into(),
            NameScope::Columns(_, owner)
            | NameScope::Parameters(owner)
            | NameScope::Inner(_, owner) => {
                format!("{owner}.{name}")
            }
        }
    }
}

pub(super) fn has_renamed_call(world: &World, was: &str, current: &str) -> bool {
    let was = Some(was);
    (NameScope::Calls.rename(&Name { current, was })).is_some_and(|it| it.is_remembered(world))
}

impl Plan {
    /// For each `new` name, the position of its `old` self, which is the running module's.
    pub(super) fn match_names(
        &mut self,
        world: &World,
        scope: NameScope<'_>,
        old: &[Name<'_>],
        new: &[Name<'_>],
    ) -> Result<Vec<Option<usize>>, String> {
        let matches = match_names(old, new)?;
        self.ask_about_renames(world, scope, [old, new], &matches);
        Ok(matches)
    }

    /// Asks wherever the fields or variants inside the columns or parameters of `owner` may be meant
    /// otherwise than they are matched.
    pub(super) fn ask_about_inner_names(
        &mut self,
        world: &World,
        (table, owner): (Option<TableId>, &str),
        has_values: bool,
        names: &Correspondence<'_>,
    ) {
        for level in &names.0[1..] {
            let path = format!("{owner}{}", level.path);
            let [old, new] = [&*level.old, &*level.new].map(field_names);
            let scope = NameScope::Inner(table, &path);
            self.ask_about_renames(world, scope, [&old, &new], &level.matches);
            if has_values && let Some(doubt) = level.positions().doubt() {
                let text = format!(
                    "keep each value of `{path}` in its position, although {doubt}; to move the \
                     values, name the fields, as in #[was(\"0\")]"
                );
                self.add_loss(format!("positions:{path}"), text);
            }
        }
    }

    pub(super) fn begin_remembering_renames(&mut self) {
        let scopes = [NameScope::Tables, NameScope::Inner(None, "")];
        (self.to_remember).extend(scopes.map(NameScope::all_remembered));
    }

    fn ask_about_renames(
        &mut self,
        world: &World,
        scope: NameScope<'_>,
        [old, new]: [&[Name<'_>]; 2],
        matches: &[Option<usize>],
    ) {
        let knows_all = scope.all_remembered().is_remembered(world);
        // Earlier versions of Worldkeep remembered no renames.
        let is_remembered = |name: &Name<'_>| {
            (scope.rename(name)).is_some_and(|it| !knows_all || it.is_remembered(world))
        };
        for (name, was) in repeated_renames(old, new, matches, is_remembered) {
            let (name, was) = (scope.qualify(name), scope.qualify(was));
            let text = format!(
                "rename `{was}` to `{name}` although an earlier publish may have, and begin a new \
                 `{was}`; to keep `{was}` as it is, remove the `was`"
            );
            self.add_loss(format!("rename:{name}"), text);
        }
        // After a swap of two names, the `was` that began it would take the other's values.
        for (name, was) in
            (new.iter().zip(matches)).filter_map(|(name, &found)| Some((name, &old[found?])))
        {
            let has_become_it = |other: &&Name<'_>| {
                let rename = Name {
                    was: Some(other.current),
                    ..*was
                };
                ![name.current, was.current].contains(&other.current)
                    && (was.was == rename.was
                        || scope
                            .rename(&rename)
                            .is_some_and(|it| it.is_remembered(world)))
            };
            if name.current != was.current
                && is_remembered(name)
                && let Some(other) = new.iter().find(has_become_it)
            {
                let [name, was, other] = [name, was, other].map(|it| scope.qualify(it.current));
                let text = format!(
                    "rename `{was}` to `{name}` although an earlier publish may have, and `{other}` \
                     has been renamed to `{was}`; to undo a swap, give each name a `was`"
                );
                self.add_loss(format!("rename:{name}"), text);
            }
        }
        self.remember_renames(scope, old);
        self.remember_renames(scope, new);
    }

    pub(super) fn remember_renames(&mut self, scope: NameScope<'_>, names: &[Name<'_>]) {
        (self.to_remember).extend(names.iter().filter_map(|name| scope.rename(name)));
    }
}

/// The renames, as new and former name, that may only be left over in an older module, and that would
/// take from a name which stays in use. One that a new rename makes room for is meant.
fn repeated_renames<'a>(
    old: &[Name<'a>],
    new: &[Name<'a>],
    matches: &[Option<usize>],
    is_remembered: impl Fn(&Name<'_>) -> bool,
) -> Vec<(&'a str, &'a str)> {
    let renames = new.iter().zip(matches).filter_map(|(name, &found)| {
        Some((name, old[found?].current)).filter(|&(_, was)| was != name.current)
    });
    let is_meant = |name: &Name<'_>| {
        (renames.clone()).any(|(other, was)| was == name.current && !is_remembered(other))
    };
    let stays = |was: &str| new.iter().any(|other| other.current == was);
    let repeated = (renames.clone())
        .filter(|&(name, was)| stays(was) && is_remembered(name) && !is_meant(name));
    repeated.map(|(name, was)| (name.current, was)).collect()
}

pub(super) fn match_names(
    running: &[Name<'_>],
    new: &[Name<'_>],
) -> Result<Vec<Option<usize>>, String> {
    let old = Vec::from_iter(running.iter().map(|name| name.current));
    let positions: BTreeMap<&str, usize> = old.iter().copied().zip(0..).collect();
    let mut unclaimed = positions.clone();
    let is_known = |name: &str| positions.contains_key(name);
    let is_followed = |name: &Name<'_>| {
        (positions.get(name.current)).is_some_and(|&position| running[position].was == name.was)
    };
    let former = |name: &Name<'_>| {
        let was = name.was.filter(|&was| was != name.current)?;
        old.iter().find(|&&known| known == was)
    };
    let mut matches = vec![None; new.len()];
    // A rename needs its new name to be free, which another rename may bring about.
    while let Some((position, was)) = (new.iter().enumerate()).find_map(|(position, name)| {
        let was = former(name).filter(|&was| unclaimed.contains_key(was))?;
        let is_due = !is_followed(name) && !unclaimed.contains_key(name.current);
        (is_due && matches[position].is_none()).then_some((position, was))
    }) {
        matches[position] = unclaimed.remove(was);
    }
    for (name, found) in new.iter().zip(&mut matches) {
        if found.is_some() {
            continue;
        }
        if let Some(&was) = former(name) {
            let stays = new
                .iter()
                .any(|other| other.current == was || other.was == Some(was) && !is_followed(other));
            if !is_followed(name) || !stays {
                return Err(ambiguous(name.current, was, is_known(name.current)));
            }
            if !unclaimed.contains_key(name.current) {
                return Err(format!(
                    "`{0}` says that it was `{was}`, as it does in the running module, and another \
                     rename takes the present `{0}`. To begin a new `{0}`, remove the `was`. To \
                     rename `{was}` again, first publish the running module without the `was`",
                    name.current
                ));
            }
        }
        *found = unclaimed.remove(name.current);
    }
    Ok(matches)
}

fn ambiguous(name: &str, was: &str, is_known: bool) -> String {
    match is_known {
        true => format!(
            "`{name}` says that it was `{was}`, but the world has both. To keep `{name}` as it is, \
             remove the `was`. To give it the place of `{was}`, first publish a release that drops \
             or renames the present `{name}`"
        ),
        false => format!("`{name}` says that it was `{was}`, and so does another name"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `b<a` is `#[was("a")] b`, and `b<<a` is the same when the running module says so too.
    fn matched(old: &str, new: &str) -> Option<Vec<Option<usize>>> {
        let names = new.split(' ').map(|name| Name {
            current: &name[..1],
            was: name.contains('<').then(|| &name[name.len() - 1..]),
        });
        let running = old.split(' ').map(|current| Name {
            current,
            was: (new.split(' ')).find_map(|name| name.strip_prefix(current)?.strip_prefix("<<")),
        });
        match_names(&Vec::from_iter(running), &Vec::from_iter(names)).ok()
    }

    #[test]
    fn a_rename_is_followed_once() {
        assert_eq!(matched("a", "b<a a"), Some(vec![Some(0), None]));
        assert_eq!(matched("b a", "b<<a a"), Some(vec![Some(0), Some(1)]));
        assert_eq!(matched("b a", "b<<a c<a"), Some(vec![Some(0), Some(1)]));
        assert_eq!(matched("b", "b<a"), Some(vec![Some(0)]));
        assert_eq!(matched("a b", "b<a c<b"), Some(vec![Some(0), Some(1)]));
        assert_eq!(matched("b c", "b<<a c<<b"), Some(vec![Some(0), Some(1)]));
    }

    #[test]
    fn a_was_that_cannot_be_followed_is_refused() {
        for new in ["a<b b<a", "a<b", "a<b b", "a<<b", "c<a d<a", "a b<<a c<b"] {
            assert_eq!(matched("a b", new), None, "{new}");
        }
    }
}
