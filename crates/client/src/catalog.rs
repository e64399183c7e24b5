//! The world's schema, and how a call's name becomes its id.

mod narrowing;
mod reading;
#[cfg(test)]
mod tests;

use narrowing::narrows;
pub(crate) use reading::Answer;
use std::any::TypeId;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use worldkeep_protocol::{fingerprint, fingerprint_of_checked};
use worldkeep_schema::{
    Call, CallDef, CallId, Crossing, Orders, Recode, Schema, TableKind, Type, Typed, former_orders,
};

pub(crate) struct Catalog {
    pub hash: u64,
    pub schema: Schema,
    calls: BTreeMap<String, Arc<KnownCall>>,
}

#[derive(Debug)]
struct KnownCall {
    /// The current one first.
    versions: Vec<Arc<CallDef>>,
    /// A Rust type that needs no conversion, so that its signature is compared only once.
    matching_type: OnceLock<TypeId>,
    name: NameUse,
    /// Another call that says that it had this name.
    rival: Option<String>,
    has_former_orders: bool,
}

/// What the name under which a call is known is to it.
#[derive(Debug, PartialEq)]
enum NameUse {
    Own,
    Former,
    /// Another call had it first.
    Reused,
}

/// Which call is meant, and which of the world's versions of it is asked for. Its arguments stay in
/// the program's types, and are converted for each attempt.
#[derive(Clone, Debug)]
pub(crate) struct Target {
    own: Own,
    id: Option<CallId>,
    /// Has the types of the result, unless those are the program's own.
    version: Option<Arc<CallDef>>,
    /// It was answered in a version whose types are not known.
    is_unreadable: bool,
    /// It ran in its version, and not in a later one.
    has_floated: bool,
    /// Set if the result may be read by other bindings than the call was made with.
    known: Option<Arc<KnownCall>>,
}

#[derive(Clone, Debug)]
enum Own {
    Typed {
        names: &'static Names<'static>,
        /// `None` if it only reads a result.
        rust_type: Option<TypeId>,
        /// The arguments, the value and the error.
        signature: fn() -> [Type; 3],
    },
    /// Bindings of another language. It meets other releases as a Rust type does.
    Described(Arc<CallDef>),
    Named(Box<(String, [Type; 3])>),
}

/// As [`Call`] has them.
#[derive(Clone, Copy, Debug)]
struct Names<'a> {
    name: &'a str,
    was: Option<&'a str>,
    reuses_name: Option<bool>,
    orders: &'a [&'a str],
}

impl Target {
    pub fn of<C: Call + 'static>() -> Self {
        Target::typed::<C>(Some(TypeId::of::<C>()))
    }

    pub fn reader<C: Call>() -> Self {
        Target::typed::<C>(None)
    }

    fn typed<C: Call>(rust_type: Option<TypeId>) -> Self {
        let own = Own::Typed {
            names: &Names {
                name: C::NAME,
                was: C::WAS,
                reuses_name: C::REUSES_NAME,
                orders: C::ORDERS,
            },
            rust_type,
            signature: signature_of::<C>,
        };
        Target::new(own)
    }

    fn new(own: Own) -> Self {
        Target {
            own,
            id: None,
            version: None,
            is_unreadable: false,
            has_floated: false,
            known: None,
        }
    }

    pub fn described(call: Arc<CallDef>) -> Self {
        Target::new(Own::Described(call))
    }

    /// `version` is as in a [`SavedCall`](crate::SavedCall).
    pub fn named(
        name: String,
        signature: [Type; 3],
        version: Option<(CallId, Type, Type)>,
    ) -> Self {
        let define = |(id, value, error)| CallDef::new(id, &name, Vec::new(), value, error);
        Target {
            id: version.as_ref().map(|it| it.0),
            version: version.map(define).map(Arc::new),
            ..Target::new(Own::Named(Box::new((name, signature))))
        }
    }

    pub fn name(&self) -> &str {
        self.names().name
    }

    /// For a call from a save, which may be an earlier release's, it is the world's name.
    pub fn present_name(&self) -> &str {
        match (&self.own, &self.version) {
            (Own::Named(_), Some(version)) => &version.name,
            _ => self.name(),
        }
    }

    fn names(&self) -> Names<'_> {
        match &self.own {
            Own::Typed { names, .. } => **names,
            Own::Described(call) => Names {
                name: &call.name,
                was: call.was.as_deref(),
                reuses_name: Some(call.has_reused_name()),
                orders: &[],
            },
            Own::Named(named) => Names {
                name: &named.0,
                was: None,
                reuses_name: Some(false),
                orders: &[],
            },
        }
    }

    pub fn own_signature(&self) -> [Type; 3] {
        match &self.own {
            Own::Typed { signature, .. } => signature(),
            Own::Described(call) => call.signature(),
            Own::Named(named) => named.1.clone(),
        }
    }

    pub fn saved_version(&self) -> Option<(CallId, Type, Type)> {
        let [_, value, error] = self.signature();
        Some((self.id?, value, error))
    }

    /// The types that the bytes of its arguments, its value and its error are in.
    fn signature(&self) -> [Type; 3] {
        let [arguments, value, error] = self.own_signature();
        match &self.version {
            Some(version) => [arguments, version.value.clone(), version.error.clone()],
            None => [arguments, value, error],
        }
    }

    /// The same call, for a result that is in the program's own types.
    pub fn in_own_types(&self) -> Self {
        let [_, value, error] = self.own_signature();
        let version = (self.version.as_ref())
            .map(|it| Arc::new(CallDef::new(it.id, &it.name, Vec::new(), value, error)));
        Target {
            version,
            ..self.clone()
        }
    }

    /// Whether it has a version, and that has the program's own types.
    pub fn needs_no_conversion(&self) -> bool {
        self.id.is_some() && self.version.is_none()
    }

    /// Whether its version's results cannot hold all that the program's can.
    fn is_narrowed(&self) -> bool {
        self.version.as_ref().is_some_and(|version| {
            let [_, value, error] = self.own_signature();
            narrows(&version.value, &value) || narrows(&version.error, &error)
        })
    }

    fn ask_for(&mut self, version: Option<&Arc<CallDef>>) {
        (self.id, self.version) = (version.map(|it| it.id), version.cloned());
    }
}

