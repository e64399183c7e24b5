//! All of [`Logic`] that the two hosts share: ids, limits, the log and the checking of replies.

use crate::bridge::{Binding, Bridge};
use crate::chained_step::is_chained;
use crate::derivations::{Derivations, DerivedCost, Wanted};
use crate::fault::Fault;
use crate::job_walk::Doubts;
use crate::limits::{self, Limits, ModuleLimits};
use crate::module_log::ModuleLog;
use crate::{CompileError, Context, Description, Entry, Failure, Hook, LogLine, Logic};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use worldkeep_module::abi::{self, REPLY_ERROR, REPLY_OK, REPLY_TAGGED, Subject};
use worldkeep_schema::limits::RESULT_BYTES_MAX;
use worldkeep_schema::short::append;
use worldkeep_schema::{CallId, Codec, Schema, Type};
use worldkeep_state::Transaction;

/// Runs a module's code.
pub(crate) trait Runtime: Send + 'static {
    const CAPS_MEMORY: bool = false;

    /// Returns the module's reply, unchecked. A fault undoes as [`Runtime::undo`] does.
    fn enter(&mut self, input: &[u8], bridge: &mut Bridge<'_, '_>) -> Result<&[u8], Fault>;

    /// As [`Logic::reset`].
    fn reset(&mut self);

    /// Makes final what entries have written to statics so far.
    fn keep(&mut self);

    /// Undoes what has not been made final.
    fn undo(&mut self);

    /// As [`Logic::memory_bytes`].
    fn memory_bytes(&self) -> usize {
        0
    }

    /// Gives up a large instance if undone entries took most of it. Returns whether it did.
    fn give_back_undone(&mut self) -> bool {
        false
    }

    /// The same if calls have freed most of what they took.
    fn give_back_freed(&mut self) -> bool {
        false
    }
}

pub(crate) struct Hosted<R> {
    runtime: R,
    description: Description,
    binding: Binding,
    chained_jobs: Vec<CallId>,
    first_scan: Option<Subject>,
    host_has_failed: bool,
    limits: ModuleLimits,
    migration_limits: Limits,
    last_deadline: Duration,
    is_apart: bool,
    derivations: Derivations,
    /// By position. They are only for operators, so reading the clock for them changes no outcome.
    derived_costs: BTreeMap<u32, DerivedCost>,
    has_derived_data: bool,
    /// Whether the last entry is to run again.
    starts_again: bool,
    /// Whether the call under way has had a new instance for want of memory.
    has_started_anew: bool,
    /// Kept while a call starts again.
    doubts: Option<Box<Doubts>>,
    log: ModuleLog,
    input: Vec<u8>,
}

pub(crate) fn load<R: Runtime>(mut runtime: R) -> Result<Box<dyn Logic>, CompileError> {
    let (binding, mut log) = (Binding::default(), ModuleLog::default());
    let mut derivations = Derivations::default();
    let mut bridge = Bridge::new(
        None,
        &binding,
        &mut log,
        &mut derivations,
        &limits::DESCRIPTION,
    );
    let reply = runtime.enter(&abi::Entry::Describe.to_bytes(), &mut bridge);
    let description = reply
        .map_err(|fault| match fault {
            Fault::Host(_) => CompileError::Host(fault.to_string()),
            _ => CompileError::Module(fault.to_string()),
        })
        .and_then(|reply| read_description(reply).map_err(CompileError::Module));
    runtime.reset();
    let description = description?;
    Ok(Box::new(Hosted {
        limits: ModuleLimits::of(&description).map_err(CompileError::Module)?,
        last_deadline: limits::CALL.time,
        description,
        has_derived_data: R::CAPS_MEMORY && has_derived_data(&mut runtime)?,
        starts_again: false,
        has_started_anew: false,
        runtime,
        binding,
        chained_jobs: Vec::new(),
        first_scan: None,
        host_has_failed: false,
        migration_limits: limits::MIGRATION,
        is_apart: false,
        derivations,
        derived_costs: BTreeMap::new(),
        doubts: None,
        log,
        input: Vec::new(),
    }))
}

/// No description says so, but a module that is told to build its first kind either asks to, or panics.
fn has_derived_data(runtime: &mut impl Runtime) -> Result<bool, CompileError> {
    let (binding, mut log, mut derivations) = Default::default();
    let limits = &limits::DESCRIPTION;
    let mut bridge = Bridge::new(None, &binding, &mut log, &mut derivations, limits);
    let ended = runtime.enter(&abi::Entry::Derive(0).to_bytes(), &mut bridge);
    if let Err(fault @ Fault::Host(_)) = ended {
        return Err(CompileError::Host(fault.to_string()));
    }
    runtime.reset();
    Ok(bridge.has_asked_to_build)
}

