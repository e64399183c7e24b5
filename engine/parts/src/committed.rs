//! Committed state as a part. Only a [`DurableBatch`](worldkeep_cluster::DurableBatch) reaches it.

use crate::node_memory::{NodeMemory, no_room};
use crate::restore::Restorer;
use crate::{Config, Mail, MailOut, Part, ToCommitted, ToReplica, TraceNote};
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_budget::Share;
use worldkeep_cluster::{DurableBatch, Effect, Event, ImageId, Restore, Watermark};
use worldkeep_schema::{Clock, Codec, Moment, Offset, TableId};
use worldkeep_sessions::{CommittedOutput, CommittedState, CommittedStatus};
use worldkeep_state::{Change, Input, NoRoom, RecordError, World};

/// How soon to look again whether the connection groups have read what a watermark follows.
const WATERMARK_RECHECK: Duration = Duration::from_millis(2);

pub struct CommittedPart {
    committed: CommittedState,
    restorer: Restorer,
    /// The replica's name for the image being taken, and the world's.
    image: Option<(ImageId, worldkeep_state::ImageId)>,
    image_chunk_bytes: usize,
    /// A small record can mean much for clients, so these wait for the connection groups.
    waiting: VecDeque<Effect>,
    /// How much of the batch at its front is applied.
    applied_bytes: usize,
    /// The watermark that ends this turn, so that a node which is behind shows its progress steadily.
    turns_watermark: Option<Watermark>,
    /// Each goes back once the connection groups have read so many delta batches.
    watermarks: VecDeque<(Watermark, u64)>,
    lease: Option<(u64, Moment)>,
    /// When the batches since the last poll began to be applied, if they held a job's step.
    stepping_since: Option<Moment>,
    /// When the migration that is arriving began to, and the same for the last that was applied.
    migrating_since: Option<Moment>,
    last_migration_began: Option<Moment>,
    /// The size of the world when the publish that is under way began.
    unstaged_bytes: Option<usize>,
    /// A node that is catching up has no players whom a job could delay.
    is_serving: bool,
    memory: Option<NodeMemory>,
    next_memory_report: Option<Moment>,
}

impl CommittedPart {
    pub(crate) fn new(config: &Config, has_writer: bool) -> Self {
        let (sessions, views) = (config.sessions.clone(), config.views);
        CommittedPart {
            committed: CommittedState::new(sessions, views, config.cluster.boot),
            restorer: Restorer::new(
                has_writer,
                config.memory.as_ref().map(NodeMemory::capacity),
                config.cluster.format_level_max,
            ),
            image: None,
            image_chunk_bytes: config.image_chunk_bytes,
            waiting: VecDeque::new(),
            applied_bytes: 0,
            turns_watermark: None,
            watermarks: VecDeque::new(),
            lease: None,
            stepping_since: None,
            migrating_since: None,
            last_migration_began: None,
            unstaged_bytes: None,
            is_serving: false,
            memory: config.memory.clone(),
            next_memory_report: None,
        }
    }

    pub fn world(&self) -> Option<&World> {
        self.committed.world()
    }

    /// The caller may take images of it, and must change nothing else.
    pub fn world_for_images(&mut self) -> Option<&mut World> {
        self.committed.world_mut()
    }

    /// See [`CommittedState::begin_table_scan`].
    pub fn begin_table_scan(
        &mut self,
        image: worldkeep_state::ImageId,
        table: TableId,
        share: &Share,
    ) {
        self.committed.begin_table_scan(image, table, share);
    }

