//! Publishing a module.
//!
//! The module is first staged through the log, so that every voter compiles it while calls go on.
//! When the primary's copy is ready, large tables and indexes are prepared, also while calls go on.
//! Then the rest of the migration runs, and the module takes over at one offset.
//! Only then does the request get its outcome; if the primary changes before that, the session
//! sends the request again and it starts over.

mod cancelling;
mod preparing;

use crate::calls::{RequestTicket, check_size, shortened};
use crate::executor::Executor;
use crate::modules::{Compiled, Modules};
use crate::unread_inputs::UnreadInputs;
use preparing::Preparing;
use std::collections::BTreeSet;
use std::time::Duration;
use worldkeep_logic::migration::{self, Plan, Preparation};
use worldkeep_logic::{CompileError, Context, Logic};
use worldkeep_protocol::{Origin, Publish, QueryError, consent};
use worldkeep_query::contain_panic;
use worldkeep_schema::limits::{MODULE_BYTES_MAX, PLAN_BYTES_MAX};
use worldkeep_schema::{Codec, Moment, Outcome, Principal, Refusal, StreamId};
use worldkeep_state::{Cause, MODULE_REST, Module, NodeKind, PIECE_BYTES_MAX, Undo, write_kept};

const PARKED_BYTES_MAX: usize = 2 * MODULE_BYTES_MAX;

/// All calls wait while a dry run converts its samples, which usually takes a millisecond.
const SAMPLING_MAX: Duration = Duration::from_millis(50);

const HELD_WRITER: &str = "The writer was held for ";

/// A publish's outcome is logged before any node has applied the migration, so it can tell only of
/// the writer. This puts in what calls waited in all, on a node that took `applying`.
pub fn with_wait_on_node(report: &str, applying: Duration) -> String {
    let restated = report.strip_prefix(HELD_WRITER).and_then(|rest| {
        let (held, plan) = rest.split_once(" ms.")?;
        let waited = held.parse::<f64>().ok()? + applying.as_secs_f64() * 1e3;
        Some(format!("Calls were held for {waited:.1} ms.{plan}"))
    });
    restated.unwrap_or_else(|| report.to_owned())
}

#[derive(Default)]
pub(crate) struct Publisher {
    pub(crate) publishing: Option<Publishing>,
    pub(crate) migrated: Option<Migrated>,
    /// Set from a publish until the log has caught up. That wait is no sign of load.
    pub(crate) logging_publish: bool,
    /// The requests that waited for a publish which has ended. They are to be read next.
    pub(crate) unparked: Vec<u8>,
    /// When the last two modules were let in, the earlier first. A publish that needs consent is sent twice.
    admitted_at: [Option<Moment>; 2],
}

pub(crate) struct Publishing {
    ticket: RequestTicket,
    publisher: Principal,
    module: Module,
    /// The names of the losses that the publisher has agreed to.
    consent: BTreeSet<String>,
    dry_run: bool,
    /// Whether a failure to compile would date from before this publish.
    is_new: bool,
    /// The stream's later requests, which wait for this one.
    parked: Vec<u8>,
    preparing: Option<Preparing>,
    is_cancelled: bool,
}

/// A migration that has changed the writer's world, and is not in the log. The writer hears
/// nothing while it migrates, so it commits at its next poll, and does nothing else until then.
pub(crate) struct Migrated {
    migration: Vec<u8>,
    plan: String,
    took: Duration,
    pub(crate) undo: Undo,
}

impl Publishing {
    pub(crate) fn module(&self) -> &Module {
        &self.module
    }

    /// Returns the plan in words, if it is to be carried out.
    fn approve(&self, plan: &Plan) -> Result<String, Refusal> {
        if let Some(problem) = plan.likely_shortage.as_ref().filter(|_| self.dry_run) {
            return Err(bad_module(problem.clone()));
        }
        let needed = plan.consent_needed();
        let report = plan.report(PLAN_BYTES_MAX).ok_or_else(|| {
            Refusal::BadModule(format!(
                "its {} losses do not fit in a plan of {PLAN_BYTES_MAX} bytes; \
                 spread them over several publishes",
                needed.len()
            ))
        })?;
        let request = consent::request(&needed);
        let unchecked = (plan.unchecked_memory()).map_or(String::new(), |it| format!("\n{it}"));
        let is_agreed = needed.iter().all(|&name| self.consent.contains(name));
        match (self.dry_run, is_agreed) {
            (false, true) => Ok(report),
            (true, true) => Err(Refusal::DryRun(report + &unchecked)),
            (true, false) => Err(Refusal::DryRun(format!("{report}{unchecked}\n{request}"))),
            (false, false) => Err(Refusal::BadModule(format!(
                "it needs consent to each step that is marked \"!\", by name:\n{report}\n{request}"
            ))),
        }
    }
}

