//! One run of one node: its replica, its disk's workers and its app.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use worldkeep_cluster::{
    ApplyProgress, CallTrip, Effect, Event, LinkOp, Peer, Replica, Restore, Role, TimeBounds,
};
use worldkeep_log::{Background, Job, Lane, Log, MemoryDisk, Output, Position};
use worldkeep_schema::{Clock, Codec, Moment, Timestamp, WorldId};

use super::app::{App, Input};
use super::{Cluster, Happening, Name};

/// As sessions do, inputs are sent again until they commit.
const RESEND: Duration = Duration::from_secs(1);

pub struct Process {
    pub boot: u64,
    pub replica: Replica,
    pub app: App,
    pub workers: Option<(Log<MemoryDisk>, Background<MemoryDisk>)>,
    pub dials: BTreeMap<Peer, String>,
    /// When its writer was last told of each lease.
    pub heard_at: BTreeMap<u64, Moment>,
    /// Inputs that have not come back as records, with when each was first and last sent.
    pub unconfirmed: BTreeMap<u64, (Input, Moment, Moment)>,
    /// Bytes released, and how many of those lay before the last watermark that was sent back.
    pub released_bytes: usize,
    pub applied_bytes: usize,
    /// How many records were durable when this run began.
    pub records_at_start: u64,
    pub time_bounds: Option<TimeBounds>,
    pub uplink_full_count: u32,
    /// The last input of a large request that has not come back yet, and all its bytes.
    pub large: Option<(u64, bytes::Bytes)>,
    pub apply_progress: Option<ApplyProgress>,
    pub traced: Option<CallTrip>,
    /// Of the last image that it has begun to load.
    world: Option<WorldId>,
    wake: Option<Moment>,
    /// For each lane: the jobs that wait, and whether its worker is busy.
    lanes: [(Vec<Job>, bool); 2],
    /// Entries given to the disk, each with the token of the first sync asked for after it.
    unsynced: VecDeque<(Position, Option<u64>)>,
    /// Keeps the app's answers in order.
    app_busy_until: Moment,
}

impl Process {
    pub fn new(
        boot: u64,
        replica: Replica,
        workers: Option<(Log<MemoryDisk>, Background<MemoryDisk>)>,
    ) -> Self {
        Self {
            heard_at: BTreeMap::new(),
            boot,
            replica,
            app: App::default(),
            workers,
            dials: BTreeMap::new(),
            unconfirmed: BTreeMap::new(),
            released_bytes: 0,
            applied_bytes: 0,
            records_at_start: 0,
            time_bounds: None,
            uplink_full_count: 0,
            large: None,
            apply_progress: None,
            traced: None,
            world: None,
            wake: None,
            lanes: Default::default(),
            unsynced: VecDeque::new(),
            app_busy_until: Moment::default(),
        }
    }
}

impl Cluster {
    pub(super) fn happen(&mut self, name: Name, happening: Happening) {
        let now = self.now;
        let wall = Timestamp(now.0 as i64 + self.machine(name).wall_skew_micros);
        let machine = self.machine(name);
        let stall = (machine.paused_at.take()).map(|at| machine.paused_until.since(at));
        let process = self.process(name);
        process.replica.set_wall_clock(Clock { now, wall });
        if let Some(length) = stall {
            process.replica.handle(now, Event::Stalled(length));
        }
        match happening {
            Happening::Event(event) => process.replica.handle(now, event),
            Happening::Applied(watermark, bytes) => {
                process.applied_bytes = bytes;
                process.replica.handle(now, Event::Reached(watermark));
            }
            Happening::Wake if process.wake.take_if(|wake| *wake <= now).is_none() => return,
            Happening::Wake => self.resend(name, RESEND),
            Happening::DiskWork(lane, jobs) => {
                if self.work_disk(name, lane, jobs).is_err() {
                    return self.cut_power(name);
                }
            }
        }
        // Now and then several events come before one advance, as on a busy thread.
        if self.rng.u8(..) < 32 {
            self.wake_at(name, now + Duration::from_micros(20));
        } else {
            self.advance(name);
        }
    }

    fn wake_at(&mut self, name: Name, moment: Moment) {
        let process = self.process(name);
        if process.wake.is_none_or(|wake| moment < wake) {
            process.wake = Some(moment);
            self.schedule(moment, name, Happening::Wake);
        }
    }