impl PartialEq for Target {
    fn eq(&self, other: &Self) -> bool {
        self.name() == other.name() && self.signature() == other.signature()
    }
}

fn signature_of<C: Call>() -> [Type; 3] {
    [C::ty(), C::Value::ty(), C::Error::ty()]
}

impl KnownCall {
    fn new(schema: &Schema, name: &str) -> Option<Self> {
        let call = schema.call_known_as(name)?;
        let version = |it: &CallDef| {
            let version = CallDef {
                name: call.name.clone(),
                gone: call.gone.clone(),
                former: Vec::new(),
                ..it.clone()
            };
            version.with_current_until(it.current_until())
        };
        Some(KnownCall {
            versions: call.versions().map(version).map(Arc::new).collect(),
            matching_type: OnceLock::new(),
            name: match schema.former_bearer(call) {
                _ if call.name != name => NameUse::Former,
                None if !call.has_reused_name() => NameUse::Own,
                _ => NameUse::Reused,
            },
            rival: (schema.calls.iter())
                .find(|it| it.id != call.id && it.was.as_deref() == Some(name))
                .map(|it| it.name.clone()),
            has_former_orders: !former_orders(&call.gone).is_empty(),
        })
    }

    /// Whether the target may have unnamed fields in an order that a publish has given up.
    fn is_reordered_for(&self, target: &Target) -> bool {
        // Such a publish leaves the call none of its ids.
        self.has_former_orders
            && !self.has_version(target.id)
            // A save does not keep the marks of bindings.
            && (self.has_former_order(target)).unwrap_or(matches!(target.own, Own::Named(_)))
    }

    /// `None` if the target's own types have no marks of an order.
    fn has_former_order(&self, target: &Target) -> Option<bool> {
        let own = match &target.own {
            Own::Typed {
                rust_type: Some(rust_type),
                ..
            } if self.matching_type.get() == Some(rust_type) => {
                return Some(false);
            }
            Own::Typed { names, .. } if !names.orders.is_empty() => {
                names.orders.iter().map(|&it| it.into()).collect()
            }
            Own::Described(call) => call.orders(),
            _ => Orders::Compiled.in_call(target.name(), &target.own_signature()),
        };
        (!own.is_empty()).then(|| own.iter().any(|it| self.versions[0].gone.contains(it)))
    }

    fn has_version(&self, id: Option<CallId>) -> bool {
        self.versions.iter().any(|it| Some(it.id) == id)
    }

