//! Publishing a module.
//!
//! The module is first staged through the log, so that every voter compiles it while calls go on.
//! When the primary's copy is ready, the migration runs and the module takes over at one offset.
//! Only then does the request get its outcome; if the primary changes before that, the session
//! sends the request again and it starts over.

use crate::Writer;
use crate::calls::{Ticket, check_size, shortened};
use crate::intake::Waiting;
use crate::modules::Compiled;
use std::collections::BTreeSet;
use std::time::Duration;
use worldkeep_logic::migration::{self, Plan};
use worldkeep_protocol::{Origin, Publish, consent};
use worldkeep_schema::limits::{MODULE_BYTES_MAX, PLAN_BYTES_MAX};
use worldkeep_schema::{Codec, Outcome, Principal, Refusal};
use worldkeep_state::{Cause, Module, PIECE_BYTES_MAX, Undo, write_kept};

const PARKED_BYTES_MAX: usize = 2 * MODULE_BYTES_MAX;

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

pub(crate) struct Publishing {
    ticket: Ticket,
    publisher: Principal,
    module: Module,
    /// The names of the losses that the publisher has agreed to.
    consent: BTreeSet<String>,
    dry_run: bool,
    /// Whether a failure to compile would date from before this publish.
    is_new: bool,
    /// The stream's later requests, which wait for this one.
    parked: Vec<u8>,
}

impl Publishing {
    pub(crate) fn module(&self) -> &Module {
        &self.module
    }

    /// Returns the plan in words, if it is to be carried out.
    fn approve(&self, plan: &Plan) -> Result<String, Refusal> {
        let needed = plan.consent_needed();
        let report = plan.report(PLAN_BYTES_MAX).ok_or_else(|| {
            Refusal::BadModule(format!(
                "its {} losses do not fit in a plan of {PLAN_BYTES_MAX} bytes; \
                 spread them over several publishes",
                needed.len()
            ))
        })?;
        let request = consent::request(&needed);
        let is_agreed = needed.iter().all(|&name| self.consent.contains(name));
        match (self.dry_run, is_agreed) {
            (false, true) => Ok(report),
            (true, true) => Err(Refusal::DryRun(report)),
            (true, false) => Err(Refusal::DryRun(format!("{report}\n{request}"))),
            (false, false) => Err(Refusal::BadModule(format!(
                "it needs consent to each step that is marked \"!\", by name:\n{report}\n{request}"
            ))),
        }
    }
}

impl Writer {
    pub(crate) fn begin_publish(
        &mut self,
        ticket: Ticket,
        publisher: Principal,
        publish: Publish,
        consent: Vec<String>,
    ) {
        match self.lead.publishing.as_ref().map(|current| current.ticket) {
            Some(current) if (current.request, current.epoch) == (ticket.request, ticket.epoch) => {
                return;
            }
            Some(current) if self.sender_in_turn(current).is_none() => self.end_publish(),
            _ => {}
        }
        if let Err(refusal) = self.admit_publish(publisher, &publish) {
            return self.refuse(ticket, None, refusal);
        }
        let Publish {
            module, dry_run, ..
        } = publish;
        if !dry_run {
            self.record_pieces(&module);
            self.ledger.record(&Cause::Stage);
        }
        let (module, parked) = (Module::new(module.into()), Vec::new());
        self.lead.publishing = Some(Publishing {
            ticket,
            publisher,
            module,
            consent: BTreeSet::from_iter(consent),
            dry_run,
            is_new: true,
            parked,
        });
    }

    fn admit_publish(&self, publisher: Principal, publish: &Publish) -> Result<(), Refusal> {
        check_size(publish.module.len(), MODULE_BYTES_MAX)?;
        match () {
            () if !publisher.admin => Err(Refusal::Forbidden),
            () if self.disk_full => Err(Refusal::DiskFull),
            () if self.lead.publishing.is_some() => Err(Refusal::Overloaded),
            () => Ok(()),
        }
    }