    pub(super) fn advance(&mut self, name: Name) {
        let now = self.now;
        let wake = self.process(name).replica.advance(now);
        assert!(wake > now, "a replica would spin");
        self.wake_at(name, wake);
        if name < super::FIRST_EDGE {
            let status = self.status(name);
            if status.role == Role::Primary {
                self.referee_of(name)
                    .is_primary(name % super::TWIN, status.term);
            }
        }
        while let Some(effect) = self
            .machine(name)
            .process
            .as_mut()
            .and_then(|p| p.replica.poll_effect())
        {
            self.perform(name, effect);
        }
        if self.is_up(name) {
            self.start_disk_work(name);
        }
    }

    fn perform(&mut self, name: Name, effect: Effect) {
        let process = self
            .machines
            .get_mut(&name)
            .and_then(|machine| machine.process.as_mut())
            .unwrap();
        let app = &mut process.app;
        if let Effect::Restore(Restore::Begin { world }) = effect
            && process.world.replace(world).is_some_and(|it| it != world)
        {
            process.records_at_start = 0;
        }
        let referee = process.world.and_then(|it| self.referees.get_mut(&it));
        let referee = referee.unwrap_or(&mut self.referee);
        match effect {
            Effect::Link(LinkOp::Send { to, lane, message }) => self.send(name, to, lane, message),
            Effect::Link(LinkOp::Dial { peer, address }) => {
                process.dials.insert(peer, address);
                self.hint_link(name, peer, Event::LinkUp);
            }
            Effect::Link(LinkOp::HangUp(peer)) => drop(process.dials.remove(&peer)),
            Effect::Disk(job) => process.lanes[job.lane() as usize].0.push(job),
            Effect::Restore(step) => app.restore(step, referee),
            Effect::Durable(batch) => {
                process.released_bytes += batch.records().len();
                for input in app.apply(&batch, referee) {
                    process.large.take_if(|(last, _)| *last == input);
                    if let Some((_, submitted, _)) = process.unconfirmed.remove(&input) {
                        self.latencies.push(self.now.since(submitted));
                    }
                }
            }
            Effect::Watermark(watermark) => {
                let applied = Happening::Applied(watermark, process.released_bytes);
                self.answer(name, applied);
            }
            Effect::TakeImage(image) => app.take_image(image),
            Effect::PullImage(image) => {
                if let Some(chunk) = app.pull_image(image) {
                    self.answer(name, Happening::Event(Event::ImageChunk { image, chunk }));
                }
            }
            Effect::DropImage(_) => {}
            Effect::Time(bounds) => process.time_bounds = bounds,
            Effect::Note(..) => {}
            Effect::Traced(trip) => process.traced = Some(trip),
            Effect::Applied(apply_progress) => process.apply_progress = Some(apply_progress),
            Effect::TakeChecksum(position) => {
                let checksum =
                    app.committed.expect("a checksum of nothing").hash ^ app.flipped_bits;
                self.answer(
                    name,
                    Happening::Event(Event::Checksum { position, checksum }),
                );
            }
            Effect::Lead {
                term,
                unbroken_after,
            } => {
                app.unbroken_after = unbroken_after;
                let state = app.committed.expect("led without state");
                referee.leads(term, state.records);
                assert!(
                    app.leading.replace((term, state)).is_none(),
                    "led twice at once"
                );
            }
            Effect::Follow => assert!(app.leading.take().is_some(), "followed without having led"),
            Effect::Inputs(inputs) => {
                let (term, batch) = app.run(&inputs);
                self.answer(name, Happening::Event(Event::Propose { term, batch }));
            }
            Effect::Heard(leases) => {
                let now = self.now;
                (self.process(name).heard_at).extend(leases.into_iter().map(|it| (it, now)));
            }
            Effect::UplinkFull => self.process(name).uplink_full_count += 1,
            Effect::RouteChanged => {
                if let Some((_, inputs)) = process.large.clone() {
                    self.schedule(self.now, name, Happening::Event(Event::Inputs(inputs)));
                }
                self.resend(name, Duration::ZERO)
            }
            Effect::Serving(serving) => {
                assert!(app.committed.is_some() || !serving, "served without state");
                let is_current = app
                    .committed
                    .is_some_and(|state| state.records >= process.records_at_start);
                assert!(
                    is_current || !serving || !process.replica.status().role.is_voter(),
                    "voter {name} served before it caught up"
                );
                app.serving = serving;
            }
            Effect::DiskFull(full) => app.disk_full = full,
            Effect::DiskSpent(_) => {}
            Effect::Reply { token, result } => drop(self.replies.insert(token, result)),
            Effect::Restart if self.machine(name).can_restart => {
                self.kill(name);
                self.start(name);
            }
            Effect::Restart => {}
            Effect::Fatal(fatal) => {
                assert!(self.machine(name).may_stop, "node {name} stopped: {fatal}");
                self.machine(name).fatal = Some(fatal);
                self.kill(name);
            }
        }
    }

