//! Runs a request that was made for an earlier signature of its call, as when it was on its way or
//! in a client's save at a publish. Its outcome is in the types that it was made with.

use crate::{Context, Entry, Failure, Logic};
use std::collections::BTreeMap;
use std::sync::Arc;
use worldkeep_schema::limits::RESULT_BYTES_MAX;
use worldkeep_schema::{CallId, Recode, Schema};
use worldkeep_state::Transaction;

pub(crate) struct FormerCall {
    current: CallId,
    /// For the arguments, the value and the error.
    recodes: [Recode; 3],
}

impl FormerCall {
    pub fn all_in(schema: &Schema) -> BTreeMap<CallId, Arc<FormerCall>> {
        let all = schema.calls.iter().flat_map(|call| {
            call.former.iter().filter_map(|former| {
                let (current, recodes) = (call.id, call.recodes_for(&former.signature()).ok()?);
                Some((former.id, Arc::new(FormerCall { current, recodes })))
            })
        });
        all.collect()
    }

    /// As [`Logic::invoke`].
    #[cold]
    pub fn invoke(
        &self,
        logic: &mut dyn Logic,
        context: &Context,
        arguments: &[u8],
        transaction: &mut Transaction<'_>,
        reply: &mut Vec<u8>,
    ) -> Result<(), Failure> {
        let failed = |problem: String| {
            Failure::Failed(format!("a publish changed the call meanwhile: {problem}"))
        };
        let [takes, value, error] = &self.recodes;
        let arguments = takes.convert(arguments).map_err(|it| failed(it.into()))?;
        let entry = Entry::Call(self.current);
        let ran = logic.invoke(entry, context, &arguments, transaction, reply);
        let recode = match ran {
            Ok(()) => value,
            Err(Failure::Rejected) => error,
            Err(_) => return ran,
        };
        let converted = recode.convert(reply).map_err(String::from);
        let checked = converted.and_then(|result| match result.len() <= RESULT_BYTES_MAX {
            true => Ok(result),
            false => Err("its result is too large in the caller's types".into()),
        });
        *reply = checked.inspect_err(|_| logic.take_back()).map_err(failed)?;
        ran
    }
}
