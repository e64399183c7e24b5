//! How a call ended.

use std::ffi::{c_char, c_void};

use worldkeep_client::{Finished, Found, LookedUp};
use worldkeep_schema::{Outcome, Reader, Refusal, Type, Value};

use crate::bindings::Bindings;
use crate::calls::wk_request;
use crate::ffi::{Text, guarded, return_text, wk_bytes};
use wk_outcome_kind::*;

#[repr(C)]
#[derive(Clone, Copy, Default)]
pub enum wk_outcome_kind {
    /// It may have run, and the world no longer knows.
    #[default]
    WK_UNKNOWN,
    /// Its changes are at `offset`, and `result` is its value.
    WK_COMMITTED,
    /// The game said no, and `result` is its error. Nothing changed.
    WK_REJECTED,
    /// The logic panicked or passed a limit. Nothing changed.
    WK_FAILED,
    /// It never ran, and never will.
    WK_REFUSED,
    /// Another client with the same save used its ID, perhaps for the same purpose. This call never ran.
    WK_ID_TAKEN,
    /// Its result does not fit the bindings. It committed if `offset` is not 0.
    WK_UNDECODABLE,
    /// Only from a look-up: it may still run.
    WK_PENDING,
    /// Only from a look-up: it was acknowledged, has expired or is another's.
    WK_GONE,
}

#[repr(C)]
#[derive(Default)]
pub struct wk_outcome {
    pub kind: wk_outcome_kind,
    pub ticket: u64,
    pub label: u64,
    pub request: wk_request,
    pub offset: u64,
    /// The call's name. It is empty for a publish, and for a look-up that cannot tell the call.
    pub call: *const c_char,
    /// Encoded in the bindings' type.
    pub result: wk_bytes,
    /// For `wk_result_json`.
    pub result_type: *const c_void,
    /// A refusal's name, such as `Overloaded` or `Expired`.
    pub refusal: *const c_char,
    /// Whether a refused call may succeed later.
    pub is_temporary: bool,
    /// Why it failed or was refused, in words.
    pub message: *const c_char,
}

impl wk_outcome {
    pub(crate) fn of_call(call: &Finished, bindings: &Bindings, show: impl FnOnce(&wk_outcome)) {
        let own = (call.present_name().into_iter().chain(call.name()))
            .find_map(|name| bindings.call_known_as(name));
        let name = own.map_or(call.name().unwrap_or_default(), |it| &it.name);
        let (result, c_name) = (call.described_result(own), Text::new(name));
        let known = wk_outcome {
            kind: if call.id_taken {
                WK_ID_TAKEN
            } else {
                WK_UNKNOWN
            },
            ticket: call.ticket.0,
            label: call.label,
            request: wk_request {
                stream: call.request.stream.0,
                sequence: call.request.sequence,
            },
            call: c_name.as_ptr(),
            ..Default::default()
        };
        known.with_result(call.outcome.as_ref(), result, show);
    }

    pub(crate) fn of_lookup(
        ticket: u64,
        found: &LookedUp,
        bindings: &Bindings,
        show: impl FnOnce(&wk_outcome),
    ) {
        let kind = match found.found {
            Found::Outcome(_) => WK_UNKNOWN,
            Found::Pending => WK_PENDING,
            Found::Gone => WK_GONE,
        };
        let own = found.call().map(|worlds| {
            let mut names = std::iter::once(&worlds.name).chain(&worlds.was);
            let own = names.find_map(|name| bindings.call_known_as(name));
            own.map_or_else(|| worlds.clone().into(), Clone::clone)
        });
        let result = match (&own, found.outcome()) {
            (Some(own), _) => found.described_result(own),
            (None, Some(Outcome::Committed { value, .. })) if found.is_of_no_call() => {
                Some((value.clone(), Type::String))
            }
            (None, _) => None,
        };
        let name = Text::new(own.as_ref().map_or("", |it| &it.name));
        let known = wk_outcome {
            kind,
            ticket,
            call: name.as_ptr(),
            ..Default::default()
        };
        known.with_result(found.outcome(), result, show);
    }

    /// `result` is in the bindings' type.
    fn with_result(
        self,
        outcome: Option<&Outcome>,
        result: Option<(Vec<u8>, Type)>,
        show: impl FnOnce(&wk_outcome),
    ) {
        self.with(outcome, |mut it| {
            match (&result, it.kind) {
                (Some((bytes, ty)), _) => {
                    (it.result, it.result_type) =
                        (wk_bytes::of(bytes), std::ptr::from_ref(ty).cast())
                }
                (None, WK_COMMITTED | WK_REJECTED) => it.kind = WK_UNDECODABLE,
                (None, _) => {}
            }
            show(&it)
        });
    }

    fn with(mut self, outcome: Option<&Outcome>, show: impl FnOnce(wk_outcome)) {
        let (mut name, mut message) = (None, None);
        match outcome {
            Some(Outcome::Committed { offset, .. }) => {
                (self.kind, self.offset) = (WK_COMMITTED, offset.0)
            }
            Some(Outcome::Rejected(_)) => self.kind = WK_REJECTED,
            Some(Outcome::Failed(words)) => {
                (self.kind, message) = (WK_FAILED, Some(Text::new(&**words)))
            }
            Some(Outcome::Refused(refusal)) => {
                (self.kind, self.is_temporary) = (WK_REFUSED, refusal.is_temporary());
                message = Some(Text::new(refusal.to_string()));
                name = Some(match refusal {
                    Refusal::Other(other) => Text::new(&*other.name),
                    _ => Text::of_variant(refusal),
                });
            }
            None => {}
        }
        [self.refusal, self.message] =
            [&name, &message].map(|it| it.as_ref().map_or(c"".as_ptr(), Text::as_ptr));
        show(self)
    }
}

/// The value or the error of a call that has finished.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_result_json(outcome: Option<&wk_outcome>) -> *const c_char {
    guarded(|| {
        let outcome = outcome.ok_or("the outcome is NULL")?;
        let ty = outcome
            .result_type
            .cast::<Type>()
            .as_ref()
            .ok_or("this outcome has no result of a known type")?;
        let value = Value::read(ty, &mut Reader::new(outcome.result.get()))?;
        Ok(return_text(value.to_json(ty).to_string()))
    })
}
