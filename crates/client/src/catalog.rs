//! The world's schema, and how a call's name becomes its id.

use crate::cache::types_agree;
use std::any::TypeId;
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use worldkeep_schema::{Call, CallDef, CallId, Schema, TableKind, Type, Typed};

pub(crate) struct Catalog {
    pub hash: u64,
    pub schema: Schema,
    calls: BTreeMap<String, KnownCall>,
}

struct KnownCall {
    position: usize,
    /// A Rust type that is known to fit, so that its signature is compared only once.
    fitting_type: OnceLock<TypeId>,
}

/// Which call is meant. It is looked up each time a request is sent, since a publish may come
/// between two attempts.
#[derive(Clone, Debug)]
pub(crate) enum Target {
    Typed {
        name: &'static str,
        rust_type: TypeId,
        /// The arguments, the value and the error.
        signature: fn() -> [Type; 3],
    },
    Named(Box<(String, [Type; 3])>),
    /// It was typed, and has been given a world's types.
    Adapted(Box<(String, [Type; 3])>),
}

impl Target {
    pub fn of<C: Call + 'static>() -> Self {
        Target::Typed {
            name: C::NAME,
            rust_type: TypeId::of::<C>(),
            signature: signature_of::<C>,
        }
    }

    pub fn defined_by(call: &CallDef) -> Self {
        Target::Named(name_and_signature(call))
    }

    pub fn name(&self) -> &str {
        match self {
            Target::Typed { name, .. } => name,
            Target::Named(named) | Target::Adapted(named) => &named.0,
        }
    }

    pub fn signature(&self) -> [Type; 3] {
        match self {
            Target::Typed { signature, .. } => signature(),
            Target::Named(named) | Target::Adapted(named) => named.1.clone(),
        }
    }

    /// This call's value or error as bytes of `C`'s types, unless `C` is another call or they lack it.
    pub fn result_for<'a, C: Call>(
        &self,
        bytes: &'a [u8],
        is_error: bool,
    ) -> Option<Cow<'a, [u8]>> {
        if self.name() != C::NAME {
            return None;
        }
        if let Target::Typed { signature, .. } = self
            && std::ptr::fn_addr_eq(*signature, signature_of::<C> as fn() -> [Type; 3])
        {
            return Some(bytes.into());
        }
        let [_, value, error] = self.signature();
        let (made_with, read_with) = match is_error {
            false => (value, C::Value::ty()),
            true => (error, C::Error::ty()),
        };
        // The world's type may have been wider than either, with other variants at its end.
        let converted = || made_with.convert_bytes(&read_with, bytes).ok();
        (made_with.agrees_with(&read_with).then(converted)?).map(Cow::Owned)
    }
}

impl PartialEq for Target {
    fn eq(&self, other: &Self) -> bool {
        self.name() == other.name() && self.signature() == other.signature()
    }
}

fn name_and_signature(call: &CallDef) -> Box<(String, [Type; 3])> {
    let signature = [
        call.arguments_type(),
        call.value.clone(),
        call.error.clone(),
    ];
    Box::new((call.name.clone(), signature))
}

fn signature_of<C: Call>() -> [Type; 3] {
    [C::ty(), C::Value::ty(), C::Error::ty()]
}

/// A call keeps its id when an enum grows. So a variant that the world lacks could be any other
/// by the time that the call runs.
fn fits(ours: &Type, worlds: &Type) -> bool {
    types_agree(ours, worlds) && !has_more_variants(ours, worlds)
}

fn has_more_variants(ours: &Type, worlds: &Type) -> bool {
    use Type::{Enum, List, Option, Struct};
    match (ours, worlds) {
        (Option(ours), Option(worlds)) | (List(ours), List(worlds)) => {
            has_more_variants(ours, worlds)
        }
        (Struct(ours), Struct(worlds)) | (Enum(ours), Enum(worlds)) => {
            let mut pairs = ours.fields.iter().zip(&worlds.fields);
            ours.fields.len() > worlds.fields.len()
                || pairs.any(|(ours, worlds)| has_more_variants(&ours.ty, &worlds.ty))
        }
        _ => false,
    }
}

impl Catalog {
    pub fn has_event_table_named_in(&self, text: &str) -> bool {
        let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
        (self.schema.tables.iter())
            .filter(|table| table.kind == TableKind::Events)
            .any(|table| (words.clone()).any(|word| word.eq_ignore_ascii_case(&table.name)))
    }

    /// `None` if there is no such call, or if the world might read its bytes differently.
    pub fn resolve(&self, target: &Target) -> Option<CallId> {
        let known = self.calls.get(target.name())?;
        let call = &self.schema.calls[known.position];
        let rust_type = match target {
            Target::Typed { rust_type, .. } => Some(rust_type),
            Target::Named(_) | Target::Adapted(_) => None,
        };
        if rust_type.is_some() && rust_type == known.fitting_type.get() {
            return Some(call.id);
        }
        let [arguments, value, error] = target.signature();
        let fits = fits(&arguments, &call.arguments_type())
            && fits(&value, &call.value)
            && fits(&error, &call.error);
        if fits && let Some(&rust_type) = rust_type {
            known.fitting_type.get_or_init(|| rust_type);
        }
        fits.then_some(call.id)
    }

    /// Gives a call the world's types, if they agree with its own but do not fit them, and hold its
    /// arguments. Its outcome, and a save, then name the types that it ran with.
    pub fn adapt(&self, target: &mut Target, arguments: &mut Vec<u8>) {
        // Whoever calls by name reads the outcome's bytes with the types that they gave.
        if matches!(target, Target::Named(_)) || self.resolve(target).is_some() {
            return;
        }
        let Some(known) = self.calls.get(target.name()) else {
            return;
        };
        let adapted = Target::Adapted(name_and_signature(&self.schema.calls[known.position]));
        let (ours, theirs) = (target.signature(), adapted.signature());
        if (ours.iter().zip(&theirs)).all(|(ours, theirs)| ours.agrees_with(theirs))
            && let Ok(converted) = ours[0].convert_bytes(&theirs[0], arguments)
        {
            (*target, *arguments) = (adapted, converted);
        }
    }
}

/// The newest schema that any of a group of clients has seen. They hold one copy between them,
/// and a node need not send it to each.
#[derive(Clone, Default)]
pub(crate) struct SharedCatalog(Arc<Mutex<Option<Arc<Catalog>>>>);

impl SharedCatalog {
    pub fn newest(&self) -> Option<Arc<Catalog>> {
        self.lock().clone()
    }

    pub fn intern(&self, hash: u64, schema: Schema) -> Arc<Catalog> {
        let mut newest = self.lock();
        if let Some(same) = newest.as_ref().filter(|newest| newest.hash == hash) {
            return same.clone();
        }
        let calls = schema.calls.iter().enumerate().map(|(position, call)| {
            let fitting_type = OnceLock::new();
            (
                call.name.clone(),
                KnownCall {
                    position,
                    fitting_type,
                },
            )
        });
        let calls = calls.collect();
        newest
            .insert(Arc::new(Catalog {
                hash,
                schema,
                calls,
            }))
            .clone()
    }

    fn lock(&self) -> MutexGuard<'_, Option<Arc<Catalog>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
