//! Matches two versions of a type, part by part. `docs/internals/protocol.md` states a client's rules.

use crate::{Codec, Field, Recode, Source, Type, gone_inside};
use std::borrow::Cow;

/// For each field of the second version, its position in the first.
pub type Matches = Vec<Option<usize>>;

/// Why a value goes from one version of its type to another.
#[derive(Clone, Copy)]
pub enum Crossing<'a> {
    /// A publish converts what is stored, and matches names by this function.
    Migrating(fn(&[Field], &[Field]) -> Result<Matches, String>),
    /// A client reads the world's value. It may lack no counterpart for a field with one of these
    /// names, since a default would then hide that the field was dropped or not selected.
    Reading(&'a [String]),
    /// A client sends its own value, of which only defaults may be left out. The names are as for reading.
    Sending(&'a [String]),
}

/// Where a client's field is among the world's, or the other way round. It is one of `fields`.
pub fn counterpart(field: &Field, fields: &[Field], others: &[Field]) -> Option<usize> {
    position(others, &field.name).or_else(|| renamed_as(field, fields, others).next())
}

/// The positions of the `others` that a `was` on either side ties to `field`.
fn renamed_as(field: &Field, fields: &[Field], others: &[Field]) -> impl Iterator<Item = usize> {
    let was = |new: &Field, old: &Field| new.was.as_ref() == Some(&old.name);
    (0..others.len()).filter(move |&at| {
        let other = &others[at];
        (was(field, other) || was(other, field)) && position(fields, &other.name).is_none()
    })
}

fn position(fields: &[Field], name: &str) -> Option<usize> {
    fields.iter().position(|field| field.name == name)
}

impl Crossing<'_> {
    /// Fails with the innermost difference that cannot be bridged.
    pub fn recode(self, from: &Type, to: &Type) -> Result<Recode, String> {
        let inner = |from, to| self.recode(from, to).map(Box::new);
        let is_client = !matches!(self, Crossing::Migrating(_));
        let recode = match (from, to) {
            (Type::Array(from, length), Type::Array(to, new_length)) if length == new_length => {
                Recode::Array(inner(from, to)?, *length)
            }
            _ if let (Some(from), Some(to)) =
                (fields_beside(from, to), fields_beside(to, from)) =>
            {
                self.fields(&from, &to)?
            }
            (Type::Enum(from), Type::Enum(to)) => self.variants(&from.fields, &to.fields)?,
            (Type::Option(from), Type::Option(to)) => Recode::Option(inner(from, to)?),
            _ if is_client && to.is_empty() => pass_over(from),
            (_, Type::Option(to)) if from.is_empty() && !to.is_empty() => Recode::Struct {
                old: Vec::new(),
                new: vec![Source::Constant(None::<()>.to_bytes())],
            },
            (_, Type::Option(to)) => Recode::Wrap(inner(from, to)?),
            (Type::Option(from), _) => Recode::Unwrap(inner(from, to)?),
            _ if let Some((from, to)) = from.element().zip(to.element()) => {
                Recode::List(inner(from, to)?)
            }
            (Type::String, Type::Bytes) => Recode::Copy(Type::String),
            _ if to.reads(from) => Recode::Copy(from.clone()),
            _ if from.is_number() && to.is_number() => Recode::Number {
                from: from.clone(),
                to: to.clone(),
                rounds: is_client && (from, to) == (&Type::F64, &Type::F32),
            },
            _ => return Err(format!("{from} does not become {to} by itself")),
        };
        let is_sent = matches!(self, Crossing::Sending(_));
        Ok(match keeps_bytes(&recode) {
            true => Recode::Copy(from.clone()),
            false if is_sent && !recode.dropped_fields().is_empty() => {
                Recode::DropsDefaults(Box::new(recode))
            }
            false => recode,
        })
    }

    fn fields(self, from: &[Field], to: &[Field]) -> Result<Recode, String> {
        let matches = self.matches(from, to)?;
        match self {
            Crossing::Migrating(_) => {}
            Crossing::Reading(gone) => check_unmatched(to, from, gone)?,
            Crossing::Sending(gone) => check_unmatched(from, to, gone)?,
        }
        let sources = to.iter().zip(matches).map(|(field, found)| match found {
            Some(at) => Ok(Source::Old(at, self.part(&from[at], field)?)),
            None => (field.stand_in().map(Source::Constant)).ok_or_else(|| {
                format!("the field `{}` has no value and no #[default]", field.name)
            }),
        });
        Ok(Recode::Struct {
            new: sources.collect::<Result<_, String>>()?,
            old: from.to_vec(),
        })
    }

    fn variants(self, from: &[Field], to: &[Field]) -> Result<Recode, String> {
        let unknown = (to.iter()).position(|it| it.is_unknown && matches!(self, Self::Reading(_)));
        let mut variants = Vec::from_iter(from.iter().map(|variant| {
            let stand_in = unknown.map(|at| (at as u64, Recode::Unknown(variant.ty.clone())));
            (variant.name.clone(), stand_in)
        }));
        let matches = self.matches(from, to)?;
        // A client's `#[unknown]` may stand for any variant that it lacks, and must not replace that.
        let may_stand_in = matches!(self, Self::Sending(_)) && matches.contains(&None);
        for ((number, variant), found) in (0..).zip(to).zip(matches) {
            if let Some(at) = found.filter(|&at| !(may_stand_in && from[at].is_unknown)) {
                variants[at].1 = Some((number, self.part(&from[at], variant)?));
            }
        }
        Ok(Recode::Enum(variants))
    }

    fn part(self, from: &Field, to: &Field) -> Result<Recode, String> {
        let recode = match self {
            Crossing::Migrating(_) => self.recode(&from.ty, &to.ty),
            Crossing::Reading(gone) => {
                Crossing::Reading(&gone_inside(gone, &from.name)).recode(&from.ty, &to.ty)
            }
            Crossing::Sending(gone) => {
                Crossing::Sending(&gone_inside(gone, &to.name)).recode(&from.ty, &to.ty)
            }
        };
        recode.map_err(|problem| format!("`{}`: {problem}", to.name))
    }

    fn matches(self, from: &[Field], to: &[Field]) -> Result<Matches, String> {
        if let Crossing::Migrating(match_names) = self {
            return match_names(from, to);
        }
        check_reused_names(from, to)?;
        Ok(to.iter().map(|it| counterpart(it, to, from)).collect())
    }
}

