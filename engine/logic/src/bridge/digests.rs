//! Serves [`Op::Digest`], by which derived data learns whether a read still has its answer.

use super::Bridge;
use crate::fault::Fault;
use worldkeep_module::abi::{Op, Subject};
use worldkeep_schema::{Codec, Reader};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Work is counted in bytes. These are what a request and a row cost besides theirs.
const READ_WORK: usize = 256;
const ROW_WORK: usize = 100;

impl Bridge<'_, '_> {
    #[cold]
    pub(super) fn digest(
        &mut self,
        subject: Subject,
        input: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<u32, Fault> {
        use Op::{Count, CountRange, Filter, Find, Get, Rank, ScanFrom, Within};
        let mut input = Reader::new(input);
        let op = Op::from_code(u32::decode(&mut input)?);
        let Some(op @ (Get | Count | Filter | Find | ScanFrom | CountRange | Rank | Within)) = op
        else {
            return Err(Fault::Other("only a read has a digest".into()));
        };
        let had_own_find = std::mem::replace(&mut self.has_own_find, true);
        let served = self.serve(op, subject, input.rest(), output);
        self.has_own_find = had_own_find;
        // A read that has grown past a call's limit may still be within a build's.
        let digest = served.ok().map(|count| {
            let work = READ_WORK + ROW_WORK * count as usize + output.len();
            (xxh3_64_with_seed(output, count.into()), work as u64)
        });
        output.clear();
        digest.inspect(|it| it.encode(output));
        Ok(digest.is_some().into())
    }
}
