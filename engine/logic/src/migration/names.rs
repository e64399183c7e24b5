//! Matches the names of a new module's tables, columns, calls, parameters, fields and variants with the world's.
//!
//! The ledger of names refuses a publish in which a name passes to something else. Earlier releases
//! and `worldkeep dev` allow that, so a `was` is followed here even if its name stays in use.

use std::collections::BTreeMap;
use worldkeep_schema::Field;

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

/// For each `new` name, the position of its `running` self.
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
