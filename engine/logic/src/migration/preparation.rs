//! Builds a plan's large indexes, and surveys or rewrites its large tables, in steps between which
//! calls go on.

use super::Plan;
use super::tables::Rewrite;
use crate::{Logic, limits};
use worldkeep_schema::{IndexDef, TableId};
use worldkeep_state::{
    Cause, Footprint, SlotId, Table, Transaction, TransactionError, World, check_index,
};

/// A record of a draft's rows ends once it has this size.
const RECORD_BYTES: usize = 64 << 10;

/// A survey takes this many rows in the time in which an index takes one.
const SURVEY_ROWS_FACTOR: u32 = 4;

/// A schema depends on no row, so no call can cause this. It is a refusal and no assertion, because a
/// publish that ends one primary is sent to the next.
pub(super) const OUTDATED: &str =
    "its plan changed while it was prepared, which is a bug in Worldkeep; please report it";

/// Where a preparation's records go.
pub trait Records {
    fn world(&mut self) -> &mut World;

    /// A transaction, and the batch that its record belongs in.
    fn begin(&mut self) -> (Transaction<'_>, &mut Vec<u8>);
}

/// Once it is done, a plan that is made afresh can be applied with no pass over those tables.
#[derive(Debug)]
pub struct Preparation {
    plan: Plan,
    step_rows: u32,
    indexes: Vec<(TableId, IndexDef)>,
    /// The tables whose columns are to be widened in place.
    surveys: Vec<TableId>,
    /// Each with the slot from which on its rows are in the draft. A table moves rows only to
    /// lower slots, so a walk downward misses none.
    drafts: Vec<(TableId, u32)>,
    slots_in_all: u64,
    /// The world's when it began. What calls add meanwhile takes the plan's room too.
    size_before: Footprint,
    /// The table on which it last worked.
    current: TableId,
}

/// Why a draft cannot go on.
enum Halt {
    /// Rows are kept current by their keys, so such a table is left to be rewritten at once. Only its
    /// conversion's code still runs ahead.
    KeyChanged,
    Failed(String),
}

impl Preparation {
    /// Gives the plan back if it has no more than `step_rows` rows to work on, and none for a conversion.
    pub fn begin(
        mut plan: Plan,
        step_rows: u32,
        records: &mut impl Records,
        logic: &mut dyn Logic,
    ) -> Result<Self, Box<Plan>> {
        let world = records.world();
        let (mut indexes, mut drafts, mut at_once) = (Vec::new(), Vec::new(), step_rows as usize);
        let size_of =
            |it: &Table| (it.len()).max(it.row_bytes() * step_rows as usize / RECORD_BYTES);
        for new in &plan.schema.tables {
            let Some(table) = world.table(new.id) else {
                continue;
            };
            let is_rewritten = plan.rewrites.contains_key(&new.id);
            let wanted = plan.as_prepared(new);
            // A rule may compare floats, whose index no record can name.
            let added = (wanted.indexes.iter()).filter(|it| {
                table.index_progress(it).is_none() && check_index(&wanted, it).is_ok()
            });
            if !is_rewritten && added.clone().next().is_none() {
                continue;
            }
            let size = size_of(table);
            // The module's code may take any time for a row.
            let is_slow = size > 0 && plan.rewrites.get(&new.id).is_some_and(Rewrite::runs_code);
            match at_once.checked_sub(size) {
                // Keeping a draft current would convert all that a tick writes, again and again.
                Some(left) if is_slow => {
                    at_once = left;
                    drafts.push((new.id, table.slot_count()));
                    plan.drafts_given_up.push(new.id);
                }
                Some(left) => at_once = left,
                None if is_rewritten => drafts.push((new.id, table.slot_count())),
                None => indexes.extend(added.map(|index| (new.id, index.clone()))),
            }
        }
        let mut surveys = Vec::new();
        for (&id, _) in plan.in_place.iter().filter(|(_, it)| !it.wider.is_empty()) {
            match at_once.checked_sub(size_of(table(world, id))) {
                Some(left) => at_once = left,
                None => surveys.push(id),
            }
        }
        let mut tables = (drafts.iter().map(|it| it.0))
            .chain(surveys.iter().copied())
            .chain(indexes.iter().map(|it| it.0));
        let Some(current) = tables.next() else {
            return Err(Box::new(plan));
        };
        let size_before = world.footprint();
        for &(id, _) in &drafts {
            let def = plan.schema.table(id).expect("a table of the plan").clone();
            let (transaction, batch) = records.begin();
            transaction.record(&Cause::Draft(Box::new(def)), batch);
        }
        logic.reset();
        logic.limit_migrations(limits::for_migration(plan.room.voter));
        let mut preparation = Preparation {
            plan,
            step_rows,
            indexes,
            surveys,
            drafts,
            slots_in_all: 0,
            size_before,
            current,
        };
        preparation.slots_in_all = preparation.slots_left(records.world());
        Ok(preparation)
    }

