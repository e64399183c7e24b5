//! Which field or variant of a new type is which of the running one, at every depth.
//!
//! Names are matched by [`match_fields`], as they are when values are converted. So whatever the plan
//! asks or tells about a name is about the very value that the migration puts under it.

use super::recode::match_fields;
use std::borrow::Cow;
use worldkeep_schema::{Field, Matches, Type};

/// Each level comes before those inside it.
pub(super) struct Correspondence<'a>(pub Vec<Level<'a>>);

/// Two versions of one struct, enum or array. A version that lacks it has no fields.
pub(super) struct Level<'a> {
    pub kind: Kind,
    /// For an array, as [`Type::elements_beside`] gives them.
    pub old: Cow<'a, [Field]>,
    pub new: Cow<'a, [Field]>,
    pub matches: Matches,
    /// The names that lead here, each after a dot. An array's first element stands for all.
    pub old_path: String,
    pub path: String,
}

#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) enum Kind {
    Struct,
    Enum,
    Array,
}

impl<'a> Correspondence<'a> {
    /// For columns or parameters, which the plan has matched.
    pub fn new(old: &'a [Field], new: &'a [Field], matches: Matches) -> Self {
        let mut all = Correspondence(Vec::new());
        let level = Level {
            kind: Kind::Struct,
            old: old.into(),
            new: new.into(),
            matches,
            old_path: String::new(),
            path: String::new(),
        };
        all.add(level, [None; 2]);
        all
    }

    pub fn of_types(old: &'a Type, new: &'a Type) -> Self {
        let mut all = Correspondence(Vec::new());
        all.add_types((Some(old), String::new()), (Some(new), String::new()));
        all
    }

    /// `types` are those whose members the level has.
    fn add(&mut self, level: Level<'a>, [old_type, new_type]: [Option<&'a Type>; 2]) {
        let side = |ty: Option<&'a Type>, fields: &Cow<'a, [Field]>, path, at: Option<usize>| {
            let inner = at.and_then(|at| match fields {
                Cow::Borrowed(fields) => Some(&fields[at].ty),
                Cow::Owned(_) => ty?.part(0),
            });
            let path = at.map(|at| format!("{path}.{}", fields[at].name));
            (inner, path.unwrap_or_default())
        };
        let present = (level.matches.iter().enumerate()).map(|(at, &found)| (found, Some(at)));
        let lost = level.lost_positions().map(|at| (Some(at), None));
        let inner = Vec::from_iter(present.chain(lost).map(|(old, new)| {
            (
                side(old_type, &level.old, &level.old_path, old),
                side(new_type, &level.new, &level.path, new),
            )
        }));
        self.0.push(level);
        (inner.into_iter()).for_each(|(old, new)| self.add_types(old, new));
    }

    fn add_types(
        &mut self,
        (old_type, old_path): (Option<&'a Type>, String),
        (new_type, path): (Option<&'a Type>, String),
    ) {
        let [before, now] = [old_type, new_type].map(|it| it.and_then(with_members));
        let kind = match (before, now) {
            (None, None) => return,
            (Some((kind, _)), None) | (None, Some((kind, _))) => kind,
            (Some((before, _)), Some((kind, _))) if before == kind => kind,
            (Some((Kind::Enum, _)), _) | (_, Some((Kind::Enum, _))) => {
                self.add_types((old_type, old_path), (None, String::new()));
                return self.add_types((None, String::new()), (new_type, path));
            }
            _ => Kind::Struct,
        };
        let [before, now] = [before, now].map(|it| it.map(|(_, ty)| ty));
        let (old, new) = (members(before, now), members(now, before));
        // No value can be converted then, so only an empty table or a conversion gets this far.
        let by_name = |_| {
            let namesake = |new: &Field| old.iter().position(|old| old.name == new.name);
            new.iter().map(namesake).collect()
        };
        let level = Level {
            kind,
            matches: match_fields(&old, &new).unwrap_or_else(by_name),
            old,
            new,
            old_path,
            path,
        };
        self.add(level, [before, now]);
    }
}

/// Looks through options and lists, which have no names of their own.
fn with_members(ty: &Type) -> Option<(Kind, &Type)> {
    match ty {
        Type::Option(inner) | Type::List(inner) => with_members(inner),
        Type::Array(..) => Some((Kind::Array, ty)),
        Type::Struct(_) => Some((Kind::Struct, ty)),
        Type::Enum(_) => Some((Kind::Enum, ty)),
        _ => None,
    }
}

fn members<'a>(ty: Option<&'a Type>, other: Option<&Type>) -> Cow<'a, [Field]> {
    match ty {
        None => Cow::Borrowed(&[]),
        Some(Type::Struct(inner) | Type::Enum(inner)) => Cow::Borrowed(&inner.fields),
        Some(array) => {
            // The game has declared no default for them, so none may hide that they are dropped.
            let mut elements = array.elements_beside(other.unwrap_or(array));
            elements.iter_mut().for_each(|it| it.default = None);
            Cow::Owned(elements)
        }
    }
}

impl Level<'_> {
    /// Each as it was and as it is.
    pub fn kept(&self) -> impl Iterator<Item = (&Field, &Field)> {
        let pairs = self.matches.iter().zip(&*self.new);
        pairs.filter_map(|(&found, new)| Some((&self.old[found?], new)))
    }

    pub fn lost(&self) -> Vec<&Field> {
        self.lost_positions().map(|at| &self.old[at]).collect()
    }

    pub fn added(&self) -> Vec<&Field> {
        let added = (self.new.iter().zip(&self.matches)).filter(|(_, found)| found.is_none());
        added.map(|(new, _)| new).collect()
    }

    pub fn lost_positions(&self) -> impl Iterator<Item = usize> + use<> {
        let mut lost = Vec::from_iter((0..self.old.len()).map(Some));
        (self.matches.iter().flatten()).for_each(|&at| lost[at] = None);
        lost.into_iter().flatten()
    }

    /// Whether the whole struct has moved into a field of a new one, or out of an old one. That is
    /// how `Loot(Reward, bool)` differs from `Loot(Reward)`, whose payload is the reward itself.
    pub fn changes_depth(&self) -> bool {
        let holds = |outer: &[Field], moved: &[Field]| {
            let inner = outer.iter().filter_map(|it| with_members(&it.ty));
            let has_moved = |field: &Field| moved.iter().any(|it| field.answers_to(&it.name));
            { inner }.any(|(_, ty)| members(Some(ty), None).iter().any(has_moved))
        };
        self.kind == Kind::Struct
            && self.kept().next().is_none()
            && (holds(&self.new, &self.old) || holds(&self.old, &self.new))
    }
}
