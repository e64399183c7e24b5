//! Goes through a module's tables and calls, and gathers what the ledger makes of them.

use super::Evidence;
use super::earlier_releases::{EarlierRenames, EarlierScope};
use super::entries::{Entries, Identity, Key};
use super::units::Rename;
use crate::Description;
use crate::migration::gone::GoneName;
use std::collections::BTreeMap;
use worldkeep_module::abi::{CallHints, Hint};
use worldkeep_schema::{Access, CALL_PARTS, CallDef, Field, TableDef, Type};
use worldkeep_state::World;

#[derive(Default)]
pub(super) struct Survey {
    /// The entries that follow from this schema for as long as it runs.
    pub implied: Entries,
    /// Those that must be stored.
    pub lasting: Entries,
    /// The name and the `was` of each member.
    pub members: BTreeMap<Identity, (String, Option<String>)>,
    /// The members of each parent, in the module's order.
    pub children: BTreeMap<Identity, Vec<Identity>>,
    pub marks: BTreeMap<Owner, Marks>,
    pub findings: Vec<Finding>,
    /// Where among calls' arguments this module is the first to give a position to another field.
    pub newly_reordered: Vec<String>,
}

/// What the clients of one table or call must be told, and what it renames.
#[derive(Default)]
pub(super) struct Marks {
    /// The names that its fields have had, and no longer answer to.
    pub former_fields: Vec<GoneName>,
    pub former_variants: Vec<GoneName>,
    /// The paths of the structs that JSON may not give as arrays.
    pub reordered: Vec<String>,
    pub renames: Vec<Rename>,
}

pub(super) struct Finding {
    pub owner: Owner,
    /// As in `hero.pet.name`.
    pub path: String,
    /// It says what to do.
    pub problem: String,
    pub remedy: Remedy,
}

#[derive(Clone, Copy)]
pub(super) enum Remedy {
    OtherSource,
    NamedFields,
    /// A module that has run since the ledger began needs none.
    Statement,
    /// Nor does the one that `worldkeep rollback` has found.
    StatementOrRollback,
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(super) enum Owner {
    World,
    Table(Identity),
    Call(Identity),
}

impl Owner {
    pub fn identity(self) -> Option<Identity> {
        match self {
            Owner::World => None,
            Owner::Table(identity) | Owner::Call(identity) => Some(identity),
        }
    }
}

/// A table, call, field or variant, or the parent of all tables or of all calls.
#[derive(Clone)]
pub(super) struct Member {
    pub identity: Identity,
    pub owner: Owner,
    /// As in `hero.pet.name`.
    pub path: String,
    /// It had been dropped.
    pub is_back: bool,
    /// Only the world sends its values.
    pub is_result: bool,
    pub earlier: EarlierScope,
    /// What earlier releases' facts call its table or its part of a call, if that is running.
    pub earlier_owner: Option<String>,
}

impl Member {
    fn root(identity: Identity, earlier: EarlierScope) -> Self {
        Member {
            identity,
            owner: Owner::World,
            path: String::new(),
            is_back: false,
            is_result: false,
            earlier,
            earlier_owner: None,
        }
    }

    pub fn path_to(&self, name: &str) -> String {
        match self.owner {
            Owner::World => name.into(),
            _ => format!("{}.{name}", self.path),
        }
    }

    /// As in `.pet.name`.
    pub fn inner_path(&self) -> &str {
        self.path.find('.').map_or("", |at| &self.path[at..])
    }
}

pub(super) struct Surveyor<'a> {
    pub world: &'a World,
    /// `None` while the running schema itself is surveyed.
    pub running: Option<&'a Survey>,
    pub evidence: &'a Evidence<'a>,
    pub earlier_renames: EarlierRenames<'a>,
    pub survey: Survey,
}

impl Survey {
    /// Also makes each `was` in the module name the running member that has the same identity.
    pub fn of(
        world: &World,
        running: Option<&Survey>,
        evidence: &Evidence<'_>,
        module: &mut Description,
    ) -> Survey {
        let mut surveyor = Surveyor {
            world,
            running,
            evidence,
            earlier_renames: EarlierRenames::default(),
            survey: Survey::default(),
        };
        surveyor.tables(&mut module.schema.tables, &mut module.hints);
        surveyor.calls(&mut module.schema.calls, &mut module.hints);
        surveyor.survey
    }

    pub fn name_of(&self, identity: Identity) -> Option<&str> {
        Some(&self.members.get(&identity)?.0)
    }
}