impl Publisher {
    pub(crate) fn begin_publish(
        &mut self,
        executor: &mut Executor,
        ticket: RequestTicket,
        publisher: Principal,
        publish: Publish,
    ) {
        match self.publishing.as_ref().map(|current| current.ticket) {
            Some(current) if (current.request, current.epoch) == (ticket.request, ticket.epoch) => {
                return;
            }
            Some(current) if executor.sender_in_turn(current).is_none() => {
                self.end_publish(executor)
            }
            _ => {}
        }
        if publisher.admin {
            executor.ledger.world.catch_up_indexes();
        }
        if let Err(refusal) = self.admit_publish(executor, publisher, &publish) {
            return executor.refuse(ticket, None, executor.naming_edges(refusal));
        }
        self.admitted_at = [self.admitted_at[1], Some(executor.ledger.now)];
        let Publish {
            module,
            dry_run,
            consent,
            ..
        } = publish;
        if !dry_run {
            executor.record_pieces(&module);
            executor.ledger.record(&Cause::Stage);
        }
        let (module, parked) = (Module::new(module.into()), Vec::new());
        self.publishing = Some(Publishing {
            ticket,
            publisher,
            module,
            consent: BTreeSet::from_iter(consent),
            dry_run,
            is_new: true,
            parked,
            preparing: None,
            is_cancelled: false,
        });
    }

    fn admit_publish(
        &self,
        executor: &Executor,
        publisher: Principal,
        publish: &Publish,
    ) -> Result<(), Refusal> {
        let last = migration::last_publish(executor.world()).unwrap_or(0);
        check_size(publish.module.len(), MODULE_BYTES_MAX)?;
        let have_rested =
            self.admitted_at[0].is_none_or(|it| executor.ledger.now.since(it) >= MODULE_REST);
        match () {
            () if !publisher.admin => Err(Refusal::Forbidden),
            () if executor.disk_full => Err(Refusal::DiskFull),
            () if self.publishing.is_some() => Err(Refusal::PublishUnderWay),
            () if publish.only_after.is_some_and(|number| number != last) => Err(
                Refusal::BadModule("another publish came after the one that it was to undo".into()),
            ),
            // Every voter holds a staged module, so one that cannot fit is not staged.
            () => (executor
                .world()
                .admit_module(publish.module.len(), have_rested))
            .map_err(bad_module),
        }
    }

    /// Keeps a request that is out of turn only because it follows the publish in progress.
    /// Returns whether it belongs there.
    pub(crate) fn park_behind_publish(&mut self, ticket: RequestTicket, encoded: &[u8]) -> bool {
        let Some(publishing) = &mut self.publishing else {
            return false;
        };
        let ahead = publishing.ticket;
        let follows = (ticket.request.stream, ticket.epoch) == (ahead.request.stream, ahead.epoch)
            && ticket.request.sequence > ahead.request.sequence;
        if follows && publishing.parked.len() + encoded.len() <= PARKED_BYTES_MAX {
            publishing.parked.extend_from_slice(encoded);
        }
        follows
    }

    /// Publishing the world's own module is how an operator asks for another try at compiling it.
    /// This runs between slices, since nothing may run while the world's module is pending.
    pub(crate) fn retry_for_publish(&mut self, executor: &mut Executor) {
        if let Some(publishing) = &mut self.publishing
            && std::mem::take(&mut publishing.is_new)
        {
            executor.modules.retry(&publishing.module);
        }
    }

    pub(crate) fn publish_is_due(&mut self, executor: &mut Executor) -> bool {
        let Some(publishing) = &self.publishing else {
            // An earlier primary left this behind.
            return executor.world().has_staged();
        };
        let is_prepared = publishing.preparing.as_ref().is_none_or(Preparing::is_over);
        executor.sender_in_turn(publishing.ticket).is_none()
            || publishing.is_cancelled
            || is_prepared
                && !matches!(
                    executor.modules.get(publishing.module.digest()),
                    Some(Compiled::Pending)
                )
    }

