//! Plans the step from the world's schema to a new module's.
//!
//! Planning changes nothing and reads only a sample of rows. The plan gives the new schema with stable ids and
//! says what will happen. Applying it changes the world whole or not at all.
//!
//! Tables, columns, fields and variants are matched by name, never by position. No automatic
//! conversion rounds or truncates: a value that does not fit fails the migration.

mod calls;
mod chained_jobs;
mod clients;
mod conversions;
mod converted_rows;
mod correspondence;
mod earlier_publishes;
mod file_ages;
mod former_signatures;
mod gone;
mod in_place;
mod memory;
mod name_ledger;
mod names;
mod preparation;
mod queries;
mod recode;
mod report;
mod tables;
mod timers;
mod visibility;

pub use chained_jobs::{describe_new, describe_running};
pub use file_ages::{PARTS, Stamp, TableConversions};
pub use name_ledger::{Submission, as_matched};
pub use preparation::{Preparation, Records};
pub use recode::Retype;
pub use report::MigrationStep;
pub use tables::former_columns;

use crate::{Context, Description, Entry, Failure, Hook, Logic, limits};
use converted_rows::ConvertedRows;
use earlier_publishes::Fact;
use name_ledger::NameLedger;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use tables::Rewrite;
use worldkeep_schema::statements::PREVIOUS_MODULE;
use worldkeep_schema::{Codec, Schema, TableId};
use worldkeep_state::{Footprint, Migration, RuleIndexes, Run, Table, Transaction, Undo, World};

/// Counters of how many ids were ever given out. A late request or an old timer must never reach
/// another call under its id. Tables' own counters have two-byte names, so these do not clash.
const CALLS_NUMBERED: &[u8] = b"call ids";
const TABLES_NUMBERED: &[u8] = b"table ids";
const PUBLISHED_AT: &[u8] = b"published at";

/// A number that tells the world's last publish from its others. 0.1.0 left none.
pub fn last_publish(world: &World) -> Option<u64> {
    Some(world.counter(PUBLISHED_AT)).filter(|&time| time > 0)
}

/// Its `Display` is the list of steps, for people.
#[derive(Debug)]
pub struct Plan {
    /// In the module's order.
    pub schema: Schema,
    pub steps: Vec<MigrationStep>,
    rewrites: BTreeMap<TableId, Rewrite>,
    /// The tables that are in neither map keep their rows byte for byte, whatever else about them changes.
    in_place: BTreeMap<TableId, in_place::InPlace>,
    calls_numbered: u64,
    tables_numbered: u64,
    /// What the ledger of names gains.
    names: name_ledger::Entries,
    /// The conversions of the new module, and of the running one, which an earlier version of
    /// Worldkeep may have published. Also the fields and columns that come and go.
    to_remember: BTreeSet<Fact>,
    /// The tables with lower ids may have gone through conversions whose names the world lacks.
    first_named_table: u64,
    /// The module is the one that ran before the running one.
    is_rollback: bool,
    /// By their tables and names.
    conversions_run_again: Vec<(TableId, String)>,
    /// The counters that make up the tables' [`Stamp`]s.
    stamps: BTreeMap<Vec<u8>, u64>,
    added_tables: Vec<TableId>,
    /// The timers, runs and failures that change, as they are to be.
    timers: Vec<(timers::State, Run)>,
    rule_indexes: RuleIndexes,
    /// How much memory it may take.
    room: Footprint,
    /// Why a dry run fails, if an estimate says that this is too little.
    pub likely_shortage: Option<String>,
    /// Any other table that has a draft is replaced by it.
    drafts_given_up: Vec<TableId>,
    /// Applying the plan frees each as it goes.
    converted_ahead: RefCell<ConvertedRows>,
}