    /// Whether the target's own types need no conversion for the current version.
    fn matches(&self, target: &Target) -> bool {
        let Own::Typed {
            rust_type: Some(rust_type),
            signature,
            ..
        } = target.own
        else {
            return false;
        };
        if self.matching_type.get() == Some(&rust_type) {
            return true;
        }
        let recodes = self.versions[0].recodes_for(&signature());
        let matches = recodes.is_ok_and(|all| all.iter().all(Recode::is_copy));
        if matches {
            self.matching_type.get_or_init(|| rust_type);
        }
        matches
    }
}

/// Whether a result of this version has the bytes that it would have in these types.
fn answers_in(version: &CallDef, [_, value, error]: &[Type; 3]) -> bool {
    let alike = |left, right| is_copied(left, right) || is_copied(right, left);
    alike(value, &version.value) && alike(error, &version.error)
}

fn is_copied(from: &Type, to: &Type) -> bool {
    (Crossing::Reading(&[]).recode(from, to)).is_ok_and(|it| it.is_copy())
}

fn sending(version: &CallDef, own: &Type) -> Option<Recode> {
    (Crossing::Sending(&version.gone).recode(own, &version.arguments_type())).ok()
}

fn address_in(version: &CallDef, own: &Type, arguments: &[u8]) -> Option<(CallId, Vec<u8>)> {
    Some((version.id, sending(version, own)?.convert(arguments).ok()?))
}

/// What the current version gets of arguments that go to this one by `send`.
fn onward(
    version: &CallDef,
    current: &CallDef,
    send: &Recode,
    arguments: &[u8],
) -> Option<(CallId, Vec<u8>)> {
    address_in(
        current,
        &version.arguments_type(),
        &send.convert(arguments).ok()?,
    )
}

/// Whether the module would get other arguments by way of this version, which rounds or cuts them, than
/// it would get directly.
fn alters(version: &CallDef, current: &CallDef, own: &Type, arguments: &[u8]) -> bool {
    let Some(send) = sending(version, own).filter(Recode::is_lossy) else {
        return false;
    };
    let through = onward(version, current, &send, arguments);
    let direct = address_in(current, own, arguments);
    // What the program did not give may have the default of either version.
    let given = |address: &Option<(CallId, Vec<u8>)>| {
        let back = Crossing::Reading(&[]).recode(&current.arguments_type(), own);
        back.ok()?.convert(&address.as_ref()?.1).ok()
    };
    through != direct && given(&through).is_none_or(|it| Some(it) != given(&direct))
}

impl Catalog {
    pub fn has_event_table_named_in(&self, text: &str) -> bool {
        let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
        (self.schema.tables.iter())
            .filter(|table| table.kind == TableKind::Events)
            .any(|table| (words.clone()).any(|word| word.eq_ignore_ascii_case(&table.name)))
    }

    fn call_for(&self, target: &Target) -> Option<&Arc<KnownCall>> {
        (self.call_meant_by(target)).filter(|known| !known.is_reordered_for(target))
    }

    /// `None` also if the name may mean another call to the program than to the world.
    fn call_meant_by(&self, target: &Target) -> Option<&Arc<KnownCall>> {
        let names = target.names();
        let Some(known) = self.calls.get(names.name) else {
            return match target.own {
                // A save does not keep the former name by which its call was found, but no id is reused.
                Own::Named(_) => (self.calls.values())
                    .find(|it| it.name != NameUse::Former && it.has_version(target.id)),
                _ => (self.calls.get(names.was?)).filter(|it| it.name == NameUse::Own),
            };
        };
        match (&known.rival, names.reuses_name) {
            // Only an id tells which of the two is meant.
            (Some(other), Some(false)) => [known, &self.calls[other]]
                .into_iter()
                .find(|call| call.has_version(target.id)),
            (_, Some(true)) if known.name != NameUse::Reused => None,
            _ => Some(known),
        }
    }

    /// Makes the target ask for the call's current version. One that `is_fixed` may have an outcome in
    /// the version that it has, so it only learns how that has grown.
    pub fn choose_version(&self, target: &mut Target, is_fixed: bool) {
        if matches!(target.own, Own::Named(_)) {
            target.known = self.call_meant_by(target).cloned();
        }
        let known = self.call_for(target);
        let mut versions = known.into_iter().flat_map(|known| &known.versions);
        if is_fixed || matches!(target.own, Own::Named(_)) {
            if let same @ Some(_) = versions.find(|it| Some(it.id) == target.id) {
                target.ask_for(same);
            }
        } else if known.is_some_and(|known| known.matches(target)) {
            (target.id, target.version) = (versions.next().map(|it| it.id), None);
        } else {
            let own = target.own_signature();
            target.ask_for(versions.next().filter(|it| it.recodes_for(&own).is_ok()));
        }
    }