fn read_description(reply: &[u8]) -> Result<Description, String> {
    let description = Description::from_bytes(reply.get(1..).unwrap_or_default())
        .map_err(|error| format!("the module's description of itself is malformed: {error}"))?;
    // Decoding passes over attributes that it does not know, and one might be a safeguard.
    if description.to_bytes() != reply[1..] {
        return Err("the module was built with a newer Worldkeep; upgrade the nodes first".into());
    }
    description.schema.validate().map_err(|error| error.0)?;
    Ok(description)
}

impl<R: Runtime> Hosted<R> {
    #[cold]
    fn derive(&mut self, kind: &Wanted, transaction: &mut Transaction<'_>) -> Result<(), Fault> {
        self.derivations.begin_build(kind);
        let mut bridge = Bridge::new(
            Some(transaction),
            &self.binding,
            &mut self.log,
            &mut self.derivations,
            &self.limits.deriving,
        );
        (bridge.has_own_find, bridge.is_build) = (true, true);
        let input = [&abi::Entry::Derive(kind.position).to_bytes()[..], &kind.key].concat();
        let began = Instant::now();
        let built = self.runtime.enter(&input, &mut bridge).map(drop);
        self.runtime.keep();
        let cost = self.derived_costs.entry(kind.position).or_default();
        cost.name.clone_from(&kind.name);
        (cost.builds, cost.time) = (cost.builds + 1, cost.time + began.elapsed());
        // What the old data has left free may be in pieces that are too small for the new.
        let lacked_memory = matches!(&built, Err(Fault::Other(it))
            if it == limits::NO_ROOM || it.starts_with(limits::PAST_MEMORY));
        if lacked_memory && self.derivations.start_anew() {
            self.log.forget_entry();
            self.runtime.reset();
            transaction.forget_module();
            return self.derive(kind, transaction);
        }
        // The call that needs the data fails in the same words, but in another place.
        if let Err(fault) = &built
            && !self.log.backtrace.is_empty()
        {
            (self.log).write_failure(fault.to_string(), transaction.world().time());
        }
        self.log.end_entry(|| &kind.name);
        self.derivations.end_build(kind, built, transaction)
    }

    /// For an entry that lacked memory. Returns whether it is to run again in a new instance, where
    /// it does not pay for what earlier calls have freed, or for a copy of that as it reuses it.
    #[cold]
    fn start_anew(&mut self, transaction: &mut Transaction<'_>) -> bool {
        if self.runtime.give_back_undone() {
            self.derivations.forget_instance();
            return false;
        }
        if self.has_started_anew || !self.runtime.give_back_freed() {
            return false;
        }
        self.has_started_anew = true;
        self.derivations.forget_instance();
        self.log.forget_entry();
        transaction.forget_module();
        true
    }

    #[cold]
    fn failure(
        &mut self,
        fault: Fault,
        (context, offset): (&Context, worldkeep_schema::Offset),
        publishes: bool,
    ) -> Failure {
        if let Fault::Restart = fault {
            self.log.forget_entry();
            return Failure::Restart;
        }
        self.log.write_failure(fault.to_string(), context.now);
        self.log.failed_at = Some((context.caller, offset));
        if let Fault::Host(_) = fault {
            self.host_has_failed = true;
            return Failure::Host(fault.to_string());
        }
        // Only administrators can read why a timer failed.
        let text = fault.told_to(context.admin || context.timer.is_some());
        Failure::Failed(text + if publishes { &self.log.backtrace } else { "" })
    }

    #[inline]
    fn begin_call(&mut self) {
        self.runtime.keep();
        self.derivations.begin_call();
    }

    /// Entries that run apart are one try together. If each forgot what the other had shown, they would start again for ever.
    #[inline]
    fn end_try(&mut self) {
        if !self.starts_again {
            (self.has_started_anew, self.doubts) = (false, None);
        }
    }
}

impl<R: Runtime> Logic for Hosted<R> {
    fn description(&self) -> &Description {
        &self.description
    }

    fn bind(&mut self, schema: &Schema) {
        self.binding = Binding::new(&self.description.schema, schema);
        let jobs = (self.description.call_hints()).filter(|hints| hints.job.is_some());
        let calls = jobs.filter_map(|hints| schema.call_named(&hints.call));
        self.binding.jobs = calls.map(|call| call.id).collect();
        self.binding.jobs.sort_unstable();
        let chained = schema.calls.iter().filter(|call| is_chained(call));
        self.chained_jobs = chained.map(|call| call.id).collect();
    }

