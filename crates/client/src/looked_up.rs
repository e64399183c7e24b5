//! The answer to a look-up, with what it takes to read its result.

use crate::catalog::{Answer, Catalog, Target};
use crate::{CallError, Finished, Ticket};
use std::sync::Arc;
use worldkeep_protocol::{Found, Origin};
use worldkeep_schema::{Call, CallDef, Outcome, RequestId, Type};

/// Dereferences to the bare [`Found`]. Its bytes are in the types that the call had in the world, which
/// need not be the program's, so read them with [`LookedUp::result`].
#[derive(Clone)]
pub struct LookedUp {
    pub request: RequestId,
    pub found: Found,
    pub(crate) origin: Origin,
    pub(crate) catalog: Option<Arc<Catalog>>,
}

impl LookedUp {
    /// As [`Finished::result`]. Without an outcome it is [`CallError::Unknown`].
    pub fn result<C: Call>(&self) -> Result<C::Value, CallError<C::Error>> {
        let finished = Finished {
            ticket: Ticket(0),
            label: 0,
            request: self.request,
            outcome: self.outcome().cloned(),
            id_taken: false,
            target: self.target_for(Target::reader::<C>()),
        };
        finished.result::<C>()
    }

    /// As [`Finished::described_result`].
    pub fn described_result(&self, call: &Arc<CallDef>) -> Option<(Vec<u8>, Type)> {
        let answer = Answer::of(self.outcome()?)?;
        let target = self.target_for(Target::described(call.clone()))?;
        let bytes = target.read_as(&target, answer)?;
        Some((bytes, answer.type_in(call.signature())))
    }

    /// The world's present definition of the call that the outcome is of, if that is known.
    pub fn call(&self) -> Option<&CallDef> {
        let id = self.origin.call.filter(|_| self.origin.mark != 0)?;
        let mut calls = self.catalog.as_ref()?.schema.calls.iter();
        calls.find(|call| call.versions().any(|it| it.id == id))
    }

    /// Whether the request was a publish, whose value and error are strings.
    pub fn is_of_no_call(&self) -> bool {
        self.origin.call.is_none()
    }

    pub fn outcome(&self) -> Option<&Outcome> {
        match &self.found {
            Found::Outcome(outcome) => Some(outcome),
            Found::Pending | Found::Gone => None,
        }
    }

    fn target_for(&self, own: Target) -> Option<Target> {
        self.catalog.as_ref()?.found_for(own, self.origin)
    }
}

impl std::ops::Deref for LookedUp {
    type Target = Found;

    fn deref(&self) -> &Found {
        &self.found
    }
}

impl std::fmt::Debug for LookedUp {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.found.fmt(f)
    }
}