/// Fails if a name means one thing to a client and another to the world.
pub fn check_reused_names(one: &[Field], other: &[Field]) -> Result<(), String> {
    let mut both_ways = [(one, other), (other, one)].into_iter();
    match both_ways
        .find_map(|(one, other)| reused_name(one, other).or_else(|| name_between(one, other)))
    {
        Some(name) => Err(format!("the name `{name}` has passed to something else")),
        None => Ok(()),
    }
}

/// A name of `earlier` that `later` has renamed, and that another field there has or had too.
fn reused_name<'a>(earlier: &[Field], later: &'a [Field]) -> Option<&'a str> {
    later.iter().find_map(|field| {
        let was = field.was.as_deref()?;
        let is_new = |it: &Field| position(earlier, &it.name).is_none();
        let is_rival = |it: &Field| {
            it.name == was || it.name != field.name && it.answers_to(was) && is_new(it)
        };
        (position(earlier, was).is_some() && is_new(field) && later.iter().any(is_rival))
            .then_some(was)
    })
}

/// The former name of a field that `others` lack, if they have both that name and a field that had this one's.
/// Either side may be the later one.
fn name_between<'a>(fields: &'a [Field], others: &[Field]) -> Option<&'a str> {
    fields.iter().find_map(|field| {
        let was = field.was.as_deref()?;
        let is_torn = position(others, &field.name).is_none()
            && renamed_as(field, fields, others).count() > 1;
        is_torn.then_some(was)
    })
}

