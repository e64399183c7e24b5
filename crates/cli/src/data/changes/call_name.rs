//! Which call `--call` means, under each schema that the world has had.

use anyhow::{Result, bail, ensure};
use worldkeep_schema::{CallDef, Offset, Schema};

use super::range::Place;

pub struct CallName<'a> {
    asked: &'a str,
    /// What that call is named now.
    present: Option<String>,
    /// The names of its former versions. The index of an archive of 0.4.0 has a call that ran as one under that name.
    former: Vec<String>,
    /// Whether it is known to have had another name.
    was_renamed: bool,
    /// Whether any schema so far has had it.
    is_known: bool,
}

impl<'a> CallName<'a> {
    pub fn new(asked: &'a str, schema: &Schema) -> Self {
        let mut name = CallName {
            asked,
            present: None,
            former: Vec::new(),
            was_renamed: false,
            is_known: false,
        };
        name.become_of(schema.call_known_as(asked), schema);
        name
    }

    fn become_of(&mut self, call: Option<&CallDef>, schema: &Schema) {
        let former = call.iter().flat_map(|it| &it.former).map(|it| &it.name);
        self.former = (former.filter(|it| schema.call_named(it).is_none()).cloned()).collect();
        self.present = call.map(|it| it.name.clone());
        self.was_renamed |= call.is_some_and(|it| it.was.is_some()) || !self.former.is_empty();
        self.is_known |= call.is_some();
    }

    pub fn is(&self, name: Option<&str>) -> bool {
        self.names().any(|it| Some(it) == name)
    }

    /// Those that its commits may have for now.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.present.iter().chain(&self.former).map(String::as_str)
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
        // An older module brings its name back, and release 0.4.0 left no trace of that in the schema.
        if let Some(running) = running.filter(|_| call.is_none() && place.is_in_range()) {
            let is_added = |added: &&CallDef| {
                let mut successors = old.calls.iter().filter_map(|it| successor(it, old, new));
                // Only a call that is not new can have lost something.
                (!added.gone.is_empty() || self.was_renamed && are_alike(running, added))
                    && successors.all(|it| it.id != added.id)
            };
            if let Some(CallDef { name, .. }) = new.calls.iter().find(is_added) {
                bail!(
                    "from offset {offset} on, `{asked}` is gone, or has an earlier name again, such as `{name}`; \
                     go on with that name and --after {offset}"
                );
            }
        }
        self.become_of(call, new);
        Ok(())
    }
}

/// What a publish made of `call`. One whose signature changes gets another id, and may keep no trace of the old one.
fn successor<'s>(call: &CallDef, old: &Schema, new: &'s Schema) -> Option<&'s CallDef> {
    let has_its_id = |it: &&CallDef| it.versions().any(|version| version.id == call.id);
    // A rollback brings a former name back.
    let has_its_name = |it: &&CallDef| {
        let is_fresh = old.call_named(&it.name).is_none();
        let says_so = it.was.as_ref() == Some(&call.name) || it.was_renamed_from(&call.name);
        is_fresh && (says_so || call.was.as_ref() == Some(&it.name))
    };
    let same_name = || {
        new.call_named(&call.name)
            .filter(|it| old.call(it.id).is_none())
    };
    (new.calls.iter().find(has_its_id))
        .or_else(|| new.calls.iter().find(has_its_name))
        .or_else(same_name)
}

fn are_alike(one: &CallDef, other: &CallDef) -> bool {
    let is_shared = |name: &String| other.parameters.iter().any(|it| it.name == *name);
    [one, other].iter().any(|it| it.parameters.is_empty())
        || one.parameters.iter().any(|it| is_shared(&it.name))
}

#[cfg(test)]
mod tests {
    use worldkeep_schema::{Access, CallId, Field, Type};

    use super::*;

    fn call(id: u32, name: &str, parameters: &[&str]) -> CallDef {
        CallDef {
            id: CallId(id),
            name: name.into(),
            parameters: Vec::from_iter(parameters.iter().map(|&it| Field::new(it, Type::U32))),
            value: Type::unit(),
            error: Type::unit(),
            access: Access::Anyone,
            gone: Vec::new(),
            former: Vec::new(),
            was: None,
        }
    }

    fn schema(calls: &[CallDef]) -> Schema {
        Schema {
            calls: calls.into(),
            ..Schema::default()
        }
    }

    #[test]
    fn a_commit_under_a_former_versions_name_is_the_calls_unless_another_has_that_name() {
        let purchase = CallDef {
            former: vec![call(0, "buy", &[])],
            ..call(1, "purchase", &[])
        };
        let alone = CallName::new("purchase", &schema(std::slice::from_ref(&purchase)));
        assert!(alone.is(Some("buy")) && alone.is(Some("purchase")) && !alone.is(None));
        assert!(
            !CallName::new("purchase", &schema(&[purchase, call(2, "buy", &[])])).is(Some("buy"))
        );
    }

    #[test]
    fn a_search_follows_a_call_that_an_older_module_has_renamed_back() {
        let mut buy = call(3, "buy", &["item"]);
        buy.mark_as_renamed_from("order");
        let (old, new) = (schema(&[call(2, "order", &["ware"])]), schema(&[buy]));
        let mut name = CallName::new("order", &old);
        name.follow([&old, &new], Offset(5), Place::Within).unwrap();
        assert!(name.is(Some("buy")));
    }

    #[test]
    fn a_search_fails_where_its_call_may_have_got_an_earlier_name_back() {
        let order = CallDef {
            was: Some("purchase".into()),
            ..call(2, "order", &["id", "note"])
        };
        for (added, fails) in [
            (call(3, "buy", &["id"]), true),
            (call(3, "melt", &["item"]), false),
        ] {
            let (old, new) = (schema(std::slice::from_ref(&order)), schema(&[added]));
            let followed =
                CallName::new("order", &old).follow([&old, &new], Offset(5), Place::Within);
            assert_eq!(followed.is_err(), fails);
        }
    }
}
