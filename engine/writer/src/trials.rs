//! Keeps refusals for memory from costing everybody a new instance of the module.
//!
//! An entry that ran and was refused must leave nothing in the module's statics, so its instance is
//! retired, and the next entry may have large statics to build again. Such refusals come in
//! thousands. So for a while an entry that was refused is tried on the retired instance first, and
//! reaches the one in use only if that trial finds room. Nothing that a trial does is committed.

use crate::Writer;
use crate::calls::Sender;
use std::time::Duration;
use worldkeep_logic::{Context, Entry, Logic};
use worldkeep_schema::{Moment, Refusal};
use worldkeep_state::Transaction;

/// Then the retired instance goes, so that what its statics hold cannot get an entry refused for long.
const TRIALS_TIME_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Trials {
    refused: Vec<Entry>,
    since: Moment,
}

impl Trials {
    /// Undoes an entry that ran and was refused, with whatever it left in the module's statics.
    pub(crate) fn take_back(
        &mut self,
        entry: Entry,
        transaction: Transaction<'_>,
        logic: &mut dyn Logic,
        now: Moment,
    ) {
        drop(transaction);
        logic.retire();
        if self.refused.is_empty() {
            self.since = now;
        }
        if !self.refused.contains(&entry) {
            self.refused.push(entry);
        }
    }
}

impl Writer {
    /// `begin` does what comes before the entry in its real transaction, watching growth included.
    #[inline]
    pub(crate) fn try_on_retired(
        &mut self,
        entry: (Entry, &Context, &[u8]),
        sender: Option<Sender>,
        begin: impl FnOnce(&mut Transaction<'_>),
    ) -> Result<(), Refusal> {
        match self.memory.trials.refused.is_empty() {
            true => Ok(()),
            false => self.run_trial(entry, sender, begin),
        }
    }

    #[cold]
    fn run_trial(
        &mut self,
        (entry, context, arguments): (Entry, &Context, &[u8]),
        sender: Option<Sender>,
        begin: impl FnOnce(&mut Transaction<'_>),
    ) -> Result<(), Refusal> {
        self.collect_log();
        let Some(logic) = self.modules.logic() else {
            return Ok(());
        };
        let trials = &mut self.memory.trials;
        if self.ledger.now.since(trials.since) >= TRIALS_TIME_MAX {
            trials.refused.clear();
            if logic.use_retired(true) {
                logic.reset();
                logic.use_retired(false);
            }
        }
        if !trials.refused.contains(&entry) || !self.memory.is_short() || !logic.use_retired(true) {
            return Ok(());
        }
        let (mut transaction, _) = self.ledger.begin();
        begin(&mut transaction);
        let ran = logic.invoke(entry, context, arguments, &mut transaction, &mut self.reply);
        logic.use_retired(false);
        (self.memory).admit_run(&transaction, &ran, &self.reply, sender)?;
        // The real run will log them.
        logic.take_log();
        Ok(())
    }
}
