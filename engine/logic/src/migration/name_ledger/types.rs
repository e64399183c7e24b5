//! Checks a member's type against those that it has had.

use super::entries::Entry;
use super::sequences::SEQUENCE;
use super::survey::{Member, Owner, Remedy, Surveyor};
use crate::migration::correspondence::Correspondence;
use worldkeep_schema::{Field, Type, ends_a_path, own_paths};

// The kinds of value that a member may have held. These words are part of stored keys.
const TEXT: &str = "text";
const BYTES: &str = "bytes";
const NUMBER: &str = "a number";
const TIME: &str = "a timestamp";
const DURATION: &str = "a duration";
/// JSON spells each group alike, so a caller who means one would be taken to mean another.
const SPELT_ALIKE: [&[&str]; 2] = [&[TEXT, BYTES], &[NUMBER, TIME, DURATION]];

pub(super) const TUPLE: &str = "a tuple";
pub(super) const MIXED_TUPLE: &str = "a tuple of several types";
const DESCRIBED_TUPLE: &str = "a tuple with its Rust types";
const PLAIN_TUPLE: &str = "a tuple without its Rust types";
const WRAPPERS_DECIDE: &str = "a tuple with fields that differ only in their wrappers";

impl Surveyor<'_> {
    pub fn columns(&mut self, table: &Member, columns: &mut [Field]) {
        let is_old = self.known(Entry::Position.at(table.identity, 0)).is_some();
        for Field { name, .. } in &*columns {
            let is_added = match self.running {
                Some(_) => is_old && !self.running_members(table).any(|it| it.1 == name),
                None => self.was_added_earlier(table, name),
            };
            let is_back =
                table.is_back && self.known(Entry::Name.of(table.identity, name)).is_some();
            if is_added && !is_back {
                let key = Entry::AddedColumn.of(table.identity, name);
                self.survey.lasting.0.insert(key, 1);
            }
        }
        self.fields(table, columns);
    }

    /// Those of a struct, or a call's parameters.
    pub fn fields(&mut self, parent: &Member, fields: &mut [Field]) {
        let members = self.members(parent, fields, false);
        if !parent.is_result {
            self.enter_positions(parent, &members);
        }
        self.field_values(parent, &members, fields);
    }

    pub fn value(&mut self, member: &Member, mut ty: &mut Type) {
        let path = &member.path;
        if !self.imply(Entry::Outline.of(member.identity, outline(ty))) && member.is_back {
            let problem = format!(
                "`{path}` was dropped by an earlier publish, and can come back only with a type that \
                 it had, which {ty} is not. Give it a name that has never been used there."
            );
            self.find(member.owner, path, Remedy::OtherSource, problem);
        }
        while let Type::Option(inner) = ty {
            ty = inner;
        }
        match ty {
            Type::List(element) => self.list(member, element),
            Type::Array(element, length) => {
                if let Some(tuple) = self.array(member, element, *length) {
                    *ty = tuple;
                }
            }
            Type::Struct(inner) => {
                self.check_unnamed_fields(member, &inner.fields);
                self.fields(member, &mut inner.fields);
            }
            Type::Enum(inner) => {
                let variants = self.members(member, &mut inner.fields, true);
                for (variant, field) in variants.iter().zip(&mut inner.fields) {
                    self.value(variant, &mut field.ty);
                }
            }
            Type::String => self.check_spelling(member, TEXT),
            Type::Bytes => self.check_spelling(member, BYTES),
            Type::Timestamp => self.check_spelling(member, TIME),
            Type::Duration => self.check_spelling(member, DURATION),
            _ if ty.is_number() => self.check_spelling(member, NUMBER),
            _ => {}
        }
    }

    pub fn has_held(&self, member: &Member, kind: &str) -> bool {
        self.known(Entry::Held.of(member.identity, kind)).is_some()
    }

    /// Returns whether it has held that before.
    pub fn holds(&mut self, member: &Member, kind: &str) -> bool {
        self.imply(Entry::Held.of(member.identity, kind))
    }

    fn check_spelling(&mut self, member: &Member, kind: &str) {
        let groups = SPELT_ALIKE.into_iter().filter(|it| it.contains(&kind));
        if !self.holds(member, kind)
            && let Some(earlier) = groups.flatten().find(|it| self.has_held(member, it))
        {
            let problem = format!(
                "`{}` has held {earlier}, and cannot hold {kind}: JSON spells both alike, so older \
                 callers and files would be misread. Use a new name, with no `was`. A conversion can \
                 move stored values there.",
                member.path
            );
            self.find(member.owner, &member.path, Remedy::OtherSource, problem);
        }
    }

    /// A tuple's fields have only their positions and types to be known by, so neither may change.
    fn check_unnamed_fields(&mut self, member: &Member, fields: &[Field]) {
        let path = &member.path;
        if !is_tuple(fields) {
            return self.check_named_elements(member, fields);
        }
        let (plain, written) = (plain_types(fields), rust_types(fields));
        let mut is_known =
            |types: &[String]| self.imply(Entry::Tuple.of(member.identity, types.join("\n")));
        let (has_plain, has_written) = (is_known(&plain), written.as_deref().map(is_known));
        let was_described = self.has_held(member, DESCRIBED_TUPLE);
        if written.is_some() {
            self.holds(member, DESCRIBED_TUPLE);
        }
        let types = written.as_ref().unwrap_or(&plain);
        // Without Rust types, two structs may differ in no more than their members.
        let is_mixed =
            types.iter().any(|it| *it != types[0]) || fields.iter().any(|it| it.ty != fields[0].ty);
        let becomes_mixed = is_mixed && !self.holds(member, MIXED_TUPLE);
        let was_tuple = self.holds(member, TUPLE);
        let is_same = has_written.filter(|_| was_described).unwrap_or(has_plain);
        if was_tuple && !is_same || becomes_mixed && self.has_held(member, SEQUENCE) {
            return self.refuse_tuple(member);
        }
        let mut pairs = (0..fields.len()).flat_map(|at| (0..at).map(move |other| (at, other)));
        let wrappers_decide = pairs.any(|(a, b)| plain[a] == plain[b] && types[a] != types[b]);
        let is_unseen = match written {
            Some(_) => wrappers_decide && !self.holds(member, WRAPPERS_DECIDE) && !was_described,
            None => !self.holds(member, PLAIN_TUPLE) && self.has_held(member, WRAPPERS_DECIDE),
        };
        if was_tuple && is_unseen {
            let problem = format!(
                "Only wrappers tell the fields of the tuple `{path}` apart, and a module in \
                 TypeScript, or one built with Worldkeep 0.2.0 or earlier, \
                 does not show their order. If the order differs, name the \
                 fields, each with its former position, as in #[was(\"0\")]."
            );
            self.find(member.owner, path, Remedy::Statement, problem);
        }
    }

    pub fn refuse_tuple(&mut self, member: &Member) {
        let problem = format!(
            "The unnamed fields of `{}` have changed, and clients know them only by position. A \
             published tuple keeps its fields' types, wrappers' names included. To change it, name \
             the fields, each with its former position, as in `#[was(\"0\")] item: ItemId`.",
            member.path
        );
        self.find(member.owner, &member.path, Remedy::NamedFields, problem);
    }

    /// JSON may give a struct as an array only while each position has the field that it first had.
    fn enter_positions(&mut self, parent: &Member, members: &[Member]) {
        let reordered = Entry::Reordered.of(parent.identity, "");
        let mut is_reordered = self.known(reordered).is_some();
        let was_sequence = self.has_held(parent, SEQUENCE);
        for (at, Member { identity, .. }) in members.iter().enumerate() {
            let key = Entry::Position.at(parent.identity, at);
            let is_element = || {
                let name = Entry::Name.of(parent.identity, at.to_string());
                let own = [&self.survey.implied, &self.survey.lasting].map(|it| it.0.get(&name));
                own.contains(&Some(&identity.0))
            };
            is_reordered |= match self.known(key) {
                Some(first) => first != identity.0,
                None => was_sequence && !is_element(),
            };
            self.survey.implied.0.insert(key, identity.0);
        }
        if is_reordered && self.running.is_some() {
            if self.known(reordered).is_none() && matches!(parent.owner, Owner::Call(_)) {
                self.survey.newly_reordered.push(parent.path.clone());
            }
            self.survey.lasting.0.insert(reordered, 1);
            let marks = self.survey.marks.entry(parent.owner).or_default();
            marks.reordered.push(parent.inner_path().into());
        }
    }
}

