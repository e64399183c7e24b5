//! The writer as a part.

use crate::mail::Compilation;
use crate::restore::{WriterInbox, failure_to_replay};
use crate::world_clock::WorldClock;
use crate::{Config, Mail, MailOut, Part, ToIntake, ToReplica, ToWriter};
use worldkeep_cluster::{Effect, Event, Restore};
use worldkeep_schema::{Clock, Moment, Timestamp};
use worldkeep_state::World;
use worldkeep_views::Views;
use worldkeep_writer::{
    CallCost, DerivedCost, Effect as WriterEffect, Stats, TimerErrors, Writer, WriterConfig,
};

pub struct WriterPart {
    writer: Writer,
    inbox: WriterInbox,
    /// A poll before the next world's module is known would drop the compiled one.
    lacks_module: bool,
    lacks_world: bool,
    /// Once true, the copy is unusable, and this does nothing more.
    has_failed: bool,
    /// As the replica was last told.
    is_compiling: bool,
    world_clock: WorldClock,
}

impl WriterPart {
    pub(crate) fn new(config: &Config) -> Self {
        WriterPart {
            writer: Writer::new(WriterConfig {
                edit_of: Views::edit_of,
                ..config.writer.clone()
            }),
            inbox: WriterInbox::default(),
            lacks_module: false,
            lacks_world: false,
            has_failed: false,
            is_compiling: true,
            world_clock: WorldClock::default(),
        }
    }

    /// The writer never sees this machine's wall clock.
    fn with_world_time(&mut self, now: Moment) -> Clock {
        self.world_clock.reach(now, self.writer.world().time());
        let wall = self.world_clock.read(now);
        Clock { now, wall }
    }

    /// When the writer's latest record ran.
    pub fn time(&self) -> Timestamp {
        self.writer.world().time()
    }

    pub fn status(&self) -> Stats {
        self.writer.stats()
    }

    pub fn timer_errors(&self) -> Vec<TimerErrors> {
        self.writer.timer_errors()
    }

    pub fn call_errors(&self) -> Vec<worldkeep_writer::CallErrors> {
        self.writer.call_errors()
    }

    pub fn purge_errors(&mut self) {
        self.writer.purge_errors();
    }

    pub fn memory_refusals(&self) -> (u64, Option<String>) {
        let (count, latest) = self.writer.memory_refusals();
        (count, latest.map(ToString::to_string))
    }

    pub fn publish_progress(&self) -> Option<f64> {
        self.writer.publish_progress()
    }

    pub fn has_migrated(&self) -> bool {
        self.writer.has_migrated()
    }

    pub fn nodes_migrate_until(&self) -> Moment {
        self.writer.nodes_migrate_until()
    }

    pub fn costs(&self) -> (Vec<CallCost>, Vec<DerivedCost>) {
        (self.writer.call_costs(), self.writer.derived_costs())
    }

    fn take(&mut self, clock: Clock, message: ToWriter, mail_out: &mut MailOut) {
        let clock = self.with_world_time(clock.now);
        match message {
            _ if self.has_failed => {}
            ToWriter::Inputs(inputs, _room) => self.writer.take_batch(clock, inputs),
            ToWriter::Effect(effect) => self.perform(clock, effect, mail_out),
            // Its module is compiled while the rows are loaded.
            ToWriter::Outline(world) if self.lacks_world => {
                self.lacks_module = false;
                self.writer.restore(*world);
            }
            ToWriter::Outline(_) => {}
            ToWriter::LoadedWorld(world) => {
                (self.lacks_module, self.lacks_world) = (false, false);
                self.writer.restore(*world);
            }
            ToWriter::AttemptEnded(ended) => self.writer.end_attempt(ended.0, ended.1),
            ToWriter::Compiled { module, logic } => self.writer.compiled(module.digest(), logic),
        }
    }