    pub fn is_done(&self) -> bool {
        self.indexes.is_empty()
            && self.surveys.is_empty()
            && self.drafts.iter().all(|&(_, slots)| slots == 0)
    }

    /// Readies the plan that was made afresh, which timers and emptied tables may have changed.
    pub fn hand_over(self, plan: &mut Plan) -> Result<(), String> {
        // Only tables are prepared. A call's former signatures name the offset at which they were planned.
        if !self.is_done() || plan.schema.tables != self.plan.schema.tables {
            return Err(OUTDATED.into());
        }
        plan.drafts_given_up = self.plan.drafts_given_up;
        plan.converted_ahead = self.plan.converted_ahead;
        Ok(())
    }

    /// From 0 to 1.
    pub fn progress(&self, world: &World) -> f64 {
        1.0 - (self.slots_left(world) as f64 / self.slots_in_all as f64).min(1.0)
    }

    fn slots_left(&self, world: &World) -> u64 {
        let indexes =
            (self.indexes.iter()).map(|(id, index)| slots_to_index(table(world, *id), index));
        let drafts = self.drafts.iter().map(|&(_, slots)| slots);
        let surveys = self
            .surveys
            .iter()
            .map(|&id| self.slots_to_survey(world, id));
        indexes.chain(drafts).chain(surveys).map(u64::from).sum()
    }

    fn slots_to_survey(&self, world: &World, id: TableId) -> u32 {
        let table = table(world, id);
        (table.slots_to_survey(&self.plan.in_place[&id].wider)).unwrap_or(table.slot_count())
    }

    /// Brings what the drafts have in line with their tables. It must follow any call's writes,
    /// before the next step or the publish.
    pub fn keep_current(
        &mut self,
        records: &mut impl Records,
        logic: &mut dyn Logic,
    ) -> Result<(), String> {
        for position in (0..self.drafts.len()).rev() {
            let id = self.drafts[position].0;
            if !self.plan.drafts_given_up.contains(&id) {
                let keys = records.world().take_written_keys(id);
                self.copy_rows(position, &keys, records, logic, &mut || false)?;
            }
        }
        for &id in &self.plan.drafts_given_up {
            let keys = records.world().take_written_keys(id);
            self.plan.converted_ahead.get_mut().forget(id, &keys);
            remove_from_draft(id, &keys, records);
        }
        self.check_room(records.world())
    }

    fn check_room(&self, world: &World) -> Result<(), String> {
        let what = || format!("changing `{}`", self.name_of(self.current));
        (self.plan).check_room(world.footprint() - self.size_before, what)
    }

    /// `is_late` is asked between rows that go through the module's code.
    pub fn step(
        &mut self,
        records: &mut impl Records,
        logic: &mut dyn Logic,
        is_late: impl FnMut() -> bool,
    ) -> Result<(), String> {
        self.take_step(records, logic, is_late)?;
        self.check_room(records.world())
    }

