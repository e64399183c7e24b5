//! One turn of one thread, and the delivery of what it posted. The oracle reads all mail here.

use std::time::Duration;

use worldkeep_cluster::{Effect, Event as ReplicaEvent, Fatal, LinkOp, Peer, Restore, Role};
use worldkeep_log::{Done, Job};
use worldkeep_parts::{Mail, MailOut, Part, ToCommitted, ToReplica, ToWriter};
use worldkeep_schema::{Clock, Moment, Timestamp};

use super::{Death, Machine, Process, Thread};
use crate::agenda::millis;
use crate::check::{Oracle, Verdict, broken, check};
use crate::scenario::{writers_pauses, writers_time};
use crate::simulation::{Phase, Simulation};

/// The wall clock at the start of a run: some time in 2027.
const EPOCH_MICROS: i64 = 1_800_000_000_000_000;
/// Even a turn that does nothing takes time, or a thread that polls busily would stop the clock.
const TURN_MIN: Duration = Duration::from_micros(20);

impl Simulation {
    pub(super) fn turn(&mut self, number: usize, thread: Thread) -> Verdict {
        let (machine, now) = (&mut self.machines[number], self.agenda.now);
        let Some(process) = &mut machine.process else {
            return Ok(());
        };
        let mailbox = process.mailbox(thread);
        if mailbox
            .next_turn
            .take_if(|planned| *planned == now)
            .is_none()
        {
            return Ok(());
        }
        let mut mail = std::mem::take(&mut mailbox.mail);
        if let Some(surge) = &self.surge {
            // Work takes its time before anything comes of it.
            if let Some(worked_on) = mailbox.worked_on.take() {
                mailbox.mail = mail.split_off(worked_on);
                process.wake(thread, now + TURN_MIN, &mut self.agenda);
            } else if let Some((letters, time)) = surge.next_work(&mail) {
                (mailbox.worked_on, mailbox.mail) = (Some(letters), mail);
                process.pause(thread, now + time, &mut self.agenda);
                return Ok(());
            }
        }
        let (writers_time_before, pauses_before) = (writers_time(), writers_pauses());
        let clock = Clock {
            now: Moment(now.0.wrapping_add(process.clock_lead_micros)),
            wall: Timestamp(EPOCH_MICROS + now.0 as i64 + machine.wall_skew_micros),
        };
        let mut mail_out = std::mem::take(&mut self.mail_out);
        if let Thread::ConnectionGroup(group) = thread {
            self.read_sockets(number, group, clock);
        }
        let process = self.machines[number]
            .process
            .as_mut()
            .expect("it is taking a turn");
        for letter in mail.drain(..) {
            process
                .handle(clock, letter, &mut mail_out, &self.oracle)
                .map_err(|violation| violation.at(number))?;
        }
        if thread == Thread::Committed {
            (process.commit(clock, &mut mail_out, &self.oracle))
                .map_err(|violation| violation.at(number))?;
        }
        mail.append(&mut process.mailbox(thread).mail);
        process.mailbox(thread).mail = mail;
        if let Thread::ConnectionGroup(group) = thread {
            self.write_sockets(number, group, clock);
        }
        let process = self.machines[number]
            .process
            .as_mut()
            .expect("it is taking a turn");
        let wake = process.poll(thread, clock, &mut mail_out);
        if self.surge.is_some() {
            process.mailbox(thread).paused_until = now + (writers_time() - writers_time_before);
        }
        if let Some(wake) = wake {
            process.wake(
                thread,
                now + wake.since(clock.now).max(TURN_MIN),
                &mut self.agenda,
            );
        }
        let has_synced = |mail: &Mail| {
            matches!(
                mail,
                Mail::Replica(ToReplica::Event(ReplicaEvent::Disk(Done::Synced { .. })))
            )
        };
        let Machine {
            process: Some(process),
            ration,
            ..
        } = &mut self.machines[number]
        else {
            unreachable!("it is taking a turn");
        };
        if let Some(ration) = ration.as_mut().filter(|_| mail_out.iter().any(has_synced))
            && let Some(until) = ration.take(now)
        {
            process.pause(thread, until, &mut self.agenda);
        }
        for letter in mail_out.drain(..) {
            self.route(number, letter)
                .map_err(|violation| violation.at(number))?;
        }
        self.mail_out = mail_out;
        if thread == Thread::Writer
            && let Some(process) = &mut self.machines[number].process
        {
            let has_migrated = (process.voter.as_ref()).is_some_and(|it| it.writer.has_migrated());
            let migrated_at = &mut process.time_check.migrated_at;
            let since = migrated_at.unwrap_or(Timestamp(EPOCH_MICROS + now.0 as i64));
            *migrated_at = has_migrated.then_some(since);
        }
        if writers_pauses() > pauses_before {
            self.end_turn_late(number, writers_pauses() - pauses_before);
        }
        if (number, thread) == (0, Thread::Replica) {
            self.watch_growth();
        }
        Ok(())
    }

