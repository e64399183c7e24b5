//! Which field or variant of a new type is which of the running one, at every depth.
//!
//! Names are matched by [`match_fields`], as they are when values are converted. So whatever the plan
//! asks or tells about a name is about the very value that the migration puts under it.

use super::recode::match_fields;
use worldkeep_schema::{Field, Matches, Type};

/// Each level comes before those inside it.
pub(super) struct Correspondence<'a>(pub Vec<Level<'a>>);

/// Two versions of one struct, enum or array. A version that lacks it has no fields.
pub(super) struct Level<'a> {
    pub kind: Kind,
    pub old: &'a [Field],
    pub new: &'a [Field],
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
        all.add(Level {
            kind: Kind::Struct,
            old,
            new,
            matches,
            old_path: String::new(),
            path: String::new(),
        });
        all
    }

    pub fn of_types(old: &'a Type, new: &'a Type) -> Self {
        let mut all = Correspondence(Vec::new());
        all.add_types((Some(old), String::new()), (Some(new), String::new()));
        all
    }

    /// For the columns or parameters of something that is added.
    pub fn of_new(new: &'a [Field]) -> Self {
        Correspondence::new(&[], new, vec![None; new.len()])
    }

    pub fn may_be_reordered(&self) -> bool {
        self.0.iter().any(Level::may_be_reordered)
    }

    fn add(&mut self, level: Level<'a>) {
        let kept = level.kept().map(|(old, new)| (Some(old), Some(new)));
        let lost = level.lost().into_iter().map(|old| (Some(old), None));
        let added = level.added().into_iter().map(|new| (None, Some(new)));
        let side = |field: Option<&'a Field>, path: &str| {
            let path = field.map(|it| format!("{path}.{}", it.name));
            (field.map(|it| &it.ty), path.unwrap_or_default())
        };
        let inner = (kept.chain(lost).chain(added))
            .take(level.distinct_max())
            .map(|(old, new)| (side(old, &level.old_path), side(new, &level.path)));
        let inner = Vec::from_iter(inner);
        self.0.push(level);
        (inner.into_iter()).for_each(|(old, new)| self.add_types(old, new));
    }

    fn add_types(
        &mut self,
        (old_type, old_path): (Option<&'a Type>, String),
        (new_type, path): (Option<&'a Type>, String),
    ) {
        let (kind, old, new) = match (old_type.and_then(members), new_type.and_then(members)) {
            (None, None) => return,
            (Some((kind, old)), None) => (kind, old, &[][..]),
            (None, Some((kind, new))) => (kind, &[][..], new),
            (Some((before, old)), Some((kind, new))) if before == kind => (kind, old, new),
            (Some((Kind::Enum, _)), _) | (_, Some((Kind::Enum, _))) => {
                self.add_types((old_type, old_path), (None, String::new()));
                return self.add_types((None, String::new()), (new_type, path));
            }
            (Some((_, old)), Some((_, new))) => (Kind::Struct, old, new),
        };
        // No value can be converted then, so only an empty table or a conversion gets this far.
        let by_name = |_| {
            let namesake = |new: &Field| old.iter().position(|old| old.name == new.name);
            new.iter().map(namesake).collect()
        };
        self.add(Level {
            kind,
            old,
            new,
            matches: match_fields(old, new).unwrap_or_else(by_name),
            old_path,
            path,
        });
    }
}

/// Looks through options and lists, which have no names of their own.
fn members(ty: &Type) -> Option<(Kind, &[Field])> {
    match ty {
        Type::Option(inner) | Type::List(inner) => members(inner),
        Type::Struct(inner) if ty.as_array().is_some() => Some((Kind::Array, &inner.fields)),
        Type::Struct(inner) => Some((Kind::Struct, &inner.fields)),
        Type::Enum(inner) => Some((Kind::Enum, &inner.fields)),
        _ => None,
    }
}

impl<'a> Level<'a> {
    /// Each as it was and as it is.
    pub fn kept(&self) -> impl Iterator<Item = (&'a Field, &'a Field)> {
        let pairs = self.matches.iter().zip(self.new);
        (pairs.filter_map(|(&found, new)| Some((&self.old[found?], new)))).take(self.distinct_max())
    }

    pub fn lost(&self) -> Vec<&'a Field> {
        let mut lost = Vec::from_iter(self.old.iter().map(Some));
        (self.matches.iter().flatten()).for_each(|&at| lost[at] = None);
        Vec::from_iter(lost.into_iter().flatten().take(self.distinct_max()))
    }

    pub fn added(&self) -> Vec<&'a Field> {
        let added = (self.new.iter().zip(&self.matches)).filter(|(_, found)| found.is_none());
        Vec::from_iter(added.map(|(new, _)| new).take(self.distinct_max()))
    }

    /// Of an array's elements that are kept, lost or added, the first stands for the others.
    fn distinct_max(&self) -> usize {
        match self.kind {
            Kind::Array => 1,
            _ => usize::MAX,
        }
    }

    /// Whether an unnamed field has the type that another has given up. Such fields are matched by
    /// position, and a wrapper leaves no name in a type, so they may well have changed places.
    pub fn may_be_reordered(&self) -> bool {
        let is_tuple = |fields: &[Field]| fields.first().is_some_and(|it| it.name == "0");
        if self.kind != Kind::Struct || !is_tuple(self.old) || !is_tuple(self.new) {
            return false;
        }
        let shown = |field: &Field| field.ty.to_string();
        let retyped = self.kept().filter(|(old, new)| shown(old) != shown(new));
        let (mut given_up, mut taken): (Vec<_>, Vec<_>) = retyped.unzip();
        given_up.extend(self.lost());
        taken.extend(self.added());
        let given_up = Vec::from_iter(given_up.into_iter().map(shown));
        taken.iter().any(|new| given_up.contains(&shown(new)))
    }

    /// Whether the whole struct has moved into a field of a new one, or out of an old one. That is
    /// how `Loot(Reward, bool)` differs from `Loot(Reward)`, whose payload is the reward itself.
    pub fn changes_depth(&self) -> bool {
        let holds = |outer: &[Field], moved: &[Field]| {
            let inner = outer.iter().filter_map(|it| members(&it.ty));
            (inner.flat_map(|(_, fields)| fields))
                .any(|field| moved.iter().any(|it| field.answers_to(&it.name)))
        };
        self.kind == Kind::Struct
            && self.kept().next().is_none()
            && (holds(self.new, self.old) || holds(self.old, self.new))
    }
}