    fn take_step(
        &mut self,
        records: &mut impl Records,
        logic: &mut dyn Logic,
        mut is_late: impl FnMut() -> bool,
    ) -> Result<(), String> {
        if let Some(position) = self.drafts.iter().position(|&(_, slots)| slots > 0) {
            let (id, slot) = &mut self.drafts[position];
            self.current = *id;
            let (table, mut keys, mut bytes) = (table(records.world(), *id), Vec::new(), 0);
            let (mut slots, runs_code) = (Vec::new(), self.plan.rewrites[id].runs_code());
            *slot = table.slot_count().min(*slot);
            let last = slot.saturating_sub(self.step_rows);
            while *slot > last && bytes < RECORD_BYTES {
                *slot -= 1;
                if let Some(row) = table.row_if_any(SlotId(*slot)) {
                    keys.push(table.layout().key(row, &mut Vec::new()).to_vec());
                    slots.push(*slot);
                    bytes += row.len();
                }
            }
            let (id, is_late) = (*id, &mut || runs_code && is_late());
            let done = match self.plan.drafts_given_up.contains(&id) {
                true => self.convert_ahead(table, &keys, logic, is_late)?,
                false => self.copy_rows(position, &keys, records, logic, is_late)?,
            };
            if let Some(next) = slots.get(done) {
                self.drafts[position].1 = next + 1;
            }
            return Ok(());
        }
        match self.surveys.last() {
            Some(&id) => self.survey(id, records),
            None => self.build_index(records)?,
        }
        Ok(())
    }

    fn survey(&mut self, id: TableId, records: &mut impl Records) {
        let table = table(records.world(), id);
        let row_bytes = (table.row_bytes() / table.len().max(1)).max(1);
        let rows = (self.step_rows * SURVEY_ROWS_FACTOR).min((RECORD_BYTES / row_bytes) as u32 + 1);
        let steps_left = self.slots_to_survey(records.world(), id).div_ceil(rows);
        let cause = Cause::Survey {
            table: id,
            wider: self.plan.in_place[&id].wider.clone(),
            steps_left,
        };
        let (transaction, batch) = records.begin();
        transaction.record(&cause, batch);
        self.surveys.pop_if(|_| steps_left <= 1);
    }

    fn build_index(&mut self, records: &mut impl Records) -> Result<(), String> {
        let Some(&(id, ref index)) = self.indexes.last() else {
            return Ok(());
        };
        self.current = id;
        let slots = slots_to_index(table(records.world(), id), index);
        let cause = Cause::Index {
            table: id,
            index: Box::new(index.clone()),
            steps_left: slots.div_ceil(self.step_rows),
        };
        let (transaction, batch) = records.begin();
        transaction.record(&cause, batch);
        let progress = table(records.world(), id)
            .index_progress(index)
            .expect("it has begun");
        if progress.has_clash {
            return Err(self.clash(id, &index.name));
        }
        self.indexes.pop_if(|_| progress.slots_left == 0);
        Ok(())
    }

    /// Returns how many of the keys it has dealt with.
    fn convert_ahead(
        &mut self,
        table: &Table,
        keys: &[Vec<u8>],
        logic: &mut dyn Logic,
        is_late: &mut dyn FnMut() -> bool,
    ) -> Result<usize, String> {
        let (def, mut done, mut row) = (table.def(), 0, Vec::new());
        for key in until_late(keys, is_late, &mut done) {
            let old_row = table.get(key).expect("it was just found");
            self.plan.rewrites[&def.id].convert(old_row, logic, &mut row)?;
            let needed = (self.plan.converted_ahead.get_mut()).keep(def.id, key, &row);
            (self.plan).check_room(needed, || format!("rewriting `{}`", def.name))?;
        }
        Ok(done)
    }