/// Leaves the world as it is. The error says what the module must add for a plan to exist.
///
/// `running` comes from [`describe_running`], and is empty if no module runs. `module` comes from
/// [`describe_new`], and its file has `module_bytes`.
pub fn plan(
    world: &World,
    running: &Description,
    module: &Description,
    module_bytes: usize,
    submission: &Submission,
) -> Result<Plan, String> {
    let schema = module.schema.without_rust_types();
    memory::check_schema(world, &schema)?;
    let old_schema = with_rust_types(world.schema(), running);
    let tables_numbered = world.counter(TABLES_NUMBERED);
    let mut plan = Plan {
        schema,
        steps: Vec::new(),
        rewrites: BTreeMap::new(),
        in_place: BTreeMap::new(),
        calls_numbered: world.counter(CALLS_NUMBERED),
        tables_numbered,
        names: Default::default(),
        to_remember: BTreeSet::from_iter(conversions::facts(running, world.schema())),
        first_named_table: conversions::first_named_table(world, running, tables_numbered),
        is_rollback: submission.consent.contains(PREVIOUS_MODULE),
        conversions_run_again: Vec::new(),
        stamps: BTreeMap::new(),
        added_tables: Vec::new(),
        timers: Vec::new(),
        drafts_given_up: Vec::new(),
        converted_ahead: RefCell::default(),
        rule_indexes: RuleIndexes::default(),
        room: world.room_for_publish(module_bytes)?,
        likely_shortage: None,
    };
    let ledger = NameLedger::new(world, (&old_schema, running), module, submission);
    ledger.admit(submission, &mut plan)?;
    let renames = BTreeMap::from_iter(module.call_hints().map(|it| (&it.call, &it.was)));
    for call in &mut plan.schema.calls {
        call.was = renames.get(&call.name).and_then(|&was| was.clone());
    }
    let (as_written, module) = (module, &ledger.module);
    let kept = tables::plan(world, &old_schema.tables, running, module, &mut plan)?;
    (plan.to_remember).extend(conversions::facts(module, &plan.schema));
    file_ages::plan(world, running, module, &mut plan);
    clients::plan_tables(world, &kept, &mut plan);
    queries::plan(world, &mut plan);
    calls::plan(world, &old_schema.calls, running, module, &mut plan)?;
    ledger.mark(&kept, &mut plan);
    plan.schema.list_orders_of(&as_written.schema);
    plan.rule_indexes = RuleIndexes::of(&plan.schema);
    visibility::note_searches(world.schema(), &mut plan);
    in_place::plan(world, &mut plan);
    memory::check_schema(world, &plan.schema)?;
    plan.likely_shortage = memory::check(world, &plan)?;
    Ok(plan)
}

/// The world's schema, with the Rust types that only its module knows.
fn with_rust_types(worlds: &Schema, running: &Description) -> Schema {
    fn take<T: Clone + PartialEq>(own: &mut T, described: &T) {
        if own == described {
            own.clone_from(described);
        }
    }
    let mut schema = worlds.clone();
    for (table, described) in schema.tables.iter_mut().zip(&running.schema.tables) {
        take(&mut table.columns, &described.columns);
    }
    for (call, described) in schema.calls.iter_mut().zip(&running.schema.calls) {
        take(&mut call.parameters, &described.parameters);
        take(&mut call.value, &described.value);
        take(&mut call.error, &described.error);
    }
    schema
}

/// A stored module's hook was [misunderstood](crate::job_walk::Doubts), which can happen only so often.
const STARTS_AGAIN: &str = "the hook starts again";

impl Plan {
    /// Migrates the world, which must not have changed since the plan was made, then binds the
    /// module's `logic` and runs its init or migrate hook. Returns as [`World::migrate`] does.
    pub fn apply(
        &self,
        world: &mut World,
        undo: &mut Undo,
        logic: &mut dyn Logic,
        context: &Context,
    ) -> Result<Vec<u8>, String> {
        // The module may have run before, and if this fails it may be the one that carries on.
        logic.reset();
        logic.limit_migrations(limits::for_migration(self.room.voter));
        loop {
            let migrated = self.migrate(world, undo, logic, context);
            // The hook's heap must be gone before the voter's second copy of the world grows too.
            logic.reset();
            if !migrated.as_ref().is_err_and(|it| it == STARTS_AGAIN) {
                return migrated;
            }
        }
    }

