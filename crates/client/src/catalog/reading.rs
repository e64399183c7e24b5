//! The one way from a result's version to the program's present bindings, whether the call is live,
//! comes from a save or was looked up.

use super::narrowing::may_have_lost;
use super::{Catalog, KnownCall, NameUse, Own, Target, signature_of};
use std::borrow::Cow;
use worldkeep_protocol::Origin;
use worldkeep_schema::{Call, Crossing, Offset, Outcome, Type};

/// A call's value or error, in the types of the version that answered.
#[derive(Clone, Copy)]
pub(crate) struct Answer<'a> {
    pub bytes: &'a [u8],
    /// `None` for an error.
    pub offset: Option<Offset>,
}

impl<'a> Answer<'a> {
    pub fn of(outcome: &'a Outcome) -> Option<Self> {
        let (bytes, offset) = match outcome {
            Outcome::Committed { offset, value } => (value, Some(*offset)),
            Outcome::Rejected(error) => (error, None),
            _ => return None,
        };
        Some(Answer { bytes, offset })
    }

    pub fn type_in(self, [_, value, error]: [Type; 3]) -> Type {
        self.offset.map_or(error, |_| value)
    }
}

impl Target {
    /// As [`Target::read_as`], without a conversion for a live call that needs none.
    pub fn result_for<'a, C: Call>(&self, answer: Answer<'a>) -> Option<Cow<'a, [u8]>> {
        if let (
            Own::Typed {
                names, signature, ..
            },
            None,
        ) = (&self.own, &self.version)
            && !self.is_unreadable
            && names.name == C::NAME
            && std::ptr::fn_addr_eq(*signature, signature_of::<C> as fn() -> [Type; 3])
        {
            return Some(answer.bytes.into());
        }
        self.read_as(&Target::reader::<C>(), answer).map(Cow::Owned)
    }

    /// This call's result in the own types of `reader`. `None` if that is another call, if its types
    /// lack the result, or if the module may have returned something else.
    pub fn read_as(&self, reader: &Target, answer: Answer<'_>) -> Option<Vec<u8>> {
        if self.is_unreadable || !self.is_meant_by(reader) {
            return None;
        }
        let [written, wanted] =
            [self.signature(), reader.own_signature()].map(|it| answer.type_in(it));
        if (self.known.as_ref()).is_some_and(|known| self.is_reordered_for(known, reader))
            || self.may_be_cut(answer) && may_have_lost(&written, &wanted, answer.bytes)
        {
            return None;
        }
        let reading = Crossing::Reading(self.version.as_ref().map_or(&[], |it| &it.gone));
        (reading
            .recode(&written, &wanted)
            .ok()?
            .convert(answer.bytes))
        .ok()
    }

    fn is_meant_by(&self, reader: &Target) -> bool {
        let names = reader.names();
        let worlds = self.version.as_ref().map_or(self.name(), |it| &it.name);
        let is_reused = (self.known.as_ref()).is_some_and(|it| it.name == NameUse::Reused);
        [self.name(), worlds].contains(&names.name) || names.was == Some(worlds) && !is_reused
    }

    /// A publish that reorders unnamed fields leaves the call none of its ids. So a result under an id
    /// that is left has the present order, and any other may have a former one.
    fn is_reordered_for(&self, known: &KnownCall, reader: &Target) -> bool {
        known.has_former_orders
            && self.id.is_some()
            && !matches!(reader.own, Own::Named(_))
            && known.has_former_order(reader) == Some(known.has_version(self.id))
    }

    /// Whether it may have run in a later version, whose result the world cut down to its own. The schema
    /// need not list that version any more, nor the call.
    fn may_be_cut(&self, answer: Answer<'_>) -> bool {
        let until = self.version.as_ref().and_then(|it| it.current_until());
        let ran_before = (answer.offset.zip(until)).is_some_and(|(ran, until)| ran <= until);
        let is_current = match &self.known {
            Some(known) => Some(known.versions[0].id) == self.id,
            // A live call is read by the types that its version was chosen for.
            None => !matches!(self.own, Own::Named(_)),
        };
        !self.has_floated && !ran_before && !is_current
    }
}

impl Catalog {
    /// The target for a result that a look-up has found, unless that is another call's.
    pub fn found_for(&self, mut target: Target, origin: Origin) -> Option<Target> {
        target.id = origin.call.filter(|_| origin.mark != 0);
        let known = self.call_meant_by(&target)?;
        // An outcome of release 0.1.0 names no version, and can only be in the current one.
        let count = if origin.mark == 0 { 1 } else { usize::MAX };
        let version = (known.versions.iter().take(count)).find(|it| origin.fits(it.id))?;
        target.ask_for(Some(version));
        target.known = Some(known.clone());
        Some(target)
    }
}