    /// Passes on what the app has done, a little later.
    fn answer(&mut self, name: Name, happening: Happening) {
        let ready = self.now + Duration::from_micros(self.rng.u64(5..100));
        let ready = ready.max(self.machine(name).app_stalled_until);
        let process = self.process(name);
        process.app_busy_until = process.app_busy_until.max(ready);
        let at = process.app_busy_until;
        self.schedule(at, name, happening);
    }

    fn resend(&mut self, name: Name, older_than: Duration) {
        let (now, mut inputs) = (self.now, Vec::new());
        for (input, _, sent_at) in self.process(name).unconfirmed.values_mut() {
            if now.since(*sent_at) >= older_than {
                *sent_at = now;
                input.encode(&mut inputs);
            }
        }
        if !inputs.is_empty() {
            self.schedule(now, name, Happening::Event(Event::Inputs(inputs.into())));
        }
    }

    fn start_disk_work(&mut self, name: Name) {
        for lane in [Lane::Log, Lane::Background] {
            let (jobs, busy) = &mut self.process(name).lanes[lane as usize];
            if !jobs.is_empty() && !std::mem::replace(busy, true) {
                let jobs = std::mem::take(jobs);
                let took = self
                    .machine(name)
                    .disk_latency
                    .mul_f64(0.5 + self.rng.f64());
                let (now, machine) = (self.now, self.machine(name));
                let syncs = jobs.iter().any(|job| matches!(job, Job::Sync { .. }));
                // A checkpoint is synced after every 256 KiB.
                let is_bulk =
                    |job: &&Job| matches!(job, Job::WriteChunk(chunk) if chunk.len() >= 256 << 10);
                let syncs = usize::from(syncs) + jobs.iter().filter(is_bulk).count();
                let start = (machine.disk_ration.as_mut())
                    .map_or(now, |ration| (0..syncs).fold(now, |at, _| ration.take(at)));
                let mut done = (start + took).max(machine.disk_stalled_until);
                if jobs.iter().any(|job| matches!(job, Job::ReadChunk { .. })) {
                    done = done.max(machine.chunks_stalled_until);
                }
                if lane == Lane::Background {
                    done = done.max(machine.background_stalled_until);
                }
                self.schedule(done, name, Happening::DiskWork(lane, jobs));
            }
        }
    }

    fn work_disk(
        &mut self,
        name: Name,
        lane: Lane,
        jobs: Vec<Job>,
    ) -> Result<(), worldkeep_log::Error> {
        let process = self
            .machines
            .get_mut(&name)
            .and_then(|machine| machine.process.as_mut())
            .unwrap();
        process.lanes[lane as usize].1 = false;
        for job in &jobs {
            match job {
                Job::Append(entries) => process
                    .unsynced
                    .extend(entries.iter().map(|entry| (entry.position, None))),
                Job::Sync { token } => process
                    .unsynced
                    .iter_mut()
                    .for_each(|(_, sync)| *sync = sync.or(Some(*token))),
                _ => {}
            }
        }
        let (log, background) = process.workers.as_mut().expect("an edge has no disk");
        let mut output = Output::default();
        let result = match lane {
            Lane::Log => log.perform(jobs, &mut output),
            Lane::Background => background.perform(jobs, &mut output),
        };
        result?;
        output
            .jobs
            .into_iter()
            .for_each(|job| process.lanes[job.lane() as usize].0.push(job));
        let mut synced = Vec::new();
        for done in output.done {
            while let worldkeep_log::Done::Synced { token } = done
                && let Some((entry, _)) = process
                    .unsynced
                    .pop_front_if(|(_, sync)| *sync == Some(token))
            {
                synced.push(entry);
            }
            process.replica.handle(self.now, Event::Disk(done));
        }
        synced.into_iter().for_each(|it| self.note_synced(name, it));
        Ok(())
    }
}