    /// Returns how many of the keys it has dealt with.
    fn copy_rows(
        &mut self,
        position: usize,
        keys: &[Vec<u8>],
        records: &mut impl Records,
        logic: &mut dyn Logic,
        is_late: &mut dyn FnMut() -> bool,
    ) -> Result<usize, String> {
        let (id, mut done) = (self.drafts[position].0, 0);
        // A row may clash with the stale copy of one that comes later, as when two swap names.
        let clashed = self
            .try_rows(id, until_late(keys, is_late, &mut done), records, logic)
            .and_then(|clashed| self.try_rows(id, clashed.iter().map(|it| &it.0), records, logic));
        match clashed {
            Ok(clashed) => clashed
                .first()
                .map_or(Ok(done), |(_, index)| Err(self.clash(id, index))),
            Err(Halt::KeyChanged) => {
                self.drafts[position].1 = match self.plan.rewrites[&id].runs_code() {
                    true => table(records.world(), id).slot_count(),
                    false => 0,
                };
                self.plan.drafts_given_up.push(id);
                remove_from_draft(id, keys, records);
                Ok(keys.len())
            }
            Err(Halt::Failed(problem)) => Err(problem),
        }
    }

    /// Returns the keys whose rows clashed, each with the index. The draft has no row for those.
    fn try_rows<'k>(
        &self,
        id: TableId,
        keys: impl Iterator<Item = &'k Vec<u8>>,
        records: &mut impl Records,
        logic: &mut dyn Logic,
    ) -> Result<Vec<(Vec<u8>, String)>, Halt> {
        let (mut keys, mut clashed) = (keys.peekable(), Vec::new());
        let (mut row, mut scratch) = (Vec::new(), Vec::new());
        while keys.peek().is_some() {
            let ((mut transaction, batch), mut bytes) = (records.begin(), 0);
            while let Some(key) = keys.next_if(|_| bytes < RECORD_BYTES) {
                let world = transaction.world();
                let old_row = table(world, id).get(key);
                if let Some(old_row) = old_row {
                    (self.plan.rewrites[&id].convert(old_row, logic, &mut row))
                        .map_err(Halt::Failed)?;
                    let draft = world.draft(id).expect("it was begun");
                    if draft.layout().key(&row, &mut scratch) != &key[..] {
                        return Err(Halt::KeyChanged);
                    }
                }
                let new_row = old_row.is_some().then_some(&row[..]);
                bytes += new_row.unwrap_or(key).len();
                if let Err(error) = transaction.write_draft(id, key, new_row) {
                    let TransactionError::NotUnique { index, .. } = error else {
                        return Err(Halt::Failed(error.to_string()));
                    };
                    (transaction.write_draft(id, key, None)).expect("a row can be removed");
                    clashed.push((key.clone(), index));
                }
            }
            transaction.record_drafts(batch);
        }
        Ok(clashed)
    }

    fn name_of(&self, id: TableId) -> &str {
        &self
            .plan
            .schema
            .table(id)
            .expect("a table of the plan")
            .name
    }

    fn clash(&self, id: TableId, index: &str) -> String {
        let table = self.name_of(id);
        format!("rows of `{table}` clash in the unique index `{index}`")
    }
}

/// Gives one key at least, and counts them in `given`.
fn until_late<'k>(
    keys: &'k [Vec<u8>],
    is_late: &mut dyn FnMut() -> bool,
    given: &mut usize,
) -> impl Iterator<Item = &'k Vec<u8>> {
    keys.iter().take_while(move |_| {
        let goes_on = *given == 0 || !is_late();
        *given += usize::from(goes_on);
        goes_on
    })
}

/// A draft that was given up stays until the publish, and must not keep what its table has erased.
fn remove_from_draft(id: TableId, keys: &[Vec<u8>], records: &mut impl Records) {
    let mut keys = keys.iter().peekable();
    while keys.peek().is_some() {
        let ((mut transaction, batch), mut bytes) = (records.begin(), 0);
        while let Some(key) = keys.next_if(|_| bytes < RECORD_BYTES) {
            bytes += key.len();
            (transaction.write_draft(id, key, None)).expect("a row can be removed");
        }
        transaction.record_drafts(batch);
    }
}

fn table(world: &World, id: TableId) -> &Table {
    world.table(id).expect("the plan was made for this world")
}

fn slots_to_index(table: &Table, index: &IndexDef) -> u32 {
    (table.index_progress(index)).map_or(table.slot_count(), |progress| progress.slots_left)
}