    fn migrate(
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
        let now = u64::try_from(context.now.0).unwrap_or_default();
        let published_at = now.max(world.counter(PUBLISHED_AT) + 1);
        logic.bind(&self.schema);
        world.migrate(migration, undo, |transaction| {
            self.keep_books(transaction, published_at)
                .map_err(|error| error.to_string())?;
            let mut reply = Vec::new();
            let ran = logic.invoke(Entry::Hook(hook), context, &[], transaction, &mut reply);
            ran.map_err(|failure| match failure {
                Failure::Failed(text) => format!("the {name} hook failed: {text}"),
                Failure::Host(text) => format!("the {name} hook could not run: {text}"),
                Failure::Restart => STARTS_AGAIN.into(),
                Failure::Rejected => {
                    let error = String::from_bytes(&reply).expect("a hook's error was checked");
                    format!("the {name} hook said no: {error}")
                }
            })
        })
    }

    fn convert_rows(&self, world: &World, logic: &mut dyn Logic) -> Result<Migration, String> {
        let mut migration = Migration::new(&self.schema);
        let (mut row, mut needed, mut ahead) = (
            Vec::new(),
            Footprint::default(),
            self.converted_ahead.take(),
        );
        // A table that has been emptied since may need no rewriting, but must not get such a draft.
        for &id in self
            .drafts_given_up
            .iter()
            .filter(|id| !self.rewrites.contains_key(id))
        {
            if !world.table(id).is_some_and(|table| table.is_empty()) {
                return Err(preparation::OUTDATED.into());
            }
            migration.rewrite(id, 0);
        }
        for (&id, change) in &self.in_place {
            let table = world.table(id).expect("the plan was made for this world");
            let new = self.schema.table(id).expect("a table that stays");
            change.add_to(&mut migration, (table, new), logic)?;
        }
        for (&id, rewrite) in &self.rewrites {
            let new = self.schema.table(id).expect("a table that stays");
            migration.keep_columns(id, rewrite.kept_columns(new));
            if world.draft(id).is_some() && !self.drafts_given_up.contains(&id) {
                continue;
            }
            let table = world.table(id).expect("the plan was made for this world");
            migration.rewrite(id, table.len());
            let (converted, mut key) = (Table::new(self.rule_indexes.declared_in(new)), Vec::new());
            for old_row in table.rows() {
                let made = rewrite
                    .runs_code()
                    .then(|| ahead.take(id, table.layout().key(old_row, &mut key)));
                match made.flatten() {
                    Some(made) => row = made,
                    None => rewrite.convert(old_row, logic, &mut row)?,
                }
                migration.push_row(&row);
                // Only code can make a row larger than the plan foresaw.
                needed += Footprint::to_write(1, row.len());
                // A row that is not valid fails the migration before any index is built.
                if converted.layout().check(&row).is_ok() {
                    needed += Footprint::per_copy(converted.index_bytes_for(&row, &mut key));
                }
                self.check_room(needed, || format!("rewriting `{}`", table.def().name))?;
            }
        }
        Ok(migration)
    }

    fn keep_books(
        &self,
        transaction: &mut Transaction<'_>,
        published_at: u64,
    ) -> Result<(), worldkeep_state::TransactionError> {
        for &table in &self.added_tables {
            // A dropped table may have had this id.
            transaction.remove_counter(&table.0.to_le_bytes())?;
        }
        self.names.store(transaction)?;
        earlier_publishes::remember(&self.to_remember, transaction)?;
        conversions::keep_first_named_table(self.first_named_table, transaction)?;
        for (counter, &value) in &self.stamps {
            transaction.raise_counter(counter, value)?;
        }
        transaction.raise_counter(PUBLISHED_AT, published_at)?;
        timers::apply(&self.timers, transaction)?;
        transaction.raise_counter(CALLS_NUMBERED, self.calls_numbered)?;
        transaction.raise_counter(TABLES_NUMBERED, self.tables_numbered)
    }
}
