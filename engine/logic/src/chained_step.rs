//! One step of a job in a module that was built for 0.1.0.
//!
//! Such a step scans all its rows first, and then hands them to the job as they were, so it would
//! write over what the job did to a later row. That loop is compiled into the module. But its scan
//! is served here, and gets one row. The module takes a short scan for the end of its pass, so the
//! timer for the next step is set here too.

use crate::bridge::Fault;
use std::time::Duration;
use worldkeep_schema::{Access, CallDef, CallId, Codec, Field, Reader, Timestamp, Type};
use worldkeep_state::{Place, Table, Transaction};

/// What such a module waits after all the rows of a step.
const PAUSE: Duration = Duration::from_millis(1);

/// A call's parameters, without the place if it is such a job.
pub(crate) fn own_parameters(call: &CallDef) -> &[Field] {
    let place = Field::new("job_place", Type::Option(Box::new(Type::Bytes)));
    match call.parameters.split_last() {
        Some((last, own)) if *last == place => own,
        _ => &call.parameters,
    }
}

pub(crate) fn is_chained(call: &CallDef) -> bool {
    call.access == Access::Timer && own_parameters(call).len() < call.parameters.len()
}

/// A step that got one row where it asked for more.
pub(crate) struct ShortenedStep {
    rows_wanted: u32,
    /// The row's values in the job's index.
    place: Vec<u8>,
}

impl ShortenedStep {
    #[cold]
    pub(crate) fn new(rows_wanted: u32, table: &Table, index: usize, row: &[u8]) -> Self {
        let place = Place::values_of(table, index, row);
        ShortenedStep { rows_wanted, place }
    }

    pub(crate) fn schedule_next(
        self,
        (call, arguments): (CallId, &[u8]),
        now: Timestamp,
        transaction: &mut Transaction<'_>,
    ) -> Result<(), Fault> {
        let definition = transaction.world().call(call).expect("the call has run");
        let mut reader = Reader::new(arguments);
        (own_parameters(definition).iter()).try_for_each(|own| own.ty.skip(&mut reader))?;
        let mut next = reader.read_since(arguments).to_vec();
        Some(self.place).encode(&mut next);
        transaction.schedule(call, &next, now + PAUSE / self.rows_wanted, None)?;
        Ok(())
    }
}
