//! Plans the step from the world's schema to a new module's.
//!
//! Planning changes nothing and reads no row. The plan gives the new schema with stable ids and
//! says what will happen. Applying it changes the world whole or not at all.
//!
//! Tables, columns, fields and variants are matched by name, never by position. No automatic
//! conversion rounds or truncates: a value that does not fit fails the migration.

mod calls;
mod recode;
mod tables;
mod timers;

use crate::{Context, Description, Entry, Failure, Hook, Logic};
use std::collections::BTreeMap;
use std::fmt;
use tables::Rewrite;
use worldkeep_schema::{Codec, Schema, TableId};
use worldkeep_state::{Migration, Run, Transaction, Undo, World};

/// Counters of how many ids were ever given out. A late request or an old timer must never reach
/// another call under its id. Tables' own counters have two-byte names, so these do not clash.
const CALLS_NUMBERED: &[u8] = b"call ids";
const TABLES_NUMBERED: &[u8] = b"table ids";

/// Its `Display` is the list of steps, for people.
#[derive(Debug)]
pub struct Plan {
    /// In the module's order.
    pub schema: Schema,
    pub steps: Vec<Step>,
    /// The other tables keep their rows byte for byte, whatever else about them changes.
    rewrites: BTreeMap<TableId, Rewrite>,
    calls_numbered: u64,
    tables_numbered: u64,
    /// The timers, runs and failures that change, as they are to be.
    timers: Vec<(timers::State, Run)>,
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Step {
    pub text: String,
    pub destroys_data: bool,
}

/// Leaves the world as it is. The error says what the module must add for a plan to exist.
pub fn plan(world: &mut World, module: &Description) -> Result<Plan, String> {
    let mut plan = Plan {
        schema: module.schema.clone(),
        steps: Vec::new(),
        rewrites: BTreeMap::new(),
        calls_numbered: read_counter(world, CALLS_NUMBERED)?,
        tables_numbered: read_counter(world, TABLES_NUMBERED)?,
        timers: Vec::new(),
    };
    tables::plan(world, module, &mut plan)?;
    calls::plan(world, module, &mut plan)?;
    Ok(plan)
}

/// Draws a value in a transaction that is then dropped.
fn read_counter(world: &mut World, name: &[u8]) -> Result<u64, String> {
    let next = world.begin(&mut Undo::default()).next_value(name);
    Ok(next.map_err(|error| error.to_string())? - 1)
}

impl Plan {
    /// Whether the publisher must consent first.
    pub fn destroys_data(&self) -> bool {
        self.steps.iter().any(|step| step.destroys_data)
    }

    /// Migrates the world, which must not have changed since the plan was made, then binds the
    /// module's `logic` and runs its init or migrate hook. Returns as [`World::migrate`] does.
    pub fn apply(
        &self,
        world: &mut World,
        undo: &mut Undo,
        logic: &mut dyn Logic,
        context: &Context,
    ) -> Result<Vec<u8>, String> {
        let migration = self.convert_rows(world, logic)?;
        let (hook, name) = match world.module() {
            None => (Hook::Init, "init"),
            Some(_) => (Hook::Migrate, "migrate"),
        };
        logic.bind(&self.schema);
        world.migrate(migration, undo, |transaction| {
            self.keep_books(transaction)
                .map_err(|error| error.to_string())?;
            let mut reply = Vec::new();
            let ran = logic.invoke(Entry::Hook(hook), context, &[], transaction, &mut reply);
            ran.map_err(|failure| match failure {
                Failure::Failed(text) => format!("the {name} hook failed: {text}"),
                Failure::Rejected => {
                    let error = String::from_bytes(&reply).expect("a hook's error was checked");
                    format!("the {name} hook said no: {error}")
                }
            })
        })
    }

    fn convert_rows(&self, world: &World, logic: &mut dyn Logic) -> Result<Migration, String> {
        let mut migration = Migration::new(&self.schema);
        let mut row = Vec::new();
        for (&id, rewrite) in &self.rewrites {
            let table = world.table(id).expect("the plan was made for this world");
            migration.rewrite(id, table.len());
            for old_row in table.rows() {
                rewrite.convert(old_row, logic, &mut row)?;
                migration.push_row(&row);
            }
        }
        Ok(migration)
    }

    fn keep_books(
        &self,
        transaction: &mut Transaction<'_>,
    ) -> Result<(), worldkeep_state::TransactionError> {
        timers::apply(&self.timers, transaction)?;
        transaction.raise_counter(CALLS_NUMBERED, self.calls_numbered)?;
        transaction.raise_counter(TABLES_NUMBERED, self.tables_numbered)
    }

    fn note(&mut self, text: String) {
        self.add_step(text, false);
    }

    fn add_step(&mut self, text: String, destroys_data: bool) {
        self.steps.push(Step {
            text,
            destroys_data,
        });
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lines = self.steps.iter().map(|step| match step.destroys_data {
            true => format!("! {} (destroys data)", step.text),
            false => format!("- {}", step.text),
        });
        match self.steps.is_empty() {
            true => f.write_str("- replace the code; the schema stays the same"),
            false => f.write_str(&lines.collect::<Vec<_>>().join("\n")),
        }
    }
}

/// For each `new` name and the name that it says it had, the position of its `old` self.
///
/// A former name counts only while the current one is unknown, so a module can be published twice,
/// and another item can take over the name that was freed.
fn match_names(old: &[&str], new: &[(&str, Option<&str>)]) -> Vec<Option<usize>> {
    let mut unclaimed: BTreeMap<&str, usize> = old.iter().copied().zip(0..).collect();
    let renamed: Vec<_> = (new.iter())
        .map(|&(name, was)| unclaimed.remove(was.filter(|_| !old.contains(&name))?))
        .collect();
    let pairs = renamed.into_iter().zip(new);
    pairs
        .map(|(renamed, (name, _))| renamed.or_else(|| unclaimed.remove(name)))
        .collect()
}