    fn route(&mut self, machine: usize, mail: Mail) -> Verdict {
        if self.machines[machine].process.is_none() {
            return Ok(());
        }
        self.read(machine, &mail)?;
        self.spring_ambush(machine, &mail);
        match mail {
            Mail::Link(link) => self.use_link(machine, link),
            Mail::Restart => {
                self.agenda.tally.add("restarts after a read error");
                self.stop(machine, Death::Killed, millis(100));
            }
            Mail::Fatal(message) => self.exit(machine, &message)?,
            Mail::Attempt(attempt) => self.attempt(machine, *attempt)?,
            Mail::Reply { token, result } => self.replied(token, result),
            Mail::ModuleLog(_) | Mail::Trace(_) => {}
            Mail::Disk(mut job) => {
                self.shorten_read(&mut job);
                self.post_to(machine, Mail::Disk(job));
            }
            mail => self.post_to(machine, mail),
        }
        Ok(())
    }

    /// Puts mail in the box of the thread that it is for, if the machine runs a process.
    pub fn post_to(&mut self, machine: usize, mail: impl Into<Mail>) {
        let (mail, machine) = (mail.into(), &mut self.machines[machine]);
        let (Some(process), Some(thread)) = (&mut machine.process, Thread::of(&mail)) else {
            return;
        };
        let delay_max = match thread {
            Thread::Log | Thread::Background => machine.sync_delay_max,
            Thread::Compiler => millis(100),
            _ => self.scenario.turn_delay_max,
        };
        process.mailbox(thread).mail.push(mail);
        process.nudge(thread, delay_max, &mut self.agenda);
    }

    fn read(&mut self, machine: usize, mail: &Mail) -> Verdict {
        let process = self.machines[machine]
            .process
            .as_mut()
            .expect("it has posted mail");
        let tally = &mut self.agenda.tally;
        let true_time = Timestamp(EPOCH_MICROS + self.agenda.now.0 as i64);
        if let Mail::Replica(ToReplica::Event(ReplicaEvent::Propose { .. })) = mail
            && let Some(voter) = process.voter.as_ref()
            && self.scenario.has_lost_time
        {
            (self.oracle.expiries).proposed(voter.writer.time(), self.agenda.now);
        }
        match mail {
            Mail::Writer(ToWriter::Effect(Effect::Time(Some(bounds)))) => {
                process.time_check.vouched_for(bounds.earliest, true_time)
            }
            Mail::Replica(ToReplica::Event(ReplicaEvent::Propose { .. }))
                if !self.faults.has_upset_time =>
            {
                let writer = &process.voter.as_ref().expect("a voter proposes").writer;
                let jumps = self.faults.monotonic_jumps;
                process.time_check.proposed(
                    writer.time(),
                    true_time,
                    jumps,
                    self.faults.wrong_clock.is_some(),
                )?;
            }
            Mail::Replica(ToReplica::Event(ReplicaEvent::Inputs(inputs))) => {
                self.oracle.leases.sent(inputs)
            }
            Mail::Writer(ToWriter::Inputs(inputs, _)) => {
                self.oracle.leases.arrived(inputs.bytes())?
            }
            Mail::Disk(job) => {
                if let Job::Append(entries) = job
                    && let Some(last) = entries.last()
                    && std::mem::replace(&mut process.term_appended, last.position.term)
                        != last.position.term
                {
                    let status = process.parts.replica.status();
                    if status.role == Role::Primary {
                        self.oracle.elected(status.term, process.boot)?;
                    }
                }
                self.oracle.syncs.asked(machine, &mut process.unsynced, job);
            }
            Mail::Replica(ToReplica::Event(ReplicaEvent::Disk(done))) => match *done {
                Done::Synced { token } => {
                    self.oracle
                        .syncs
                        .synced(machine, &mut process.unsynced, token)
                }
                Done::CheckpointSaved(_) => tally.add("checkpoints saved"),
                Done::CheckpointFailed { .. } => tally.add("checkpoints without room"),
                _ => {}
            },
            Mail::Committed(ToCommitted::Effect(Effect::Restore(Restore::Begin { world }))) => {
                tally.add_many(
                    "live nodes restored from an image",
                    process.world_id.replace(*world).is_some().into(),
                );
            }
            Mail::Committed(ToCommitted::Effect(Effect::Durable(batch))) => {
                let Some(world_id) = process.world_id else {
                    broken!(Ordered, "a batch came before any image")
                };
                self.oracle.released(world_id, batch, tally)?;
            }
            Mail::Replica(ToReplica::Event(ReplicaEvent::Checksum { .. })) => {
                tally.add("checksums taken")
            }
            Mail::Link(LinkOp::Dial {
                peer: Peer::Edge(_),
                ..
            }) => tally.add("edges sent down the tree"),
            Mail::Writer(ToWriter::Effect(Effect::Lead { term, .. })) => {
                tally.add("primaries elected");
                self.note_primary_of_promoted_world(machine);
                self.oracle.led(*term)?;
                self.note_new_primary();
                let is_calm = self.scenario.faults.is_empty()
                    && self.phase != Phase::Outage
                    && !self.has_been_promoted();
                check!(
                    Progress,
                    !is_calm || self.oracle.terms_led() == 1,
                    "there was an election without a fault"
                );
            }
            _ => {}
        }
        if self.agenda.is_tracing()
            && let Some(text) = describe(mail)
        {
            self.agenda.trace(format_args!("m{machine} {text}"));
        }
        Ok(())
    }

