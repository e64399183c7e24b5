//! Counts the requests that did not commit, by call and reason.

use crate::purge::PURGED_ERROR;
use crate::timer_errors::rejection_in_words;
use hashbrown::HashMap;
use std::cell::Cell;
use std::collections::BTreeMap;
use worldkeep_logic::limits::PAST_DEADLINE;
use worldkeep_schema::{CallId, Codec, Outcome, Reader, Refusal, Type, Value};
use worldkeep_state::World;

/// A game's texts may hold what players typed, so only so many of a call's are told apart.
const TEXTS_MAX: usize = 8;
const EXAMPLE_BYTES_MAX: usize = 300;

/// How often one call has ended in one way on this writer.
#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct CallErrors {
    /// Empty for a request that was no call of the module's, or that its own node refused.
    pub call: String,
    pub outcome: &'static str,
    /// One of a few names, so it holds no player's values.
    pub reason: String,
    /// A recent one in words, which may.
    pub example: String,
    pub count: u64,
}

#[derive(Default)]
pub(crate) struct ErrorCounts {
    by_call: HashMap<Option<CallId>, Vec<Count>>,
    /// The counts from before the last purge, by call, outcome and reason.
    purged: BTreeMap<(String, &'static str, String), u64>,
}

struct Count {
    reason: Reason,
    example: Outcome,
    /// Only then is it replaced, so that a surge of errors copies and compares no texts.
    was_shown: Cell<bool>,
    count: u64,
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum Reason {
    Refused(&'static str),
    Failed(&'static str),
    Variant(u32),
    /// Any other type of error.
    Text,
    FurtherTexts,
}

fn reason_for_failure(problem: &str) -> &'static str {
    match problem {
        _ if problem.starts_with(PAST_DEADLINE) => "deadline",
        _ if problem.starts_with("panicked") => "panic",
        _ => "limit",
    }
}

fn place_of_panic(outcome: &Outcome) -> Option<&str> {
    let Outcome::Failed(problem) = outcome else {
        return None;
    };
    problem
        .strip_prefix("panicked at ")?
        .split_whitespace()
        .next()
}

impl ErrorCounts {
    pub(crate) fn count(&mut self, world: &World, call: Option<CallId>, outcome: &Outcome) {
        // A client can name any id.
        let call = call.and_then(|id| world.call(id));
        let mut reason = match (outcome, call.map(|it| &it.error)) {
            (
                Outcome::Refused(Refusal::DryRun(_) | Refusal::Cancelled)
                | Outcome::Committed { .. },
                _,
            )
            | (Outcome::Rejected(_), None) => return,
            (Outcome::Refused(refusal), _) => Reason::Refused(refusal.code()),
            (Outcome::Failed(problem), _) => Reason::Failed(reason_for_failure(problem)),
            (Outcome::Rejected(error), Some(Type::Enum(_))) => {
                u32::decode(&mut Reader::new(error)).map_or(Reason::Text, Reason::Variant)
            }
            (Outcome::Rejected(_), Some(_)) => Reason::Text,
        };
        let id = call.map(|it| it.id);
        let counts = self.by_call.entry(id).or_default();
        if reason == Reason::Text {
            let texts = counts.iter().filter(|it| it.reason == Reason::Text);
            if texts.filter(|it| it.example != *outcome).count() >= TEXTS_MAX {
                reason = Reason::FurtherTexts;
            }
        }
        let is_same = |it: &&mut Count| {
            it.reason == reason
                && (reason != Reason::Text || it.example == *outcome)
                && place_of_panic(&it.example) == place_of_panic(outcome)
        };
        let Some(known) = counts.iter_mut().find(is_same) else {
            counts.push(Count {
                reason,
                example: outcome.clone(),
                was_shown: Cell::new(false),
                count: 1,
            });
            // Refusals come when the writer has the least time to look for them.
            return counts.sort_by_key(|it| !matches!(it.reason, Reason::Refused(_)));
        };
        known.count += 1;
        if known.was_shown.take() {
            known.example = outcome.clone();
        }
    }

    /// Keeps the counts, and drops the examples, which may quote erased rows.
    pub(crate) fn purge(&mut self, world: &World) {
        let all = self.in_words(world);
        *self = Self::default();
        for it in all {
            *self
                .purged
                .entry((it.call, it.outcome, it.reason))
                .or_default() += it.count;
        }
    }

    /// For the calls of the current module, and those of the module at the last purge.
    pub(crate) fn in_words(&self, world: &World) -> Vec<CallErrors> {
        let purged = self.purged.clone().into_iter();
        let mut all = Vec::from_iter(purged.map(|((call, outcome, reason), count)| CallErrors {
            call,
            outcome,
            reason,
            example: PURGED_ERROR.into(),
            count,
        }));
        for (id, counts) in &self.by_call {
            let (call, ty) = match id.map(|id| world.call(id)) {
                Some(Some(call)) => (call.name.as_str(), &call.error),
                Some(None) => continue,
                None => ("", &Type::String),
            };
            all.extend(counts.iter().map(|it| it.in_words(call, ty)));
        }
        all.sort_unstable();
        all
    }
}

impl Count {
    fn in_words(&self, call: &str, ty: &Type) -> CallErrors {
        self.was_shown.set(true);
        let (outcome, mut example, variant) = match &self.example {
            Outcome::Rejected(it) => ("rejected", rejection_in_words(ty, it), variant_of(ty, it)),
            Outcome::Failed(problem) => ("failed", problem.clone(), None),
            Outcome::Refused(refusal) => ("refused", refusal.to_string(), None),
            Outcome::Committed { .. } => unreachable!("commits are not counted here"),
        };
        example.truncate(example.floor_char_boundary(EXAMPLE_BYTES_MAX));
        if self.reason == Reason::FurtherTexts {
            example += " (and others)";
        }
        CallErrors {
            call: call.to_owned(),
            outcome,
            reason: match self.reason {
                Reason::Refused(name) | Reason::Failed(name) => name.to_owned(),
                _ => variant.unwrap_or("error".to_owned()),
            },
            example,
            count: self.count,
        }
    }
}

fn variant_of(ty: &Type, error: &[u8]) -> Option<String> {
    let value = Value::read(ty, &mut Reader::new(error)).ok()?;
    let json = matches!(ty, Type::Enum(_)).then(|| value.to_json(ty))?;
    let with_payload = || json.as_object()?.keys().next().cloned();
    json.as_str().map(str::to_owned).or_else(with_payload)
}
