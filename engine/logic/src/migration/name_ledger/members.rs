//! Gives an identity to each member of one parent, and checks that no name changes its own.

use super::entries::{Entry, Identity};
use super::sequences::was_later_element;
use super::survey::{Member, Owner, Remedy, Surveyor};
use super::units::Rename;
use crate::migration::gone::GoneName;
use std::collections::{BTreeMap, BTreeSet};
use worldkeep_schema::{Field, loose_name};

fn former_name(field: &Field) -> Option<&str> {
    field.was.as_deref().filter(|was| *was != field.name)
}

impl Surveyor<'_> {
    pub fn members(
        &mut self,
        parent: &Member,
        fields: &mut [Field],
        are_variants: bool,
    ) -> Vec<Member> {
        self.check_contested_names(parent, fields);
        self.note_untraced_names(parent, fields, are_variants);
        self.trace_earlier_renames(parent, fields);
        let identities = self.identify(parent, fields);
        self.check_for_undone_reuse(parent, &identities);
        let is_in_rows =
            parent.identity == Identity::TABLES || matches!(parent.owner, Owner::Table(_));
        if is_in_rows && !are_variants {
            self.check_loose_names(parent, fields, &identities);
        }
        self.survey
            .children
            .insert(parent.identity, identities.clone());
        for (field, identity) in fields.iter().zip(&identities) {
            let key = Entry::Name.of(parent.identity, &field.name);
            self.survey.implied.0.insert(key, identity.0);
        }
        let members = fields.iter_mut().zip(identities).map(|(field, identity)| {
            self.enter_names(parent, field, identity);
            self.list_former_names(parent, field, identity, are_variants);
            Member {
                identity,
                path: parent.path_to(&field.name),
                is_back: self.tie_to_running(parent, field, identity),
                earlier: parent.earlier.inside(),
                ..parent.clone()
            }
        });
        members.collect()
    }

    fn bearer(&self, parent: &Member, name: &str) -> Option<Identity> {
        let key = Entry::Name.of(parent.identity, name);
        (self.known(key).map(Identity)).or_else(|| self.earlier_renames.bearer(key))
    }

    fn identify(&mut self, parent: &Member, fields: &[Field]) -> Vec<Identity> {
        let by_name = Vec::from_iter(fields.iter().map(|it| self.bearer(parent, &it.name)));
        let mut order = Vec::from_iter(0..fields.len());
        order.sort_by_key(|&at| by_name[at].is_none());
        let (mut identities, mut taken) = (vec![parent.identity; fields.len()], BTreeMap::new());
        for at in order {
            let (field, path) = (&fields[at], parent.path_to(&fields[at].name));
            let by_was = former_name(field).and_then(|was| Some((was, self.bearer(parent, was)?)));
            let first = parent.identity.child(&field.name);
            let mut identity = (by_name[at].or(by_was.map(|it| it.1))).unwrap_or(first);
            if let Some((was, other)) = by_was
                && other != identity
                && self.known(Entry::SpentWas.of(identity, was)).is_none()
            {
                let problem = format!(
                    "`{path}` says that it was `{was}`, but this world knows those names as two \
                     different things, and a name keeps its meaning. Rename `{was}` to a name that \
                     has never been used there, or remove the `was`."
                );
                self.find(parent.owner, &path, Remedy::OtherSource, problem);
            }
            while let Some(&other) = taken.get(&identity) {
                let problem = format!(
                    "`{path}` and `{}` have been names of one thing in this world, so older clients \
                     would take one for the other. Give the new one a name that has never been used \
                     there, and no `was`.",
                    parent.path_to(other)
                );
                self.find(parent.owner, &path, Remedy::OtherSource, problem);
                identity = identity.child(&format!("beside {}", field.name));
            }
            taken.insert(identity, &field.name[..]);
            identities[at] = identity;
        }
        identities
    }

    /// Queries and imported files reach a member by other spellings of its name too.
    fn check_loose_names(&mut self, parent: &Member, fields: &[Field], identities: &[Identity]) {
        let key = |name: &str| Entry::LooseName.of(parent.identity, loose_name(name));
        for (field, identity) in fields.iter().zip(identities) {
            if self.bearer(parent, &field.name).is_none()
                && (self.known(key(&field.name))).is_some_and(|other| other != identity.0)
            {
                let path = parent.path_to(&field.name);
                let problem = format!(
                    "`{path}` differs only in capitals or underscores from a name that this world \
                     knows as something else, so older queries and files would take one for the \
                     other. If this is a rename, mark it with `was`. Otherwise give it a name that \
                     has never been used there."
                );
                self.find(parent.owner, &path, Remedy::OtherSource, problem);
            }
            for name in former_name(field).into_iter().chain([&field.name[..]]) {
                self.survey.implied.0.insert(key(name), identity.0);
            }
        }
    }

    /// An earlier release let a name pass to a new member. Only the `was` of its first bearer then
    /// keeps the clients from before that from reaching the second.
    pub fn check_contested_names(&mut self, parent: &Member, fields: &[Field]) {
        let mut bearers = BTreeMap::<&str, usize>::new();
        for field in fields {
            for name in former_name(field).into_iter().chain([&field.name[..]]) {
                *bearers.entry(name).or_default() += 1;
            }
        }
        for (name, count) in bearers {
            let key = Entry::Contested.of(parent.identity, name);
            // No client is sent a table's `was`.
            if count > 1 && parent.identity != Identity::TABLES {
                self.imply(key);
            } else if self.known(key).is_some() {
                let path = parent.path_to(name);
                let problem = format!(
                    "`{path}` has meant two things in this world, and clients can tell them apart \
                     only while the module has both, the first with its `was`. Keep both. To be rid \
                     of that, first rename the second with `was` too, and then remove both `was` in \
                     one publish."
                );
                self.find(parent.owner, &path, Remedy::OtherSource, problem);
            }
        }
    }

    fn enter_names(&mut self, parent: &Member, field: &Field, identity: Identity) {
        let key = |name: &str| Entry::Name.of(parent.identity, name);
        let names = (field.name.clone(), field.was.clone());
        self.survey.members.insert(identity, names);
        if identity != parent.identity.child(&field.name) || field.was.is_some() {
            self.survey.lasting.0.insert(key(&field.name), identity.0);
        }
        if let Some(was) = former_name(field) {
            let own = [&self.survey.implied, &self.survey.lasting];
            let bearer = own.iter().find_map(|it| it.0.get(&key(was)).copied());
            let (key, value) = match bearer.or_else(|| self.known(key(was))) {
                Some(other) if other != identity.0 => (Entry::SpentWas.of(identity, was), 1),
                _ => (key(was), identity.0),
            };
            self.survey.lasting.0.insert(key, value);
        }
    }

    /// A client that knows a member by such a name must not take it to be absent.
    pub fn list_former_names(
        &mut self,
        parent: &Member,
        field: &Field,
        identity: Identity,
        is_variant: bool,
    ) {
        let mut names = BTreeSet::from_iter(Entry::Names.stored_list(identity, self.world));
        let running = self.running.and_then(|it| it.members.get(&identity));
        let spent = |was: &&String| Entry::SpentWas.of(identity, was);
        for (name, was) in running
            .into_iter()
            .chain(self.survey.members.get(&identity))
        {
            let own = was.iter().filter(|was| {
                self.known(spent(was)).is_none() && !self.survey.lasting.0.contains_key(&spent(was))
            });
            names.extend(own.chain([name]).cloned());
        }
        if names.len() == 1 || parent.owner.identity().is_none() {
            return;
        }
        let former = names.iter().filter(|name| !field.answers_to(name));
        let marks = self.survey.marks.entry(parent.owner).or_default();
        let list = match is_variant {
            true => &mut marks.former_variants,
            false => &mut marks.former_fields,
        };
        list.extend(former.map(|name| GoneName {
            name: name.clone(),
            path: Some(parent.inner_path().into()),
        }));
        (self.survey.lasting).put_list(Entry::Names, identity, Vec::from_iter(names));
    }

    /// Returns whether the member had been dropped.
    pub fn tie_to_running(
        &mut self,
        parent: &Member,
        field: &mut Field,
        identity: Identity,
    ) -> bool {
        let Some(running) = self.running else {
            return false;
        };
        let (path, present) = (parent.path_to(&field.name), running.members.get(&identity));
        let is_own = |name| self.bearer(parent, name) == Some(identity);
        let is_known = is_own(&field.name) || former_name(field).is_some_and(is_own);
        // A `was` that is another's name must not take that one's values.
        if present.is_none_or(|(_, was)| *was != field.was) {
            (field.was).take_if(|was| self.bearer(parent, was).is_some_and(|it| it != identity));
        }
        let is_renamed = present.is_some_and(|it| !field.answers_to(&it.0));
        if is_renamed && self.has_same_unit(parent, field, identity) {
            field.was = present.map(|it| it.0.clone());
        }
        // An array's later elements get their identities only now.
        let is_element =
            !is_known && was_later_element(field) && running.members.contains_key(&parent.identity);
        let is_followed = |was: &&str| present.map_or(is_element, |it| it.0 == *was);
        if let Some(was) = former_name(field).filter(is_followed) {
            let (from, to) = (was.into(), field.name.clone());
            let marks = self.survey.marks.entry(parent.owner).or_default();
            marks.renames.push(Rename { identity, from, to });
        }
        let history = match present {
            Some((name, _)) if is_renamed && self.evidence.states_rename(&path, name) => {
                return false;
            }
            Some((name, _)) if is_renamed => format!("is called `{name}` now"),
            None if parent.is_back => return is_known,
            None if is_known => "was dropped by an earlier publish".into(),
            _ if self.bearer(parent, &field.name).is_none()
                && let Some(doubt) = self.doubt_about(parent, field) =>
            {
                doubt
            }
            _ => return false,
        };
        let problem = format!(
            "`{path}` {history}, and older clients would take this one for it. If this is something \
             new, give it a name that has never been used there."
        );
        self.find(parent.owner, &path, Remedy::StatementOrRollback, problem);
        is_known && present.is_none()
    }
}