    /// Keeps a request that is out of turn only because it follows the publish in progress.
    /// Returns whether it belongs there.
    pub(crate) fn park_behind_publish(&mut self, ticket: Ticket, encoded: &[u8]) -> bool {
        let Some(publishing) = &mut self.lead.publishing else {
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
    pub(crate) fn retry_for_publish(&mut self) {
        if let Some(publishing) = &mut self.lead.publishing
            && std::mem::take(&mut publishing.is_new)
        {
            self.modules.retry(&publishing.module);
        }
    }

    pub(crate) fn publish_is_due(&mut self) -> bool {
        let Some(publishing) = &self.lead.publishing else {
            // An earlier primary left this behind.
            return self.world().has_staged();
        };
        self.sender_in_turn(publishing.ticket).is_none()
            || !matches!(
                self.modules.get(publishing.module.digest()),
                Some(Compiled::Pending)
            )
    }

    pub(crate) fn advance_publish(&mut self) {
        if !self.publish_is_due() {
            return;
        }
        if let Some(publishing) = self.lead.publishing.take() {
            if self.sender_in_turn(publishing.ticket).is_some()
                && let Err(refusal) = self.activate(&publishing)
            {
                self.refuse(publishing.ticket, None, refusal);
            }
            self.lead.publishing = Some(publishing);
        }
        self.end_publish();
        self.track_modules();
        let took = self.end_turn();
        (self.lead.sessions).allow_for_migration(self.ledger.now, took);
    }

    fn end_publish(&mut self) {
        if self.world().has_staged() {
            self.ledger.record(&Cause::Unstage);
        }
        if let Some(Publishing { parked, .. }) = self.lead.publishing.take() {
            let since = self.lead.load.clock();
            self.lead.intake.push_front(Waiting {
                inputs: parked.into(),
                since,
            });
        }
    }

    fn activate(&mut self, publishing: &Publishing) -> Result<(), Refusal> {
        let mut undo = Undo::default();
        let (migration, plan) = self.migrate(publishing, &mut undo)?;
        self.record_pieces(&migration);
        self.stopwatch.lap();
        let held = self.stopwatch.elapsed().as_secs_f64() * 1e3;
        let report = format!("{HELD_WRITER}{held:.1} ms.\n{plan}");
        let offset = self.world().offset().next();
        let committed = Outcome::Committed {
            offset,
            value: report.to_bytes(),
        };
        let Ticket {
            request,
            acknowledged,
            mark,
            ..
        } = publishing.ticket;
        let outcome = &mut Vec::new();
        write_kept(&committed, Origin { call: None, mark }, outcome);
        self.ledger.commit_apart(
            &Cause::Publish {
                request,
                acknowledged,
                outcome,
            },
            undo,
        );
        self.stats.committed += 1;
        self.lead.logging_publish = true;
        Ok(())
    }

    /// Returns the migration as it is logged, and its plan in words.
    fn migrate(
        &mut self,
        publishing: &Publishing,
        undo: &mut Undo,
    ) -> Result<(Vec<u8>, String), Refusal> {
        let bad = |problem: String| Refusal::BadModule(shortened(problem));
        let context = self.context(publishing.publisher);
        self.modules.forget_binding();
        let running = (self.modules.logic())
            .map(|logic| migration::describe_running(&mut self.ledger.world, logic, &context))
            .unwrap_or_default();
        let logic = match self.modules.get(publishing.module.digest()) {
            Some(Compiled::Ready(logic)) => &mut **logic,
            Some(Compiled::Failed(problem)) => return Err(bad(problem.clone())),
            Some(Compiled::Pending) | None => unreachable!("the publish is due"),
        };
        let world = &mut self.ledger.world;
        let plan = migration::plan(world, &running, logic.description()).map_err(bad)?;
        worldkeep_query::check_rules(&plan.schema).map_err(|error| bad(error.0))?;
        let report = publishing.approve(&plan)?;
        let migrated = plan.apply(world, undo, logic, &context);
        self.log.extend(logic.take_log());
        Ok((migrated.map_err(bad)?, report))
    }

    fn record_pieces(&mut self, bytes: &[u8]) {
        for piece in bytes.chunks(PIECE_BYTES_MAX) {
            self.ledger.record(&Cause::Piece(piece));
        }
    }
}
