//! Puts into the new schema what clients and nodes must know of the ledger, which they cannot read.

use super::NameLedger;
use super::earlier_releases::{OrderLinks, other_orders};
use super::entries::{Entry, Identity};
use super::survey::{Marks, Owner};
use crate::migration::Plan;
use crate::migration::correspondence::Correspondence;
use crate::migration::gone::{GoneName, merged};
use crate::migration::tables::KeptTables;
use std::cell::LazyCell;
use worldkeep_schema::{CALL_PARTS, Type, outlasts_a_drop, set_reordered};

impl NameLedger<'_> {
    /// Comes after the plan has given each table and call its `gone`.
    pub fn mark(&self, kept: &KeptTables<'_>, plan: &mut Plan) {
        let (links, no_marks) = (
            LazyCell::new(|| OrderLinks::of(self.world)),
            Marks::default(),
        );
        let marks_of =
            |owner| (self.new.marks.get(&owner).filter(|_| !self.forgets)).unwrap_or(&no_marks);
        let complete =
            |gone: &mut Vec<String>, identity, marks: &Marks, parts: &[(Type, String)]| {
                let is_added = self.running.name_of(identity).is_none();
                if is_added && !self.forgets {
                    gone.extend(Entry::Gone.stored_list(identity, self.world));
                    gone.extend(other_orders(&links, parts));
                }
                if is_added && !gone.is_empty() || !marks.former_fields.is_empty() {
                    let levels = parts
                        .iter()
                        .flat_map(|(ty, _)| Correspondence::of_types(ty, ty).0);
                    let levels = Vec::from_iter(levels);
                    *gone = merged(gone, marks.former_fields.clone(), &Vec::from_iter(&levels));
                }
                set_reordered(gone, &marks.reordered);
            };
        let (module, children) = (&self.module.schema, &self.new.children);
        let tables = plan.schema.tables.iter_mut().zip(&module.tables);
        for ((table, own), &identity) in tables.zip(&children[&Identity::TABLES]) {
            let (marks, row) = (
                marks_of(Owner::Table(identity)),
                (own.row_type(), own.name.clone()),
            );
            complete(&mut table.gone, identity, marks, &[row]);
            let is_converted = kept.get(&table.id).is_some_and(|it| it.is_converted);
            for rename in &marks.renames {
                rename.enter(self.world, is_converted, &mut plan.names);
            }
            if !marks.former_variants.is_empty() {
                let before = table.clone();
                let is_absent = |&(path, name): &(&str, &str)| {
                    let is_it = |it: &GoneName| it.name == name && it.path.as_deref() == Some(path);
                    !marks.former_variants.iter().any(is_it)
                };
                table.set_dropped_variants(&Vec::from_iter(
                    before.dropped_variants().filter(is_absent),
                ));
            }
        }
        let calls = plan.schema.calls.iter_mut().zip(&module.calls);
        for ((call, own), &identity) in calls.zip(&children[&Identity::CALLS]) {
            let places = CALL_PARTS.map(|part| format!("{}{part}", own.name));
            let parts = Vec::from_iter(own.signature().into_iter().zip(places));
            complete(
                &mut call.gone,
                identity,
                marks_of(Owner::Call(identity)),
                &parts,
            );
        }
        if !self.forgets {
            self.keep_marks_of_dropped(plan);
            self.restore_rivalries(plan);
        }
    }

    fn keep_marks_of_dropped(&self, plan: &mut Plan) {
        let (schema, children) = (self.world.schema(), &self.running.children);
        let tables = (schema.tables.iter().map(|it| &it.gone)).zip(&children[&Identity::TABLES]);
        let calls = (schema.calls.iter().map(|it| &it.gone)).zip(&children[&Identity::CALLS]);
        for (gone, &identity) in tables.chain(calls) {
            let kept = Vec::from_iter(gone.iter().filter(|it| outlasts_a_drop(it)).cloned());
            if self.new.name_of(identity).is_none() && !kept.is_empty() {
                plan.names.put_list(Entry::Gone, identity, kept);
            }
        }
    }

    /// A table that comes back is named by older queries again, but lost its rivalries with its id. It
    /// gets one for each column's name that it shares with another table, unless both always had it.
    fn restore_rivalries(&self, plan: &mut Plan) {
        let is_entered = |entry: Entry, table, name: &str| {
            let key = entry.of(table, name);
            plan.names.0.contains_key(&key) || key.stored(self.world).is_some()
        };
        let tables =
            (plan.schema.tables.iter()).zip(self.new.children[&Identity::TABLES].iter().copied());
        let is_back = |&(_, identity): &(_, Identity)| {
            self.running.name_of(identity).is_none()
                && Entry::Position.at(identity, 0).stored(self.world).is_some()
        };
        let mut rivalries = plan.schema.rivalries();
        for back in tables.clone().filter(is_back) {
            let others = tables.clone().filter(|it| it.1 != back.1);
            for ((table, own), (rival, other)) in others.flat_map(|it| [(back, it), (it, back)]) {
                let columns = table.columns.iter().chain(&rival.columns);
                for name in columns.flat_map(|it| it.was.iter().chain([&it.name])) {
                    let has_changed = match table.column_named(name) {
                        Some(_) => is_entered(Entry::AddedColumn, own, name),
                        None => is_entered(Entry::Name, own, name),
                    };
                    if has_changed
                        && (rival.column_named(name).is_some()
                            || is_entered(Entry::Name, other, name))
                    {
                        rivalries.insert((table.id, name.to_ascii_lowercase(), rival.id));
                    }
                }
            }
        }
        plan.schema.set_rivalries(&rivalries);
    }
}