    /// A node may stop only because its disk failed, it was replaced, it had a twin, or its history
    /// was erased or succeeded, or its program is too old.
    fn exit(&mut self, machine: usize, message: &str) -> Verdict {
        let process = self.machines[machine].process.as_ref();
        let predates_rollback = process.is_some_and(|process| process.predates_rollback);
        let level_max = process.map_or(0, |process| process.format_level_max);
        if self.is_turned_away(machine, level_max, message) {
            self.stop(machine, Death::Killed, millis(100));
        } else if predates_rollback && message == Fatal::HistoryChanged.to_string() {
            self.agenda.tally.add("edges stopped by a rollback");
            self.stop(machine, Death::Killed, millis(100));
        } else if self.machines[machine].voter.is_none()
            && self.has_been_promoted()
            && message.starts_with("a copy was promoted")
        {
            self.agenda.tally.add("edges stopped by a promotion");
            self.stop(machine, Death::Killed, millis(100));
        } else if self.machines[machine].disk.is_failing() {
            self.agenda.tally.add("processes stopped in mid-write");
            self.meet_doom(machine);
        } else if !self.lost_to_twin(machine, message) {
            check!(
                NoCrash,
                self.operator.has_given_up_on(machine),
                "the node stopped: {message}"
            );
            self.agenda.tally.add("replaced voters turned away");
            self.machines[machine].in_service = false;
            self.stop(machine, Death::Killed, Duration::ZERO);
        }
        Ok(())
    }
}

impl Process {
    fn handle(
        &mut self,
        clock: Clock,
        mail: Mail,
        mail_out: &mut MailOut,
        oracle: &Oracle,
    ) -> Verdict {
        match (Thread::of(&mail), mail, &mut self.voter) {
            (_, Mail::Replica(message), _) => self.parts.replica.handle(clock, message, mail_out),
            (_, Mail::Committed(message), _) => {
                self.commit(clock, mail_out, oracle)?;
                self.parts.committed.handle(clock, message, mail_out)
            }
            (_, Mail::Router(batch), _) => self.parts.router.handle(clock, batch, mail_out),
            (_, Mail::ConnectionGroup(group, message), _) => {
                self.parts.connection_groups[usize::from(group)].handle(clock, message, mail_out)
            }
            (_, Mail::Intake(message), Some(voter)) => {
                voter.intake.handle(clock, message, mail_out)
            }
            (_, Mail::Writer(message), Some(voter)) => {
                voter.writer.handle(clock, message, mail_out)
            }
            (_, Mail::Compiler(module), Some(voter)) => {
                voter.compiler.handle(clock, module, mail_out)
            }
            (Some(Thread::Log), Mail::Disk(job), Some(voter)) => {
                voter.log.handle(clock, job, mail_out)
            }
            (_, Mail::Disk(job), Some(voter)) => voter.background.handle(clock, job, mail_out),
            (thread, ..) => broken!(NoCrash, "an edge has no {thread:?}"),
        }
        Ok(())
    }