    pub fn changes_at(&self, offset: Offset) -> Option<impl Iterator<Item = Change<'_>>> {
        self.committed.changes_at(offset)
    }

    pub fn status(&self) -> CommittedStatus {
        self.committed.status()
    }

    /// See [`CommittedState::limit_subscriptions`]. What it returns includes the delta batches.
    pub fn limit_subscriptions(&mut self, bytes: usize) -> usize {
        self.committed.limit_subscriptions(bytes) + self.committed.delta_batch_bytes()
    }

    pub fn costliest_queries(&mut self) -> Vec<worldkeep_sessions::QueryCost> {
        self.committed.costliest_queries()
    }

    /// When the latest publish began to hold up this node's clients, after holding the writer.
    pub fn last_migration_began(&self) -> Option<Moment> {
        self.last_migration_began
    }

    fn restore(&mut self, step: Restore, mail_out: &mut MailOut) {
        if let Restore::Begin { .. } = step {
            self.image = None;
            self.committed.unload();
        }
        if let Some((id, world)) = self.restorer.step(step, mail_out) {
            self.committed.load(id, world);
        }
    }

    fn give_up(&mut self, lack: NoRoom, mail_out: &mut MailOut) {
        (self.image, self.is_serving) = (None, false);
        self.committed.unload();
        mail_out.push(no_room(lack));
    }

    /// Returns when to do so again.
    fn report_memory(&mut self, now: Moment, mail_out: &mut MailOut) -> Option<Moment> {
        if self.next_memory_report.is_none_or(|it| it <= now) {
            self.next_memory_report = self.memory.as_ref()?.report(now, self.world()?, mail_out);
        }
        self.next_memory_report
    }

    fn drop_image(&mut self) {
        if let (Some((_, image)), Some(world)) = (self.image.take(), self.committed.world_mut()) {
            world.cancel_image(image);
        }
    }

    fn pull_image(&mut self, image: ImageId, mail_out: &mut MailOut) {
        let taking = self.image.filter(|(name, _)| *name == image);
        if let (Some((_, taking)), Some(world)) = (taking, self.committed.world_mut()) {
            let chunk = world.image_slice(taking, self.image_chunk_bytes);
            if chunk.is_none() {
                self.image = None;
            }
            mail_out.push(Event::ImageChunk { image, chunk }.into());
        }
    }

    /// Returns whether the batch is done with.
    fn apply(&mut self, now: Moment, batch: &DurableBatch, mail_out: &mut MailOut) -> bool {
        let staged_bytes = self
            .world()
            .filter(|it| it.has_staged())
            .map(World::memory_bytes);
        self.unstaged_bytes = staged_bytes.map(|now| self.unstaged_bytes.unwrap_or(now));
        let records = &batch.records()[self.applied_bytes..];
        let taken = self.committed.apply_while_room(records);
        if let Err(RecordError::TooLarge(lack)) = taken {
            self.give_up(lack, mail_out);
            return true;
        }
        let taken = taken
            .inspect_err(|error| self.restorer.fail_to_replay(batch, error, mail_out))
            .unwrap_or_default();
        self.applied_bytes += taken.bytes;
        if self.is_serving && taken.has_step {
            self.stepping_since.get_or_insert(now);
        }
        let began = self.migrating_since.unwrap_or(now);
        if taken.has_publish {
            self.last_migration_began = Some(began);
            let left = self.world().map_or(0, World::memory_bytes);
            let least = left.min(self.unstaged_bytes.take().unwrap_or(0));
            let freed = staged_bytes.unwrap_or(0).saturating_sub(least);
            mail_out.push(Event::Freed(freed as u64).into());
        }
        self.migrating_since = self
            .world()
            .is_some_and(World::is_migrating)
            .then_some(began);
        self.applied_bytes == batch.records().len()
    }

    /// Works on the oldest effect that waits, and returns it if it is done with. A poll does this
    /// too. A driver calls it only to look at the world in between.
    pub fn step(&mut self, now: Moment, mail_out: &mut MailOut) -> Option<Effect> {
        if self.turns_watermark.is_some() || self.restorer.has_failed() {
            return None;
        }
        let effect = self.waiting.pop_front()?;
        match effect {
            Effect::Restore(ref step) => self.restore(step.clone(), mail_out),
            // These were on their way when the world was given up.
            Effect::Durable(_) | Effect::Serving(true) if self.world().is_none() => {}
            Effect::Durable(ref batch) => {
                if !self.apply(now, batch, mail_out) {
                    self.waiting.push_front(effect);
                    return None;
                }
                self.applied_bytes = 0;
                let (index, offset) = (batch.position().index, self.world().map(World::offset));
                mail_out
                    .extend(offset.map(|offset| Mail::Trace(TraceNote::Applied { index, offset })));
                if let Some(Err(lack)) = self.world().map(World::check_room) {
                    self.give_up(lack, mail_out);
                }
            }
            Effect::Watermark(watermark) => self.turns_watermark = Some(watermark),
            Effect::TakeImage(image) => {
                self.drop_image();
                self.image = self
                    .committed
                    .world_mut()
                    .map(|world| (image, world.begin_image()));
            }
            Effect::PullImage(image) => self.pull_image(image, mail_out),
            Effect::DropImage(image) => {
                if self.image.is_some_and(|(name, _)| name == image) {
                    self.drop_image();
                }
            }
            Effect::TakeChecksum(position) => {
                if let Some(checksum) = self.world().map(World::checksum) {
                    mail_out.push(Event::Checksum { position, checksum }.into());
                }
            }
            Effect::RouteChanged => self.committed.route_changed(),
            Effect::Serving(serving) => {
                self.is_serving = serving;
                self.committed.set_serving(serving);
            }
            _ => unreachable!("{effect:?} is not for committed state"),
        }
        (self.restorer).report_format_level(self.committed.world(), mail_out);
        Some(effect)
    }

    /// Returns when to look again.
    fn return_watermarks(&mut self, now: Moment, mail_out: &mut MailOut) -> Option<Moment> {
        let (closed, read) = self.committed.delta_batch_counts();
        self.watermarks.extend(
            self.turns_watermark
                .take()
                .map(|watermark| (watermark, closed)),
        );
        while let Some((watermark, _)) = self.watermarks.pop_front_if(|(_, needed)| *needed <= read)
        {
            mail_out.push(Mail::Replica(ToReplica::CommittedReached(watermark)));
        }
        (!self.watermarks.is_empty()).then(|| now + WATERMARK_RECHECK)
    }
}