impl Surveyor<'_> {
    /// What was known before this module.
    pub fn known(&self, key: Key) -> Option<u64> {
        let running = self.running.into_iter();
        let mut entries = running.flat_map(|it| [&it.implied, &it.lasting]);
        (entries.find_map(|it| it.0.get(&key).copied())).or_else(|| key.stored(self.world))
    }

    /// Returns whether that was known.
    pub fn imply(&mut self, key: Key) -> bool {
        self.survey.implied.0.insert(key, 1);
        self.known(key).is_some()
    }

    pub fn find(&mut self, owner: Owner, path: &str, remedy: Remedy, problem: String) {
        self.survey.findings.push(Finding {
            owner,
            path: path.into(),
            problem,
            remedy,
        });
    }

    // Modules give the `was` of tables, columns, calls and parameters in hints.
    fn tables(&mut self, tables: &mut [TableDef], hints: &mut Vec<Hint>) {
        let mut renames = BTreeMap::new();
        hints.retain(|hint| {
            let (table, column, was) = match hint.clone() {
                Hint::TableWas { table, name } => (table, String::new(), name),
                Hint::ColumnWas {
                    table,
                    column,
                    name,
                } => (table, column, name),
                _ => return true,
            };
            renames.insert((table, column), was);
            false
        });
        let mut was = |table: &str, column: &str| renames.remove(&(table.into(), column.into()));
        let mut names = Vec::from_iter(tables.iter().map(|it| named(&it.name, was(&it.name, ""))));
        let root = Member::root(Identity::TABLES, EarlierScope::Tables);
        let members = self.members(&root, &mut names, false);
        for ((table, own), mut member) in tables.iter_mut().zip(names).zip(members) {
            let worlds = self.running_name(&member, &table.name);
            let worlds = worlds.and_then(|name| self.world.schema().table_named(name));
            member.owner = Owner::Table(member.identity);
            member.earlier = worlds.map_or(EarlierScope::None, |it| EarlierScope::Columns(it.id));
            member.earlier_owner = worlds.map(|it| format!("table {}", it.id));
            for column in &mut table.columns {
                column.was = was(&table.name, &column.name).or(column.was.take());
            }
            self.columns(&member, &mut table.columns);
            hints.extend(own.was.map(|name| Hint::TableWas {
                table: own.name,
                name,
            }));
            hints.extend(
                renamed(&table.columns).map(|(column, name)| Hint::ColumnWas {
                    table: table.name.clone(),
                    column,
                    name,
                }),
            );
        }
    }

    fn calls(&mut self, calls: &mut [CallDef], hints: &mut Vec<Hint>) {
        let mut by_call = BTreeMap::new();
        for hint in hints.extract_if(.., |it| matches!(it, Hint::Call(_))) {
            if let Hint::Call(hints) = hint {
                by_call.insert(hints.call.clone(), hints);
            }
        }
        let mut names = Vec::from_iter(calls.iter().map(|call| {
            let was = by_call.get(&call.name).map_or(&call.was, |it| &it.was);
            named(&call.name, was.clone())
        }));
        // Players are not sent the other calls, nor those calls' `was`.
        let open = (names.iter().zip(&*calls)).filter(|(_, call)| call.access == Access::Anyone);
        let players = Member::root(Identity::PLAYERS_CALLS, EarlierScope::None);
        self.check_contested_names(&players, &Vec::from_iter(open.map(|it| it.0.clone())));
        let root = Member::root(Identity::CALLS, EarlierScope::Calls);
        let members = self.members(&root, &mut names, false);
        for ((call, own), member) in calls.iter_mut().zip(names).zip(members) {
            let own_hints = by_call.remove(&call.name).unwrap_or_default();
            for parameter in &mut call.parameters {
                let hinted = own_hints.renamed.iter().find(|it| it.0 == parameter.name);
                parameter.was = hinted.map(|it| it.1.clone()).or(parameter.was.take());
            }
            let worlds = self.running_name(&member, &call.name).map(String::from);
            let [mut arguments, value, error] = CALL_PARTS.map(|part| Member {
                identity: member.identity.child(part),
                owner: Owner::Call(member.identity),
                is_result: part != CALL_PARTS[0],
                earlier: EarlierScope::InsideCalls,
                earlier_owner: worlds.as_ref().map(|name| format!("call {name}{part}")),
                ..member.clone()
            });
            arguments.earlier = worlds.map_or(EarlierScope::None, EarlierScope::Parameters);
            self.fields(&arguments, &mut call.parameters);
            self.value(&value, &mut call.value);
            self.value(&error, &mut call.error);
            hints.push(Hint::Call(CallHints {
                call: own.name,
                was: own.was,
                renamed: renamed(&call.parameters).collect(),
                ..own_hints
            }));
        }
    }

    fn running_name<'a>(&'a self, member: &Member, own: &'a str) -> Option<&'a str> {
        (self.running).map_or(Some(own), |it| it.name_of(member.identity))
    }
}

fn named(name: &str, was: Option<String>) -> Field {
    Field {
        was,
        ..Field::new(name, Type::unit())
    }
}

fn renamed(fields: &[Field]) -> impl Iterator<Item = (String, String)> {
    (fields.iter()).filter_map(|it| Some((it.name.clone(), it.was.clone()?)))
}