    /// Has committed state take its mail one by one, so that the world is checked after each.
    fn commit(&mut self, clock: Clock, mail_out: &mut MailOut, oracle: &Oracle) -> Verdict {
        while let Some(effect) = self.parts.committed.step(clock.now, mail_out) {
            self.check_commit(effect, oracle)?;
        }
        Ok(())
    }

    fn check_commit(&self, effect: Effect, oracle: &Oracle) -> Verdict {
        let changes_world = matches!(effect, Effect::Durable(_) | Effect::Restore(Restore::End));
        let position = if let Effect::Durable(batch) = &effect {
            Some(batch.position())
        } else {
            None
        };
        let starts_serving = matches!(effect, Effect::Serving(true));
        let Some(world) = self.parts.committed.world() else {
            return Ok(());
        };
        if changes_world {
            oracle.check_copy(position, world)?;
            check!(
                Ordered,
                world.format_level() <= self.format_level_max,
                "it goes on past its program's format level"
            );
        }
        if starts_serving && self.parts.replica.status().role.is_voter() {
            let (offset, needed) = (world.offset(), self.offset_at_start);
            check!(
                OnlyTimeIsLost,
                offset >= needed,
                "it serves at offset {offset}, but {needed} was durable before it started"
            );
        }
        Ok(())
    }

    fn poll(&mut self, thread: Thread, clock: Clock, mail_out: &mut MailOut) -> Option<Moment> {
        match thread {
            Thread::Replica => self.parts.replica.poll(clock, mail_out),
            Thread::Committed => self.parts.committed.poll(clock, mail_out),
            Thread::Router => self.parts.router.poll(clock, mail_out),
            Thread::ConnectionGroup(group) => {
                self.parts.connection_groups[usize::from(group)].poll(clock, mail_out)
            }
            Thread::Log => self.voter.as_mut()?.log.poll(clock, mail_out),
            Thread::Background => self.voter.as_mut()?.background.poll(clock, mail_out),
            Thread::Intake => self.voter.as_mut()?.intake.poll(clock, mail_out),
            Thread::Writer => self.voter.as_mut()?.writer.poll(clock, mail_out),
            Thread::Compiler => self.voter.as_mut()?.compiler.poll(clock, mail_out),
        }
    }
}

/// The mail that is worth a line in a trace.
fn describe(mail: &Mail) -> Option<String> {
    Some(match mail {
        Mail::Disk(Job::Append(entries)) => format!(
            "appends {:?} to {:?}",
            entries.first()?.position,
            entries.last()?.position
        ),
        Mail::Disk(
            job @ (Job::EndAt(_) | Job::Sync { .. } | Job::Prune { .. } | Job::Read { .. }),
        ) => format!("{job:?}"),
        Mail::Replica(ToReplica::Event(ReplicaEvent::Disk(done))) => match done {
            Done::CheckpointSaved(checkpoint) => {
                format!("saved a checkpoint at {:?}", checkpoint.position)
            }
            Done::Synced { .. } | Done::Space { .. } | Done::CheckpointFailed { .. } => {
                format!("{done:?}")
            }
            _ => return None,
        },
        Mail::Committed(ToCommitted::Effect(Effect::Durable(batch))) => {
            format!("releases {:?}", batch.position())
        }
        Mail::Committed(ToCommitted::Effect(Effect::Restore(
            step @ (Restore::Begin { .. } | Restore::End),
        ))) => {
            format!("restore {step:?}")
        }
        Mail::Committed(ToCommitted::Effect(Effect::Serving(serving))) => {
            format!("serving: {serving}")
        }
        Mail::Committed(ToCommitted::Effect(Effect::RouteChanged)) => "has a new route".into(),
        Mail::Writer(ToWriter::Effect(Effect::Lead { term, .. })) => format!("leads term {term}"),
        Mail::Writer(ToWriter::Effect(Effect::Follow)) => "follows".into(),
        Mail::Writer(ToWriter::Effect(Effect::DiskFull(full))) => format!("disk full: {full}"),
        Mail::Reply { token, result } => format!("answers command {token}: {result:?}"),
        Mail::Link(link @ (LinkOp::Dial { .. } | LinkOp::HangUp(_))) => format!("{link:?}"),
        Mail::Fatal(message) => format!("exits: {message}"),
        _ => return None,
    })
}