    pub(crate) fn is_publisher(&self, stream: StreamId) -> bool {
        (self.publishing.as_ref()).is_some_and(|it| it.ticket.request.stream == stream)
    }

    /// Returns how long it took.
    pub(crate) fn advance_publish(
        &mut self,
        executor: &mut Executor,
        unread_inputs: &UnreadInputs,
    ) -> Duration {
        if !self.publish_is_due(executor) {
            return Duration::ZERO;
        }
        if let Some(mut publishing) = self.publishing.take() {
            let preparing = publishing.preparing.take();
            if publishing.is_still_wanted(executor, unread_inputs) {
                match self.go_on_publishing(executor, &publishing, preparing) {
                    Ok(preparing) => publishing.preparing = preparing,
                    Err(refusal) => {
                        executor.refuse(publishing.ticket, None, executor.naming_edges(refusal))
                    }
                }
            }
            self.publishing = Some(publishing);
        }
        let is_preparing = (self.publishing.as_ref()).is_some_and(|it| it.preparing.is_some());
        if !is_preparing && self.migrated.is_none() {
            self.end_publish(executor);
        }
        self.track_modules(executor);
        executor.end_turn()
    }

    pub(crate) fn commit_or_undo(
        &mut self,
        executor: &mut Executor,
        unread_inputs: &UnreadInputs,
        mut migrated: Migrated,
    ) {
        executor.stopwatch.restart();
        let mut publishing = self.publishing.take().expect("it has migrated");
        match publishing.is_still_wanted(executor, unread_inputs) {
            true => self.activate(executor, &publishing, migrated),
            false => {
                executor.ledger.world.undo(&mut migrated.undo);
                executor.ledger.has_unrecorded_changes = false;
            }
        }
        self.publishing = Some(publishing);
        self.end_publish(executor);
        executor.end_turn();
    }

    fn end_publish(&mut self, executor: &mut Executor) {
        if executor.world().has_staged() {
            executor.ledger.record(&Cause::Unstage);
        }
        if let Some(Publishing { parked, .. }) = self.publishing.take() {
            self.unparked.extend(parked);
        }
    }

    /// Migrates, unless that must be prepared first.
    fn go_on_publishing(
        &mut self,
        executor: &mut Executor,
        publishing: &Publishing,
        preparing: Option<Preparing>,
    ) -> Result<Option<Preparing>, Refusal> {
        if preparing.is_none() {
            executor
                .memory
                .take_back_freed(&mut executor.ledger, &mut executor.modules);
        }
        let prepared = preparing.map(Preparing::finish).transpose()?;
        let context = executor.context(publishing.publisher);
        let mut plan = executor.plan(publishing, &context)?;
        let logic = ready(&mut executor.modules, publishing)?;
        if publishing.dry_run {
            let stopwatch = &executor.stopwatch;
            let end = stopwatch.in_poll_now() + SAMPLING_MAX;
            let is_late = || stopwatch.in_poll_now() > end;
            let converted = plan.convert_samples(&executor.ledger.world, logic, is_late);
            // Its lines would tell of a migration that did not happen.
            logic.take_log();
            converted.map_err(|problem| refusal_of(logic, problem))?;
        }
        let report = publishing.approve(&plan)?;
        match prepared {
            Some(prepared) => prepared.hand_over(&mut plan).map_err(bad_module)?,
            None => match Preparation::begin(
                plan,
                executor.config.migration_step_rows,
                &mut executor.ledger,
                logic,
            ) {
                Ok(work) => return Ok(Some(Preparing::new(work))),
                Err(small) => plan = *small,
            },
        }
        let mut undo = Undo::default();
        let migrated = plan.apply(&mut executor.ledger.world, &mut undo, logic, &context);
        executor.log.extend(logic.take_log());
        let migration = migrated.map_err(|problem| refusal_of(logic, problem))?;
        executor.ledger.has_unrecorded_changes = true;
        executor.stopwatch.lap();
        self.migrated = Some(Migrated {
            migration,
            plan: report,
            took: executor.stopwatch.elapsed(),
            undo,
        });
        Ok(None)
    }