    fn is_job(&self, call: CallId) -> bool {
        self.binding.is_job(call)
    }

    fn first_scan(&self) -> Option<Subject> {
        self.first_scan
    }

    fn limit_migrations(&mut self, limits: Limits) {
        self.migration_limits = limits;
    }

    fn reset(&mut self) {
        self.runtime.reset();
        self.derivations = Derivations::default();
    }

    fn time_allowed(&self) -> Duration {
        self.last_deadline + self.derivations.wait_allowed(self.limits.deriving.time)
    }

    fn derived_costs(&self) -> Vec<DerivedCost> {
        self.derived_costs.values().cloned().collect()
    }

    fn memory_bytes(&self) -> usize {
        self.runtime.memory_bytes()
    }

    fn give_back_memory(&mut self) -> bool {
        let is_given_up = self.runtime.give_back_undone() || self.runtime.give_back_freed();
        if is_given_up {
            self.derivations.forget_instance();
        }
        is_given_up
    }

    fn reserved_bytes(&self) -> usize {
        usize::from(self.has_derived_data) * self.limits.deriving.memory_bytes
    }

    fn take_back(&mut self) {
        self.runtime.undo();
    }

    fn invoke(
        &mut self,
        entry: Entry,
        context: &Context,
        arguments: &[u8],
        transaction: &mut Transaction<'_>,
        reply: &mut Vec<u8>,
    ) -> Result<(), Failure> {
        let chained_job = match entry {
            Entry::Call(id) if self.chained_jobs.contains(&id) => Some(id),
            _ => None,
        };
        let entry = match entry {
            Entry::Hook(hook) => abi::Entry::Hook(hook),
            Entry::Call(id) => match self.binding.call_position(id) {
                Some(position) => abi::Entry::Call(position),
                None if let Some(former) = self.binding.former_calls.get(&id).cloned() => {
                    return former.invoke(self, context, arguments, transaction, reply);
                }
                None => return Err(Failure::Failed(format!("the module has no call {id}"))),
            },
        };
        self.input.clear();
        let seed = self.doubts.as_ref().and_then(|it| it.seed);
        let seed = seed.unwrap_or(context.seed);
        entry.write_input(&Context { seed, ..*context }, arguments, &mut self.input);
        reply.clear();

        if !self.is_apart {
            self.begin_call();
        }
        let derived = match self.derivations.wanted.take() {
            Some(kind) => self.derive(&kind, transaction),
            None => Ok(()),
        };
        let publishes = matches!(entry, abi::Entry::Hook(Hook::Init | Hook::Migrate));
        self.derivations.builds_freely = publishes;
        let limits = match entry {
            abi::Entry::Call(position) => {
                let (limits, writes) = &self.limits.calls[position as usize];
                writes.inspect(|&bytes| transaction.allow_bytes(bytes));
                limits
            }
            _ if publishes => &self.migration_limits,
            _ => &self.limits.hooks,
        };
        self.last_deadline = limits.time;
        let mut bridge = Bridge::new(
            Some(transaction),
            &self.binding,
            &mut self.log,
            &mut self.derivations,
            limits,
        );
        bridge.is_hook = matches!(entry, abi::Entry::Hook(_));
        bridge.is_chained_step = chained_job.is_some();
        if let Some(doubts) = self.doubts.take() {
            bridge.scans.get_or_insert_default().doubts = *doubts;
        }
        bridge.log.backtrace.clear();
        let mut answer = match derived {
            Ok(()) => self.runtime.enter(&self.input, &mut bridge),
            Err(fault) => Err(fault),
        };
        self.first_scan = bridge.first_scan;
        let mut shortened_step = None;
        if let Some(scans) = bridge.scans {
            std::hint::cold_path();
            let mut doubts = scans.doubts;
            answer = (doubts.end_try(context.seed, self.derivations.wanted.is_some())).and(answer);
            if doubts.seed.is_some() {
                self.doubts = Some(Box::new(doubts));
            }
            shortened_step = scans.shortened_step;
        }
        let mut accepted =
            answer.and_then(|answer| accept(&self.description, entry, answer, transaction, reply));
        if let (Some(job), Some(step), Ok(Ok(()))) = (chained_job, shortened_step, &accepted) {
            accepted = (step.schedule_next((job, arguments), context.now, transaction)).map(Ok);
        }
        let mut result = accepted.unwrap_or_else(|fault| {
            Err(self.failure(fault, (context, transaction.world().offset()), publishes))
        });
        if result.is_err() {
            self.runtime.undo();
            if transaction.has_lacked_memory() && self.start_anew(transaction) {
                result = Err(Failure::Restart);
            }
        }
        self.starts_again = matches!(result, Err(Failure::Restart));
        if !self.is_apart {
            self.end_try();
        }
        self.log.end_entry(|| name_of(&self.description, entry));
        result
    }