fn check_unmatched(clients: &[Field], worlds: &[Field], gone: &[String]) -> Result<(), String> {
    let is_gone = |it: &&Field| it.is_gone(gone) && counterpart(it, clients, worlds).is_none();
    if let Some(field) = clients.iter().find(is_gone) {
        return Err(format!("the field `{}` is gone", field.name));
    }
    // A client that is two renames ahead has no name left in common with the world. One that is behind
    // would look the same, so the world lists such a field as `NAME?` when it drops it.
    let is_alone = |field, fields, others| counterpart(field, fields, others).is_none();
    let is_known_dropped = |it: &Field| {
        gone.iter()
            .any(|mark| mark.strip_suffix('?') == Some(&it.name))
    };
    let renamed = (clients.iter())
        .find(|it| it.was.is_some() && is_alone(it, clients, worlds) && !is_known_dropped(it));
    if let Some(field) = renamed
        && let Some(other) = worlds.iter().find(|it| is_alone(it, worlds, clients))
    {
        return Err(format!(
            "the field `{}` may once have been `{}`",
            field.name, other.name
        ));
    }
    // The payload of `Loot(Reward)` is the reward itself, and that of `Loot(Reward, bool)` a tuple.
    let [is_tuple, worlds_is_tuple] = [clients, worlds].map(|it| Some(it.first()?.name == "0"));
    if is_tuple
        .zip(worlds_is_tuple)
        .is_some_and(|(ours, theirs)| ours != theirs)
        && (clients.iter()).all(|it| counterpart(it, clients, worlds).is_none())
    {
        return Err("a tuple does not match named fields".into());
    }
    // Only a default shows that a tuple's last parts are the new ones.
    let mut extra = worlds.iter().skip(clients.len());
    match is_tuple == Some(true) && extra.any(|it| it.stand_in().is_none()) {
        true => Err("a tuple has grown, and its last part has no default".into()),
        false => Ok(()),
    }
}

fn fields_beside<'a>(ty: &'a Type, other: &Type) -> Option<Cow<'a, [Field]>> {
    match ty {
        Type::Struct(inner) => Some(Cow::Borrowed(&inner.fields)),
        Type::Array(..) => Some(Cow::Owned(ty.elements_beside(other))),
        _ => None,
    }
}

fn pass_over(ty: &Type) -> Recode {
    Recode::Struct {
        old: vec![Field::new("0", ty.clone())],
        new: Vec::new(),
    }
}

fn keeps_bytes(recode: &Recode) -> bool {
    match recode {
        Recode::Option(inner) | Recode::List(inner) | Recode::Array(inner, _) => inner.is_copy(),
        Recode::Struct { old, new } => {
            let stays = |(at, source): (usize, &Source)| match source {
                Source::Old(from, inner) => *from == at && inner.is_copy(),
                Source::Constant(_) => false,
            };
            old.len() == new.len() && new.iter().enumerate().all(stays)
        }
        Recode::Enum(variants) => (0..).zip(variants).all(|(at, (_, new))| {
            (new.as_ref()).is_some_and(|(number, payload)| *number == at && payload.is_copy())
        }),
        _ => false,
    }
}

/// A table's key, between the world's version and a client's. The client can hold only the rows
/// whose keys come back from its version as they were, since two others could become one.
#[derive(Debug)]
pub struct KeyRecodes {
    pub to_client: Recode,
    pub to_world: Recode,
}

impl KeyRecodes {
    /// Each side is its columns, and the positions of its key among them.
    pub fn new(
        worlds: (&[Field], &[u16]),
        clients: (&[Field], &[u16]),
        gone: &[String],
    ) -> Result<Self, String> {
        let [theirs, ours] = [worlds, clients].map(|(columns, key)| {
            Vec::from_iter(key.iter().map(|&at| columns[usize::from(at)].clone()))
        });
        let names = |key: &[Field]| Vec::from_iter(key.iter().map(|it| &it.name[..])).join(", ");
        let difference = format!("is ({}), not ({})", names(&theirs), names(&ours));
        let has_moved = (0..).zip(clients.0).any(|(at, column)| {
            counterpart(column, clients.0, worlds.0)
                .is_some_and(|found| worlds.1.contains(&(found as u16)) != clients.1.contains(&at))
        });
        if has_moved || theirs.is_empty() != ours.is_empty() {
            return Err(difference);
        }
        let [theirs, ours] = [theirs, ours].map(|key| Type::structure("", key));
        let explain = |problem| format!("{difference}: {problem}");
        Ok(KeyRecodes {
            to_client: (Crossing::Reading(gone).recode(&theirs, &ours)).map_err(explain)?,
            to_world: (Crossing::Sending(gone).recode(&ours, &theirs)).map_err(explain)?,
        })
    }
}
