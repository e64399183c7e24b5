//! Committed state as a part. Only a [`DurableBatch`](worldkeep_cluster::DurableBatch) reaches it.

use crate::restore::Restorer;
use crate::{Config, Mail, Part, Post, ToCommitted, ToReplica, ToShard};
use worldkeep_cluster::{Event, ImageId, Mark, Restore};
use worldkeep_schema::{Clock, Codec, Moment};
use worldkeep_sessions::{Committed, CommittedOutput, CommittedStatus};
use worldkeep_state::{Input, World};

pub struct CommittedPart {
    committed: Committed,
    restorer: Restorer,
    shards: u16,
    /// The replica's name for the image being taken, and the world's.
    image: Option<(ImageId, worldkeep_state::ImageId)>,
    image_chunk_bytes: usize,
    /// Kept back while the shards are behind, which slows the replica down.
    reached: Option<Mark>,
    /// When the batches since the last poll began to be applied, if they held a job's step.
    stepping_since: Option<Moment>,
    /// A node that is catching up has no players whom a job could delay.
    is_serving: bool,
}

impl CommittedPart {
    pub(crate) fn new(config: &Config) -> Self {
        let (sessions, views) = (config.sessions.clone(), config.views);
        CommittedPart {
            committed: Committed::new(sessions, views, config.cluster.boot),
            restorer: Restorer::default(),
            shards: config.shards,
            image: None,
            image_chunk_bytes: config.image_chunk_bytes,
            reached: None,
            stepping_since: None,
            is_serving: false,
        }
    }

    pub fn world(&self) -> Option<&World> {
        self.committed.world()
    }

    pub fn status(&self) -> CommittedStatus {
        self.committed.status()
    }

    fn restore(&mut self, step: Restore, post: &mut Post) {
        if let Restore::Begin { .. } = step {
            self.image = None;
            self.committed.unload();
        }
        if let Some((id, world)) = self.restorer.step(step, post) {
            self.committed.load(id, world);
        }
    }

    fn drop_image(&mut self) {
        if let (Some((_, image)), Some(world)) = (self.image.take(), self.committed.world_mut()) {
            world.cancel_image(image);
        }
    }

    fn pull_image(&mut self, image: ImageId, post: &mut Post) {
        let taking = self.image.filter(|(name, _)| *name == image);
        if let (Some((_, taking)), Some(world)) = (taking, self.committed.world_mut()) {
            let chunk = world.image_slice(taking, self.image_chunk_bytes);
            if chunk.is_none() {
                self.image = None;
            }
            post.push(Event::ImageChunk { image, chunk }.into());
        }
    }
}

impl Part for CommittedPart {
    type Message = ToCommitted;

    fn handle(&mut self, clock: Clock, message: ToCommitted, post: &mut Post) {
        match message {
            _ if self.restorer.has_failed() => {}
            ToCommitted::Restore(step) => self.restore(step, post),
            ToCommitted::Durable(batch) => {
                let runs = self.world().map(World::runs_checksum);
                if let Err(error) = self.committed.apply(batch.records()) {
                    self.restorer.fail_to_replay(&batch, &error, post);
                }
                if self.is_serving && runs != self.world().map(World::runs_checksum) {
                    self.stepping_since.get_or_insert(clock.now);
                }
            }
            ToCommitted::Mark(mark) => self.reached = Some(mark),
            ToCommitted::TakeImage(image) => {
                self.drop_image();
                self.image = self
                    .committed
                    .world_mut()
                    .map(|world| (image, world.begin_image()));
            }
            ToCommitted::PullImage(image) => self.pull_image(image, post),
            ToCommitted::DropImage(image) => {
                if self.image.is_some_and(|(name, _)| name == image) {
                    self.drop_image();
                }
            }
            ToCommitted::TakeChecksum(position) => {
                if let Some(checksum) = self.world().map(World::checksum) {
                    post.push(Event::Checksum { position, checksum }.into());
                }
            }
            ToCommitted::RouteChanged => self.committed.route_changed(),
            ToCommitted::Serving(serving) => {
                self.is_serving = serving;
                self.committed.set_serving(serving);
            }
            ToCommitted::Asks(asks) => asks
                .into_iter()
                .for_each(|ask| self.committed.ask(clock.now, ask)),
        }
    }

    fn poll(&mut self, clock: Clock, post: &mut Post) -> Option<Moment> {
        if self.restorer.has_failed() {
            return None;
        }
        let mut output = CommittedOutput::default();
        let wake = self.committed.poll(clock.now, &mut output);
        if let Some(release) = output.release {
            post.extend(
                (0..self.shards).map(|shard| Mail::Shard(shard, ToShard::Release(release.clone()))),
            );
        }
        post.extend(output.inputs.map(|inputs| Event::Inputs(inputs).into()));
        if let Some(since) = self.stepping_since.take() {
            let cost = Input::StepCost(clock.now.since(since));
            post.push(Event::Inputs(cost.to_bytes().into()).into());
        }
        if let Some(mark) = self.reached.take_if(|_| !self.committed.is_backlogged()) {
            post.push(Mail::Replica(ToReplica::CommittedReached(mark)));
        }
        wake
    }
}
