//! Logs and counts the errors that no caller hears of: those of timers, of jobs' steps and of the
//! disconnect hook.

use crate::executor::Executor;
use std::collections::BTreeMap;
use std::time::Duration;
use worldkeep_logic::limits::LOG_LINE_BYTES_MAX;
use worldkeep_logic::{Failure, Level, LogLine};
use worldkeep_schema::{Allowance, CallId, Reader, Type, Value};

/// A tick may be rejected 100,000 times a second. Each name gets 100 lines at once, then 10 a second.
const LINES: Allowance = Allowance::new(Duration::from_secs(10), 1);
const LINE_COST: Duration = Duration::from_millis(100);

/// How often one call or hook has gone wrong on this writer with no caller to tell.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct TimerErrors {
    pub name: String,
    pub rejected: u64,
    pub failed: u64,
}

#[derive(Default)]
pub(crate) struct Tallies(BTreeMap<String, Tally>);

struct Tally {
    errors: TimerErrors,
    lines: Allowance,
    lines_dropped: u64,
}

impl Tallies {
    fn of(&mut self, name: &str) -> &mut Tally {
        self.0.entry(name.into()).or_insert_with(|| Tally {
            errors: TimerErrors {
                name: name.into(),
                ..TimerErrors::default()
            },
            lines: LINES,
            lines_dropped: 0,
        })
    }
}

impl Executor {
    pub(crate) fn timer_errors(&self) -> Vec<TimerErrors> {
        let tallies = self.tallies.0.values();
        tallies.map(|tally| tally.errors.clone()).collect()
    }

    /// Comes straight after the call, whose reply it reads. Returns the error in words.
    pub(crate) fn report_timer_error(&mut self, call: CallId, failure: &Failure) -> String {
        let ty = self
            .world()
            .call(call)
            .map_or(&Type::String, |it| &it.error);
        let error = self.error_in_words(failure, ty);
        self.report_error(&self.call_name(call), failure, &error);
        error
    }

    /// Comes straight after the hook, whose reply it reads.
    pub(crate) fn report_disconnect_error(&mut self, failure: &Failure) {
        let error = self.error_in_words(failure, &Type::String);
        self.report_error("disconnect", failure, &error);
    }

    fn error_in_words(&self, failure: &Failure, ty: &Type) -> String {
        let mut error = match failure {
            Failure::Failed(problem) | Failure::Host(problem) => problem.clone(),
            Failure::Restart => unreachable!("the call has run again"),
            Failure::Rejected => rejection_in_words(ty, &self.reply),
        };
        error.truncate(error.floor_char_boundary(LOG_LINE_BYTES_MAX));
        error
    }

    fn report_error(&mut self, name: &str, failure: &Failure, error: &str) {
        let errors = &mut self.tallies.of(name).errors;
        match failure {
            // The host has logged it.
            Failure::Failed(_) | Failure::Host(_) | Failure::Restart => {
                errors.failed += 1;
                self.stats.failed += 1;
            }
            Failure::Rejected => {
                errors.rejected += 1;
                self.stats.rejected += 1;
                self.log_for(name, format!("rejected: {error}"));
            }
        }
    }

    pub(crate) fn log_for_call(&mut self, call: CallId, text: String) {
        self.log_for(&self.call_name(call), text);
    }

    fn log_for(&mut self, name: &str, mut text: String) {
        let tally = self.tallies.of(name);
        if !tally.lines.try_spend(self.ledger.now, LINE_COST) {
            tally.lines_dropped += 1;
            return;
        }
        if let dropped @ 1.. = std::mem::take(&mut tally.lines_dropped) {
            text += &format!(" ({dropped} earlier lines were dropped)");
        }
        // What the call logged by itself comes first.
        self.collect_log();
        self.log.push_back(LogLine {
            level: Level::Error,
            source: name.into(),
            text,
            backtrace: String::new(),
            failed_at: None,
        });
    }

    fn call_name(&self, call: CallId) -> String {
        (self.world().call(call)).map_or_else(|| format!("call {call}"), |call| call.name.clone())
    }
}

pub(crate) fn rejection_in_words(ty: &Type, error: &[u8]) -> String {
    match Value::read(ty, &mut Reader::new(error)) {
        Ok(Value::String(text)) => text,
        Ok(value) => value.to_json(ty).to_string(),
        Err(_) => "an error of an earlier module".to_owned(),
    }
}