    fn convert(&mut self, conversion: u32, row: &[u8], out: &mut Vec<u8>) -> Result<(), String> {
        let entry = abi::Entry::Convert(conversion);
        self.input.clear();
        entry.encode(&mut self.input);
        self.input.extend_from_slice(row);
        self.runtime.keep();
        let mut bridge = Bridge::new(
            None,
            &self.binding,
            &mut self.log,
            &mut self.derivations,
            &self.migration_limits,
        );
        let answer = self.runtime.enter(&self.input, &mut bridge);
        if let Err(fault @ Fault::Host(_)) = &answer {
            self.host_has_failed = true;
            self.log
                .write_failure(fault.to_string(), Default::default());
        }
        self.log.end_entry(|| name_of(&self.description, entry));
        let answer = answer.map_err(|fault| format!("{fault}{}", self.log.backtrace))?;
        out.extend_from_slice(answer.get(1..).unwrap_or_default());
        Ok(())
    }

    fn take_host_failure(&mut self) -> bool {
        std::mem::take(&mut self.host_has_failed)
    }

    fn set_apart(&mut self, apart: bool) {
        self.is_apart = apart;
        match apart {
            true => self.begin_call(),
            false => {
                self.runtime.undo();
                self.end_try();
            }
        }
    }

    fn take_log(&mut self) -> Vec<LogLine> {
        std::mem::take(&mut self.log.lines)
    }
}

fn name_of(description: &Description, entry: abi::Entry) -> &str {
    match entry {
        abi::Entry::Call(position) => &description.schema.calls[position as usize].name,
        abi::Entry::Convert(position) => &description.conversions[position as usize].function,
        abi::Entry::Hook(Hook::Init) => "init",
        abi::Entry::Hook(Hook::Migrate) => "migrate",
        abi::Entry::Hook(Hook::Connect) => "connect",
        abi::Entry::Hook(Hook::Disconnect) => "disconnect",
        abi::Entry::Hook(Hook::StartSession) => "start_session",
        abi::Entry::Describe => "describe",
        abi::Entry::Derive(_) => "derive",
    }
}

/// Checks an answer against the declared types, since clients will decode it, and copies it.
#[inline(always)]
fn accept(
    description: &Description,
    entry: abi::Entry,
    answer: &[u8],
    transaction: &mut Transaction<'_>,
    reply: &mut Vec<u8>,
) -> Result<Result<(), Failure>, Fault> {
    let call = match entry {
        abi::Entry::Call(position) => Some(&description.schema.calls[position as usize]),
        _ => None,
    };
    let malformed = || Fault::Other("the module's reply is malformed".into());
    let (bytes, result) = match answer {
        [REPLY_OK, value @ ..] => (value, Ok(())),
        [REPLY_TAGGED, rest @ .., tag_length] => {
            let value_length = rest.len().checked_sub(usize::from(*tag_length));
            let (value, tag) = rest.split_at(value_length.ok_or_else(malformed)?);
            transaction.set_tag(tag)?;
            (value, Ok(()))
        }
        [REPLY_ERROR, error @ ..] => (error, Err(Failure::Rejected)),
        _ => return Err(malformed()),
    };
    let ty = match (call, &result) {
        (Some(call), Ok(())) => &call.value,
        (Some(call), Err(_)) => &call.error,
        (None, Ok(())) if bytes.is_empty() => return Ok(result),
        (None, Ok(())) => return Err(malformed()),
        (None, Err(_)) => &Type::String,
    };
    if bytes.len() > RESULT_BYTES_MAX {
        return Err(Fault::Other(format!(
            "the result has {} bytes, over the limit of {RESULT_BYTES_MAX}",
            bytes.len()
        )));
    }
    if !(bytes.is_empty() && matches!(ty, Type::Struct(it) if it.fields.is_empty())) {
        ty.check(bytes)
            .map_err(|error| Fault::Other(format!("the result is not a {ty}: {error}")))?;
        append(reply, bytes);
    }
    Ok(result)
}
