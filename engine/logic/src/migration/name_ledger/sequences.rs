//! Arrays and lists, whose elements may have been the fields of a struct or a tuple, or become them.
//!
//! An array may be long, so the ledger has one history for all its elements, which is the first one's.

use super::entries::{Entry, Identity};
use super::survey::{Member, Remedy, Surveyor};
use super::types::{MIXED_TUPLE, TUPLE, is_tuple};
use worldkeep_schema::{Field, Type};

// Kinds of value that a member may have held. These words are part of stored keys.
pub(super) const SEQUENCE: &str = "a list or an array";
const SEQUENCE_WITH_NAMES: &str = "a list or an array with structs or enums";
const NAMED_ELEMENTS: &str = "a struct whose fields had numbers";

fn has_names(ty: &Type) -> bool {
    ty.contains(&|it| matches!(it, Type::Struct(_) | Type::Enum(_)))
}

pub(super) fn was_later_element(field: &Field) -> bool {
    let position = field.was.as_ref().and_then(|was| was.parse().ok());
    position.is_some_and(|at: usize| at > 0)
}

impl Surveyor<'_> {
    pub fn list(&mut self, list: &Member, element: &mut Type) {
        self.check_sequence(list, element);
        let first = self.first_element(list, list.path.clone());
        self.survey
            .members
            .insert(first.identity, ("0".into(), None));
        self.value(&first, element);
    }

    /// An array has no place for a `was`. So if its elements are named fields in the running module, this
    /// returns the tuple to match in its place, whose values have the same bytes.
    pub fn array(&mut self, array: &Member, element: &mut Type, length: usize) -> Option<Type> {
        self.check_sequence(array, element);
        let as_written = element.clone();
        let first = self.first_element(array, array.path_to("0"));
        self.survey
            .members
            .insert(first.identity, ("0".into(), None));
        self.value(&first, element);
        let has_had_fields = first.identity != array.identity.child("0")
            || self
                .running
                .and_then(|it| it.name_of(first.identity))
                .is_some_and(|it| it != "0")
            || [TUPLE, NAMED_ELEMENTS]
                .iter()
                .any(|it| self.has_held(array, it));
        if !has_had_fields {
            return None;
        }
        let has_only_arrays =
            as_written.contains(&|it| matches!(it, Type::Array(..))) && !has_names(&as_written);
        let mut fields =
            Vec::from_iter((0..length).map(|at| Field::new(at.to_string(), element.clone())));
        for field in &mut fields {
            let key = Entry::Name.of(array.identity, &field.name);
            let Some(identity) = self.known(key).map(Identity) else {
                continue;
            };
            self.survey
                .members
                .insert(identity, (field.name.clone(), None));
            self.list_former_names(array, field, identity, false);
            if self.running.and_then(|it| it.name_of(identity)).is_some() {
                self.tie_to_running(array, field, identity);
            }
            // As a named field, it may have given its own elements other names than the first has.
            if identity != first.identity && has_only_arrays {
                let member = Member {
                    identity,
                    path: array.path_to(&field.name),
                    ..array.clone()
                };
                let mut own = as_written.clone();
                self.value(&member, &mut own);
                if field.was.is_some() {
                    field.ty = own;
                }
            }
        }
        (fields.iter().any(|it| it.was.is_some()))
            .then(|| Type::structure(format!("[{element}; {length}]"), fields))
    }

    fn first_element(&mut self, sequence: &Member, path: String) -> Member {
        let key = Entry::Name.of(sequence.identity, "0");
        let identity = (self.known(key)).map_or(sequence.identity.child("0"), Identity);
        self.survey.implied.0.insert(key, identity.0);
        Member {
            identity,
            path,
            ..sequence.clone()
        }
    }

    fn check_sequence(&mut self, member: &Member, element: &Type) {
        let path = &member.path;
        let was_struct = self.known(Entry::Position.at(member.identity, 0)).is_some();
        let (was_tuple, is_new) = (self.has_held(member, TUPLE), !self.holds(member, SEQUENCE));
        if is_new && self.has_held(member, MIXED_TUPLE) {
            self.refuse_tuple(member);
        } else if is_new && was_struct && !was_tuple && !matches!(element, Type::Struct(_)) {
            let problem = format!(
                "`{path}` was a struct, and the fields that older callers give in an array would be \
                 taken for its elements. If they mean something else, give it a new name."
            );
            self.find(member.owner, path, Remedy::StatementOrRollback, problem);
        }
        if has_names(element)
            && !self.holds(member, SEQUENCE_WITH_NAMES)
            && was_tuple
            && self.has_held(member, NAMED_ELEMENTS)
        {
            let problem = format!(
                "`{path}` has had named fields, which may have changed apart from each other, so they \
                 cannot become elements that are structs or enums. Use a new name, and move the values \
                 with a conversion."
            );
            self.find(member.owner, path, Remedy::OtherSource, problem);
        }
    }

    /// Named fields can change apart from each other, so they cannot share the history of their members.
    pub fn check_named_elements(&mut self, member: &Member, fields: &[Field]) {
        if fields.iter().any(was_later_element)
            && !self.holds(member, NAMED_ELEMENTS)
            && self.has_held(member, SEQUENCE_WITH_NAMES)
        {
            let problem = format!(
                "`{}` was an array of structs or enums, whose elements cannot become fields with \
                 `was`. Use a new name, and move the values with a conversion.",
                member.path
            );
            self.find(member.owner, &member.path, Remedy::OtherSource, problem);
        }
    }

    /// Goes through the types of a struct's fields. Those that were elements have the first one's past.
    pub fn field_values(&mut self, parent: &Member, members: &[Member], fields: &mut [Field]) {
        let was_sequence = self.has_held(parent, SEQUENCE);
        let are_elements =
            was_sequence && is_tuple(fields) && fields.iter().all(|it| it.ty == fields[0].ty);
        for (member, field) in members.iter().zip(fields) {
            if are_elements {
                let first = Member {
                    path: member.path.clone(),
                    ..members[0].clone()
                };
                self.value(&first, &mut field.ty);
                continue;
            }
            let is_named_now = (self.running).is_some_and(|running| {
                (running.name_of(member.identity)).is_none_or(|it| field.was.as_deref() == Some(it))
            });
            if was_sequence && is_named_now && was_later_element(field) && !has_names(&field.ty) {
                let first = self.first_element(parent, member.path.clone());
                self.value(&first, &mut field.ty.clone());
            }
            self.value(member, &mut field.ty);
        }
    }
}