impl Part for CommittedPart {
    type Message = ToCommitted;
    const RECURSES: bool = true;

    fn handle(&mut self, clock: Clock, message: ToCommitted, mail_out: &mut MailOut) {
        match message {
            _ if self.restorer.has_failed() => {}
            ToCommitted::FromConnections(messages) => {
                while self.step(clock.now, mail_out).is_some() {}
                (messages.into_iter())
                    .for_each(|message| self.committed.handle(clock.now, message));
            }
            ToCommitted::Effect(effect) => self.waiting.push_back(effect),
        }
    }

    fn poll(&mut self, clock: Clock, mail_out: &mut MailOut) -> Option<Moment> {
        if let Some(since) = self.stepping_since.take() {
            let cost = Input::StepCost(clock.now.since(since));
            mail_out.push(Event::Inputs(cost.to_bytes().into()).into());
        }
        while self.step(clock.now, mail_out).is_some() {}
        if self.restorer.has_failed() {
            return None;
        }
        let mut output = CommittedOutput::default();
        let wake = self.committed.poll(clock.now, &mut output);
        mail_out.extend(output.delta_batch.map(Mail::Router));
        mail_out.extend(output.inputs.map(|inputs| Event::Inputs(inputs).into()));
        if self.lease != self.committed.lease() {
            self.lease = self.committed.lease();
            mail_out.push(Event::Lease(self.lease).into());
            let clients = self.committed.status().sessions.try_into();
            mail_out.push(Event::Clients(clients.unwrap_or(u32::MAX)).into());
        }
        let can_go_on = self.stepping_since.is_some()
            || !(self.waiting.is_empty()
                || self.committed.is_backlogged()
                || self.committed.awaits_table_scan());
        let watermarks_wake = self.return_watermarks(clock.now, mail_out);
        let report_wake = self.report_memory(clock.now, mail_out);
        [
            wake,
            watermarks_wake,
            report_wake,
            can_go_on.then_some(clock.now),
        ]
        .into_iter()
        .flatten()
        .min()
    }
}
