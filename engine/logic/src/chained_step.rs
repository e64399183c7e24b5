//! One step of a job in a module that was built for 0.1.0.
//!
//! Such a step scans all its rows first, and then hands them to the job as they were, so it would
//! write over what the job did to a later row. That loop is compiled into the module. But its scan
//! is served here, and gets one row. The module takes a short scan for the end of its pass, so the
//! timer for the next step is set here too.

use crate::fault::Fault;
use crate::job_walk::JobWalk;
use std::time::Duration;
use worldkeep_schema::{Access, CallDef, CallId, Codec, Field, Reader, Timestamp, Type};
use worldkeep_state::{JobCursor, Table, Transaction, World};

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

/// A job's own arguments, and its place.
fn split_arguments<'a>(call: &CallDef, arguments: &'a [u8]) -> Result<(&'a [u8], &'a [u8]), Fault> {
    let mut reader = Reader::new(arguments);
    (own_parameters(call).iter()).try_for_each(|own| own.ty.skip(&mut reader))?;
    Ok((reader.read_since(arguments), reader.rest()))
}

/// A job whose steps have one row sets the next timer itself. If these are that timer's arguments,
/// this returns them with the [whole place](JobWalk::whole_place).
pub(crate) fn with_whole_place(
    world: &World,
    call: CallId,
    arguments: &[u8],
    walk: &JobWalk,
) -> Option<Vec<u8>> {
    if *walk == JobWalk::Idle {
        return None;
    }
    let (own, place) =
        split_arguments(world.call(call).filter(|it| is_chained(it))?, arguments).ok()?;
    let place = walk.whole_place(&Option::<Vec<u8>>::from_bytes(place).ok()??)?;
    Some([own, &Some(place).to_bytes()].concat())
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
        let place = JobCursor::values_of(table, index, row);
        ShortenedStep { rows_wanted, place }
    }

    pub(crate) fn schedule_next(
        self,
        (call, arguments): (CallId, &[u8]),
        now: Timestamp,
        transaction: &mut Transaction<'_>,
    ) -> Result<(), Fault> {
        let definition = transaction.world().call(call).expect("the call has run");
        let mut next = split_arguments(definition, arguments)?.0.to_vec();
        Some(self.place).encode(&mut next);
        transaction.schedule(call, &next, now + PAUSE / self.rows_wanted, None)?;
        Ok(())
    }
}
