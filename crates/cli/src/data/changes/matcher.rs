//! Which commits are shown, and what their names mean, for a replay and for an index alike.

use std::io::{self, Write};
use std::sync::Arc;

use anyhow::{Result, bail};
use worldkeep_backup::Commit;
use worldkeep_schema::{Offset, Schema};

use super::Changes;
use super::call_name::CallName;
use super::caller::Caller;
use super::key_change::KeyChanges;
use super::range::Place;
use super::selection::Selection;

pub struct Matcher<'a> {
    changes: &'a Changes,
    pub selection: Selection<'a>,
    pub call: Option<CallName<'a>>,
    pub caller: Option<Caller<'a>>,
}

impl<'a> Matcher<'a> {
    pub fn new(changes: &'a Changes, caller: Option<Caller<'a>>, schema: &Arc<Schema>) -> Self {
        Matcher {
            changes,
            selection: Selection::new(changes.request(), schema),
            call: (changes.filters.call.as_deref()).map(|name| CallName::new(name, schema)),
            caller,
        }
    }

    /// Reads the names afresh, since a gap may hide any publishes.
    pub fn start_over(&mut self, schema: &Arc<Schema>) {
        *self = Matcher::new(self.changes, self.caller.take(), schema);
    }

    pub fn has_commit(&self, commit: &Commit<'_>) -> bool {
        self.call.as_ref().is_none_or(|it| it.is(commit.call))
            && self.caller.as_ref().is_none_or(|it| it.is(commit.caller))
    }

    /// Follows the names through the publish at `offset`, or fails. Returns the selection before it.
    pub fn follow(
        &mut self,
        schema: &Arc<Schema>,
        offset: Offset,
        place: Place,
        key_changes: &mut KeyChanges<'_>,
    ) -> Result<Selection<'a>> {
        if place == Place::After {
            self.selection.check_condition()?;
        }
        if let Some(call) = &mut self.call {
            call.follow([self.selection.schema(), schema], offset, place)?;
        }
        let next = match place == Place::After && self.selection.is_known() {
            true => Selection::of_nothing(self.changes.request(), schema),
            false => (self.selection).after_publish(schema, offset, place, key_changes)?,
        };
        let (last, has_table) = (offset.0 - 1, self.selection.tables().next().is_some());
        match (self.selection.condition_problem(), next.condition_problem()) {
            (Some(problem), None) if place == Place::Within => {
                bail!("for the commits until {offset}, {problem}; start with --after {last}")
            }
            // A later schema could hide what is really wrong with the condition.
            (Some(problem), Some(other)) if place == Place::Within && problem != other => {
                bail!("{problem}")
            }
            (None, Some(problem)) if place.is_in_range() && has_table => bail!(
                "from offset {offset} on, {problem}; go on with another condition and --after {last}"
            ),
            _ => Ok(std::mem::replace(&mut self.selection, next)),
        }
    }

    /// Whether the table, the key, the condition and the call have a meaning by now.
    pub fn is_understood(&self) -> bool {
        self.selection.is_known()
            && self.selection.condition_problem().is_none()
            && self.call.as_ref().is_none_or(CallName::is_known)
    }

    /// Fails unless they have.
    pub fn check(&mut self) -> Result<()> {
        self.selection.check()?;
        self.selection.check_condition()?;
        self.call.as_ref().map_or(Ok(()), CallName::check)
    }
}

/// Holds lines back while a request is not understood. Whoever reads a line takes all before it for
/// complete, and a later publish may show that the request has passed over commits.
pub struct Output<W> {
    out: W,
    held: Vec<u8>,
}

impl<W: Write> Output<W> {
    pub fn new(out: W) -> Self {
        let held = Vec::new();
        Output { out, held }
    }

    pub fn sink(&mut self, is_understood: bool) -> io::Result<&mut dyn Write> {
        if !is_understood {
            return Ok(&mut self.held);
        }
        self.out.write_all(&std::mem::take(&mut self.held))?;
        Ok(&mut self.out)
    }

    pub fn flush(&mut self, is_understood: bool) -> io::Result<()> {
        self.sink(is_understood)?.flush()
    }
}