    fn perform(&mut self, clock: Clock, effect: Effect, mail_out: &mut MailOut) {
        match effect {
            // The old copy goes first, or a voter that catches up would hold one more.
            Effect::Restore(Restore::Begin { .. }) => {
                (self.lacks_module, self.lacks_world) = (true, true);
                self.writer.restore(World::new());
            }
            Effect::Durable(batch) => {
                if let Err(error) = self.writer.durable(batch.records(), batch.term()) {
                    self.has_failed = true;
                    // A voter that has no room for the world goes on running.
                    self.writer.restore(World::new());
                    mail_out.push(failure_to_replay(&batch, &error));
                }
                self.writer.durable_at(clock.now, batch.position().index);
            }
            Effect::Watermark(watermark) => {
                mail_out.push(Mail::Replica(ToReplica::WriterReached(watermark)))
            }
            Effect::TakeChecksum(position) => {
                if let Some(checksum) = self.writer.durable_checksum() {
                    mail_out.push(Mail::Replica(ToReplica::WriterChecksum(position, checksum)));
                }
            }
            Effect::Lead {
                term,
                unbroken_after,
            } => {
                self.writer.lead(clock, term);
                self.writer.set_unbroken_after(unbroken_after);
                // This voter cannot know how far the last primary's time had come.
                self.writer.doubt_time();
            }
            Effect::Follow => self.writer.follow(),
            Effect::DiskFull(full) => self.writer.set_refusing(full),
            Effect::DiskSpent(spent) => self.writer.set_disks_spent(spent),
            Effect::Applied(apply_progress) => {
                (self.writer).applied_at(
                    clock.now,
                    apply_progress.index,
                    apply_progress.round_trip,
                );
            }
            Effect::Time(bounds) => self.world_clock.set_bounds(clock.now, bounds),
            _ => unreachable!("{effect:?} is not for the writer"),
        }
    }
}

impl Part for WriterPart {
    type Message = ToWriter;
    const RECURSES: bool = true;

    fn handle(&mut self, clock: Clock, message: ToWriter, mail_out: &mut MailOut) {
        let mut admitted = self.inbox.admit(message);
        while let Some(message) = admitted.take().or_else(|| self.inbox.next()) {
            self.take(clock, message, mail_out);
        }
    }

    fn poll(&mut self, clock: Clock, mail_out: &mut MailOut) -> Option<Moment> {
        if self.has_failed || self.lacks_module {
            return None;
        }
        let clock = self.with_world_time(clock.now);
        // The bounds that end this wait come as mail.
        if self.world_clock.may_be_behind() && self.writer.term().is_some() {
            return None;
        }
        if self.world_clock.take_loss() {
            self.writer.doubt_time();
        }
        (self.writer).set_time_runs_slow(self.world_clock.is_ahead(clock.wall));
        let wake = self.writer.poll(clock);
        while let Some(effect) = self.writer.next_effect() {
            mail_out.push(match effect {
                WriterEffect::Propose { term, batch } => Event::Propose { term, batch }.into(),
                WriterEffect::Compile(module) => {
                    let in_force = self.writer.world().module().map(|it| it.digest());
                    Mail::Compiler(Compilation {
                        is_in_force: in_force == Some(module.digest()),
                        module,
                    })
                }
                WriterEffect::Log(line) => Mail::ModuleLog(line),
            });
        }
        let is_compiling = self.writer.stats().logic_pending;
        if std::mem::replace(&mut self.is_compiling, is_compiling) != is_compiling {
            mail_out.push(Event::Compiling(is_compiling).into());
        }
        let catalog = self.writer.new_catalog();
        mail_out.extend(catalog.map(|it| Mail::Intake(ToIntake::Catalog(it.into()))));
        let attempts = std::iter::from_fn(|| self.writer.next_attempt());
        mail_out.extend(attempts.map(|attempt| Mail::Attempt(attempt.into())));
        wake
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use worldkeep_log::Position;

    #[test]
    fn a_writer_that_leads_and_is_ahead_gives_the_checksum_of_the_durable_log() {
        let config = Config::new(worldkeep_cluster::Config::new(1, Vec::new()), 1, 1);
        let (mut part, mut mail_out) = (WriterPart::new(&config), MailOut::default());
        let (clock, durable) = (Clock::default(), World::new().checksum());
        let lead = ToWriter::Effect(Effect::Lead {
            term: 1,
            unbroken_after: None,
        });
        part.handle(clock, lead, &mut mail_out);
        part.poll(clock, &mut mail_out);
        assert_ne!(part.writer.world().checksum(), durable);
        part.handle(
            clock,
            ToWriter::Effect(Effect::TakeChecksum(Position::default())),
            &mut mail_out,
        );
        let Some(Mail::Replica(ToReplica::WriterChecksum(_, given))) = mail_out.pop() else {
            panic!("it gave no checksum");
        };
        assert_eq!(given, durable);
    }
}