    fn activate(&mut self, executor: &mut Executor, publishing: &Publishing, migrated: Migrated) {
        executor.record_pieces(&migrated.migration);
        executor.stopwatch.lap();
        let held = (migrated.took + executor.stopwatch.elapsed()).as_secs_f64() * 1e3;
        let report = format!("{HELD_WRITER}{held:.1} ms.\n{}", migrated.plan);
        let offset = executor.world().offset().next();
        let committed = Outcome::Committed {
            offset,
            value: report.to_bytes(),
        };
        let RequestTicket {
            request,
            acknowledged,
            mark,
            ..
        } = publishing.ticket;
        let outcome = &mut Vec::new();
        write_kept(&committed, Origin { call: None, mark }, outcome);
        executor.ledger.commit_apart(
            &Cause::Publish {
                request,
                acknowledged,
                outcome,
            },
            migrated.undo,
        );
        executor.stats.committed += 1;
        self.logging_publish = true;
    }

    pub(crate) fn track_modules(&mut self, executor: &mut Executor) {
        // The world then has the new schema, and the old module.
        if self.migrated.is_some() {
            return;
        }
        let publishing = self.publishing.as_ref().map(Publishing::module);
        executor.modules.track(&executor.ledger.world, publishing);
    }
}

impl Executor {
    /// A publish can run short of memory at any of its steps, and none knows who set its room.
    fn naming_edges(&self, refusal: Refusal) -> Refusal {
        match (refusal, self.world().edges_that_limit_publishes()) {
            (Refusal::BadModule(problem), Some(edges))
                if problem.contains(NodeKind::AN_EDGE) && problem.contains("memory") =>
            {
                bad_module(format!(
                    "{problem}; these edges leave a publish less room than the voters do: {edges}; \
                     give them more memory, or stop them"
                ))
            }
            (refusal, _) => refusal,
        }
    }

    fn plan(&mut self, publishing: &Publishing, context: &Context) -> Result<Plan, Refusal> {
        self.modules.forget_binding();
        let running = (self.modules.logic())
            .map(|logic| migration::describe_running(&mut self.ledger.world, logic, context))
            .unwrap_or_default();
        let logic = ready(&mut self.modules, publishing)?;
        // A failure of an earlier try says nothing of this one.
        logic.take_host_failure();
        let module = migration::describe_new(logic, context);
        if logic.take_host_failure() {
            return Err(Refusal::Overloaded);
        }
        let (module_bytes, reserved) = (publishing.module.bytes().len(), logic.reserved_bytes());
        (self.world().admit_reservation(reserved)).map_err(bad_module)?;
        if reserved > self.world().reservation().wanted {
            // The migration must leave that room too. The next slice counts the instance again.
            let held = self.modules.logic().map_or(0, |it| it.memory_bytes());
            self.ledger.world.set_instance_bytes(held.max(reserved));
        }
        let submission = migration::Submission {
            digest: publishing.module.digest(),
            consent: publishing.consent.clone(),
        };
        // Planning changes nothing, and a publish that ended this primary would be sent to the next.
        let world = &self.ledger.world;
        let plan = contain_panic(|| {
            Ok(migration::plan(
                world,
                &running,
                &module,
                module_bytes,
                &submission,
            ))
        });
        let plan = plan.unwrap_or_else(|bug: QueryError| Err(bug.to_string()));
        let plan = plan.map_err(bad_module)?;
        worldkeep_query::check_rules(&plan.schema).map_err(|error| bad_module(error.0))?;
        Ok(plan)
    }

    fn record_pieces(&mut self, bytes: &[u8]) {
        for piece in bytes.chunks(PIECE_BYTES_MAX) {
            self.ledger.record(&Cause::Piece(piece));
        }
    }
}

fn ready<'a>(
    modules: &'a mut Modules,
    publishing: &Publishing,
) -> Result<&'a mut dyn Logic, Refusal> {
    match modules.get(publishing.module.digest()) {
        Some(Compiled::Ready(logic)) => Ok(&mut **logic),
        Some(Compiled::Failed(CompileError::Module(problem))) => Err(bad_module(problem.clone())),
        Some(Compiled::Failed(CompileError::Host(_))) => Err(Refusal::Overloaded),
        Some(Compiled::Pending) | None => unreachable!("the publish is due"),
    }
}

/// For a migration that has failed.
fn refusal_of(logic: &mut dyn Logic, problem: String) -> Refusal {
    match logic.take_host_failure() {
        true => Refusal::Overloaded,
        false => bad_module(problem),
    }
}

fn bad_module(problem: String) -> Refusal {
    Refusal::BadModule(shortened(problem))
}
