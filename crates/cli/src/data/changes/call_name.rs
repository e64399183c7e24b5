//! Which call `--call` means, under each schema that the world has had.

use anyhow::{Result, bail, ensure};
use worldkeep_schema::{CallDef, Offset, Schema};

use super::range::Place;

pub struct CallName<'a> {
    asked: &'a str,
    /// What that call is named now.
    present: Option<String>,
    /// Whether any schema so far has had it.
    is_known: bool,
}

impl<'a> CallName<'a> {
    pub fn new(asked: &'a str, schema: &Schema) -> Self {
        let present = schema.call_known_as(asked).map(|it| it.name.clone());
        CallName {
            asked,
            is_known: present.is_some(),
            present,
        }
    }

    pub fn is(&self, name: Option<&str>) -> bool {
        name.is_some() && name == self.present.as_deref()
    }

    pub fn present(&self) -> Option<&str> {
        self.present.as_deref()
    }

    pub fn is_known(&self) -> bool {
        self.is_known
    }

    pub fn check(&self) -> Result<()> {
        ensure!(self.is_known, "this history has no call `{}`", self.asked);
        Ok(())
    }

    /// Follows the call to a new name. As with a table, the name must mean one call within the range.
    pub fn follow(&mut self, [old, new]: [&Schema; 2], offset: Offset, place: Place) -> Result<()> {
        if place == Place::After && self.is_known {
            return Ok(());
        }
        let (asked, last) = (self.asked, offset.0 - 1);
        let running = self.present.as_ref().and_then(|it| old.call_named(it));
        let followed = running.and_then(|it| successor(it, old, new));
        let call = match (followed, new.call_named(asked)) {
            (Some(followed), Some(named)) if followed.id != named.id && place != Place::Before => {
                bail!(
                    "from offset {offset} on, `{asked}` is another call; go on without --call and with --after {last}"
                )
            }
            (Some(followed), named) => named.or(Some(followed)),
            (None, _) => new.call_known_as(asked),
        };
        let has_passed_over_it =
            followed.is_none() && matches!(place, Place::Within | Place::After);
        if let Some(call) = call.filter(|_| has_passed_over_it) {
            let leads_there = |it| successor(it, old, new).is_some_and(|it| it.id == call.id);
            if let Some(former) = old.calls.iter().find(|it| leads_there(it)) {
                bail!(
                    "before offset {offset}, `{}` was `{}`; ask for that name, which is followed through \
                     the rename, or start with --after {last}",
                    call.name,
                    former.name
                );
            }
        }
        self.present = call.map(|it| it.name.clone());
        self.is_known |= call.is_some();
        Ok(())
    }
}

/// What a publish made of `call`. One whose signature changes gets another id, and may keep no trace of the old one.
fn successor<'s>(call: &CallDef, old: &Schema, new: &'s Schema) -> Option<&'s CallDef> {
    let has_its_id = |it: &&CallDef| it.versions().any(|version| version.id == call.id);
    // A rollback brings a former name back.
    let has_its_name = |it: &&CallDef| {
        let is_fresh = old.call_named(&it.name).is_none();
        is_fresh && (it.was.as_ref() == Some(&call.name) || call.was.as_ref() == Some(&it.name))
    };
    let same_name = || {
        new.call_named(&call.name)
            .filter(|it| old.call(it.id).is_none())
    };
    (new.calls.iter().find(has_its_id))
        .or_else(|| new.calls.iter().find(has_its_name))
        .or_else(same_name)
}