    /// The id and the arguments to send. `None` if the world has no version that can take them.
    pub fn address(&self, target: &mut Target, arguments: &[u8]) -> Option<(CallId, Vec<u8>)> {
        let known = self.call_for(target)?;
        let current = known.versions[0].id;
        if target.id == Some(current) && known.matches(target) {
            return Some((current, arguments.to_vec()));
        }
        let signature = target.signature();
        let version = (known.versions.iter().find(|it| Some(it.id) == target.id))
            .or_else(|| known.versions.iter().find(|it| answers_in(it, &signature)))?;
        target.ask_for(Some(version));
        // A later version may take the arguments, and give the bytes that a save expects.
        let later = known.versions.iter().take_while(|it| it.id != version.id);
        let alike = later.filter(|it| answers_in(it, &signature));
        // A save of release 0.4.0 may name a version that loses what the module would now take as it is.
        let is_altered_by = |version: &CallDef| {
            version.id != current && alters(version, &known.versions[0], &signature[0], arguments)
        };
        let candidates = std::iter::once(version).chain(alike);
        candidates
            .filter(|it| !is_altered_by(it))
            .find_map(|version| {
                let address = address_in(version, &signature[0], arguments)?;
                target.ask_for(Some(version));
                Some(address)
            })
    }

    /// For a target that [`Catalog::address`] has found a version for. It is 0 unless that may round or cut
    /// the arguments.
    pub fn fingerprint(&self, target: &Target, arguments: &[u8]) -> u32 {
        let (Some(version), Some(known)) = (&target.version, self.call_for(target)) else {
            return 0;
        };
        let ([own, ..], current) = (target.own_signature(), &known.versions[0]);
        let Some(send) = sending(version, &own).filter(Recode::is_lossy) else {
            return 0;
        };
        // The world may have no version with the program's own types, to make sense of their fingerprint.
        let checked = (version.id != current.id)
            .then(|| onward(version, current, &send, arguments))
            .flatten();
        match checked {
            Some((_, given)) => fingerprint_of_checked(&current.arguments_type(), &given),
            None => fingerprint(&own, arguments),
        }
    }

    /// Whether [`Catalog::address`] finds a version that takes all such arguments as they are, and whose
    /// results can hold all that the program's can.
    pub fn serves(&self, target: &Target, arguments: &[u8]) -> bool {
        let is_current = |known: &Arc<KnownCall>| {
            target.id == Some(known.versions[0].id) && known.matches(target)
        };
        let takes_all = |version: &Arc<CallDef>| {
            sending(version, &target.own_signature()[0]).is_some_and(|it| !it.is_lossy())
        };
        if self.call_for(target).is_some_and(is_current) {
            return true;
        }
        let mut sent = target.clone();
        self.address(&mut sent, arguments).is_some()
            && sent.version.as_ref().is_none_or(takes_all)
            && !target.is_narrowed()
    }

    /// Makes a call that floats ask for the current version, if that fits it. One whose version is gone
    /// stays as it is, since the name may have another meaning by now.
    pub fn float(&self, target: &mut Target, arguments: &[u8]) {
        target.is_unreadable = false;
        let versions = self.call_for(target).map_or(&[][..], |it| &it.versions);
        let own = target.own_signature();
        let fits = |it: &&Arc<CallDef>| {
            (it.recodes_for(&own)).is_ok_and(|[takes, ..]| takes.convert(arguments).is_ok())
        };
        if target
            .id
            .is_none_or(|id| versions.iter().any(|it| it.id == id))
            && let current @ Some(_) = versions.first().filter(fits)
        {
            target.ask_for(current);
        }
    }

    /// For a call that floats, and has run in the version `id`. Until a node says which that was, it
    /// may be any from the target's own on.
    pub fn answered_in(&self, target: &mut Target, id: Option<CallId>) {
        let versions = self.call_for(target).map_or(&[][..], |it| &it.versions);
        let current = versions.first().map(|it| it.id);
        if let named @ Some(_) = versions.iter().find(|it| Some(it.id) == id) {
            target.ask_for(named);
        }
        target.has_floated = true;
        target.is_unreadable = target.id.is_none() || target.id != id.or(current);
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
        let names = (schema.calls.iter()).flat_map(|call| call.was.iter().chain([&call.name]));
        let calls =
            names.filter_map(|name| Some((name.clone(), KnownCall::new(&schema, name)?.into())));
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