/// A conversion's parameter is given the stored bytes. It may call their wrappers by other names, but
/// must not have the stored ones in other positions.
pub(in crate::migration) fn check_conversion(names: &Correspondence<'_>) -> Result<(), String> {
    for level in &names.0 {
        let Some((stored, taken)) = rust_types(&level.old).zip(rust_types(&level.new)) else {
            continue;
        };
        if (taken.iter().zip(&stored)).any(|(own, old)| own != old && stored.contains(own)) {
            return Err(format!(
                "its parameter has the unnamed fields of `{}` in another order than the stored rows; \
                 give it the stored order",
                level.path.trim_start_matches('.')
            ));
        }
    }
    Ok(())
}

pub(super) fn is_tuple(fields: &[Field]) -> bool {
    fields.first().is_some_and(|it| it.name == "0")
}

/// A type without the members that have identities of their own.
fn outline(ty: &Type) -> String {
    match ty {
        Type::Option(inner) => format!("option<{}>", outline(inner)),
        Type::List(_) => "list".into(),
        // The first releases described an array as a tuple.
        Type::Struct(_) | Type::Array(..) => "struct".into(),
        Type::Enum(_) => "enum".into(),
        scalar => scalar.to_string(),
    }
}

fn plain_types(fields: &[Field]) -> Vec<String> {
    Vec::from_iter(fields.iter().map(|it| format!("plain {}", it.ty)))
}

/// `None` if the module does not say. Code may move, so each path keeps only the end that tells it from
/// the tuple's others, as in `item::Id` beside `hero::Id`.
fn rust_types(fields: &[Field]) -> Option<Vec<String>> {
    let written = Option::<Vec<_>>::from_iter(fields.iter().map(|it| it.rust_type.as_deref()))?;
    let paths = Vec::from_iter(written.iter().copied().flat_map(own_paths));
    let shorten = |piece: &str| {
        let path = piece.trim_end_matches(ends_a_path);
        let mut starts = path.rmatch_indices("::").map(|(at, _)| at);
        let is_own =
            |&at: &usize| (paths.iter()).all(|it| *it == path || !it.ends_with(&path[at..]));
        piece[starts.find(is_own).map_or(0, |at| at + "::".len())..].to_owned()
    };
    let shortened = |ty: &&str| ty.split_inclusive(ends_a_path).map(shorten).collect();
    Some(written.iter().map(shortened).collect())
}
