//! A job's steps. The host keeps each pass's place, and decides when its next step runs.

use crate::abi::{Op, StepEnd, Subject};
use crate::declare::decode;
use crate::{Context, Index, Ordered, Table, Unique};
use worldkeep_schema::Codec;

impl Context<'_> {
    /// Visits up to `rows` rows past the place of the pass that this call runs for. Returns whether
    /// that pass has now reached the end of its table.
    #[doc(hidden)]
    pub fn job_step<T: Table, V: Codec, Columns, E>(
        &self,
        index: impl Fn() -> Index<T, V, Ordered<Columns>, Unique>,
        rows: u32,
        mut visit: impl FnMut(T) -> Result<(), E>,
    ) -> Result<bool, E> {
        let pass = self.timer().expect("a job is run by a timer").id;
        let write = |out: &mut Vec<u8>| pass.encode(out);
        let mut place: Option<Vec<u8>> =
            self.request(Op::StartStep, Subject::default(), write, |_, it| decode(it));
        let mut visited = 0;
        while visited < rows && !self.has_cancelled_itself.get() {
            // One row at a time, since each visit may change or delete the rows that follow.
            let from = place.take();
            let write = |out: &mut Vec<u8>| from.encode(out);
            let read = |count, next: &[u8]| (count > 0).then(|| decode::<(Vec<u8>, T)>(next));
            let next = self.request(Op::NextRow, index().subject(), write, read);
            let Some((its_place, row)) = next else { break };
            place = Some(its_place);
            visited += 1;
            visit(row)?;
        }
        let is_last = place.is_none();
        let end = StepEnd {
            pass,
            rows: visited,
            place,
        };
        Ok(self.ask(Op::EndStep, index().subject(), &end) && is_last)
    }
}
