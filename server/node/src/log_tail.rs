//! An edge with no clients and no state, which hands what it receives to its caller.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use worldkeep_auth::WorldKeys;
use worldkeep_cluster::{DurableBatch, Effect, Event, LinkOp, Peer, Position, Replica, Restore};
use worldkeep_config::NodeConfig;
use worldkeep_net::{Established, LinkSettings, Links, Mailbox};
use worldkeep_schema::{Clock, Codec, Timestamp, WorldId};
use worldkeep_state::{Attachment, Input};

use crate::start::cluster_config;
use crate::{NodeError, clock};

/// A longer time between two turns was the caller's, or a pause of the process.
const TURN_MAX: Duration = Duration::from_secs(1);
/// Catching up fails once this many images in a row have broken off.
const BROKEN_IMAGES_MAX: u32 = 5;
const RECORD_ASK_PERIOD: Duration = Duration::from_millis(200);
const KEYS_READ_PERIOD: Duration = Duration::from_secs(2);

/// The next piece of a world's history.
#[derive(Clone, Debug)]
pub enum TailItem {
    /// The history starts with an image. Another follows if this falls behind what the voters keep.
    Image(Restore),
    Batch(DurableBatch),
    /// Answers [`LogTail::catch_up`].
    CaughtUp,
}

/// Follows a world through failovers, on the thread that calls [`LogTail::next`].
pub struct LogTail {
    replica: Replica,
    links: Links,
    /// The addresses that the links dial.
    dials: BTreeMap<Peer, String>,
    config: NodeConfig,
    /// Those of the links, and when their files were last looked at.
    keys: (WorldKeys, Instant),
    poll: Poll,
    ready: Events,
    established: Arc<Mailbox<Established>>,
    /// What the caller has yet to take. It is bounded, since marks are answered only when reached.
    pending: VecDeque<Effect>,
    /// Set while it catches up: how long it has got no nearer to that.
    stalled_for: Option<Duration>,
    counts_wait_for_past: bool,
    /// While it catches up: how many images have begun since one was complete.
    images_begun: u32,
    turned_at: Instant,
    has_new_route: bool,
    asked_for_record: Option<Instant>,
    position: Position,
    /// The number of the latest [`LogTail::catch_up`], and when it came.
    question: (u64, Clock),
}

/// Starts to follow the voters in `config`, which may be any node's. It listens on nothing.
pub fn follow(config: &NodeConfig) -> Result<LogTail, NodeError> {
    let keys = WorldKeys::load(&config.keys).map_err(NodeError::Keys)?;
    let replica = Replica::edge(cluster_config(config), None)?;
    let poll = Poll::new()?;
    let established = Mailbox::for_poll(&poll)?;
    Ok(LogTail {
        links: start_links(config, keys.clone(), replica.id(), &poll, &established)?,
        dials: BTreeMap::new(),
        config: config.clone(),
        keys: (keys, Instant::now()),
        replica,
        poll,
        ready: Events::with_capacity(64),
        established,
        pending: VecDeque::new(),
        stalled_for: None,
        counts_wait_for_past: false,
        images_begun: 0,
        turned_at: Instant::now(),
        has_new_route: false,
        asked_for_record: None,
        position: Position::default(),
        question: (0, clock::read()),
    })
}

fn start_links(
    config: &NodeConfig,
    keys: WorldKeys,
    me: Peer,
    poll: &Poll,
    established: &Arc<Mailbox<Established>>,
) -> std::io::Result<Links> {
    let mailbox = Arc::clone(established);
    let settings = LinkSettings {
        me,
        keys,
        encryption: config.peers.tls,
        listener: None,
    };
    Links::start(settings, poll.registry(), move |link| mailbox.send(link))
}

impl LogTail {
    /// From now on it skips only what no voter can send, so a first image is the oldest there is.
    pub fn want_past(&mut self) {
        self.replica.want_past();
    }

    /// The same, and it waits up to 15 minutes for a silent voter before it skips anything.
    pub fn wait_for_past(&mut self) {
        self.replica.wait_for_past();
    }

    /// The same, for a caller that has lost its state, and has the history up to `index`.
    pub fn wait_for_image_up_to(&mut self, index: u64) {
        self.replica.wait_for_image_up_to(index);
    }

    /// From now on that wait counts in [`LogTail::stalled_for`], since the caller has been told to end.
    pub fn count_wait_for_past(&mut self) {
        self.counts_wait_for_past = true;
    }

    /// Goes on from a state that the caller has kept, with no image. It must come before all else.
    pub fn resume(&mut self, world: WorldId, position: Position) {
        self.replica.resume(world, position);
        self.position = position;
    }

    /// Where the last whole image or batch that it has given ends.
    pub fn position(&self) -> Position {
        self.position
    }

    pub(crate) fn replica(&mut self) -> &mut Replica {
        &mut self.replica
    }

    /// [`TailItem::CaughtUp`] will come after every commit that was confirmed before this call.
    /// An earlier call that has yet to be answered gets no answer.
    pub fn catch_up(&mut self) {
        self.question = (self.question.0 + 1, clock::read());
        self.replica.catch_up(self.question.0);
        self.stalled_for = Some(Duration::ZERO);
    }

    /// A time that both this machine's clock and the voters' had reached at the latest
    /// [`LogTail::catch_up`]. `None` if no voter has told the time.
    pub fn asked_at(&self) -> Option<Timestamp> {
        self.time_at(self.question.1)
    }

    /// The same for this moment.
    pub(crate) fn time_now(&self) -> Option<Timestamp> {
        self.time_at(clock::read())
    }

    fn time_at(&self, asked: Clock) -> Option<Timestamp> {
        let agreed = self.replica.agreed_time()?;
        let later = agreed.at.since(asked.now).as_micros() as i64;
        let earliest = agreed.earliest + asked.now.since(agreed.at);
        Some(asked.wall.min(Timestamp(earliest.0.saturating_sub(later))))
    }

    /// Asks the writer for a record that changes nothing. A commit bears the time at which it began, so only
    /// a record of a later time proves that none up to some moment is still under way. The request may be
    /// lost, so call this until the world's time has passed that moment.
    pub fn ask_for_record(&mut self) {
        if self
            .asked_for_record
            .is_none_or(|it| it.elapsed() > RECORD_ASK_PERIOD)
        {
            self.asked_for_record = Some(Instant::now());
            let nobody = Attachment {
                node_boot: u64::from_le_bytes(worldkeep_auth::random_bytes()),
                connection: 0,
            };
            self.send_inputs(Input::Barrier(nobody).to_bytes().into());
        }
    }

    /// Passes encoded inputs toward the writer, as an edge does for its clients. They leave during
    /// [`LogTail::next`], and may be lost.
    pub fn send_inputs(&mut self, inputs: bytes::Bytes) {
        self.replica.handle(clock::now(), Event::Inputs(inputs));
    }

    /// Whether inputs may have been lost since this was last asked, and should be sent again now.
    pub fn take_route_change(&mut self) -> bool {
        std::mem::take(&mut self.has_new_route)
    }

    /// How long it has been catching up without progress. Batches are none until the voters have
    /// said where they are to end.
    pub fn stalled_for(&self) -> Duration {
        self.stalled_for.unwrap_or_default()
    }

    /// `None` if nothing came within `patience`.
    pub fn next(&mut self, patience: Duration) -> Result<Option<TailItem>, NodeError> {
        let deadline = Instant::now() + patience;
        loop {
            match self.pending.pop_front() {
                Some(Effect::Restore(step)) => {
                    self.count_images(&step)?;
                    return Ok(Some(self.note(TailItem::Image(step))));
                }
                Some(Effect::Durable(batch)) => return Ok(Some(self.note(TailItem::Batch(batch)))),
                Some(Effect::Reply { token, .. }) if token == self.question.0 => {
                    return Ok(Some(self.note(TailItem::CaughtUp)));
                }
                Some(Effect::Watermark(watermark)) => {
                    self.replica.handle(clock::now(), Event::Reached(watermark))
                }
                Some(Effect::Fatal(fatal)) => return Err(fatal.into()),
                Some(_) => {}
                None if Instant::now() > deadline => return Ok(None),
                None => self.turn(deadline),
            }
        }
    }

    /// Each chunk counts as progress, but a voter keeps a checkpoint only for so much further log.
    fn count_images(&mut self, step: &Restore) -> Result<(), NodeError> {
        match step {
            Restore::Begin { .. } if self.stalled_for.is_some() => self.images_begun += 1,
            Restore::End => self.images_begun = 0,
            _ => {}
        }
        match self.images_begun > BROKEN_IMAGES_MAX {
            true => Err(NodeError::ImagesBrokeOff(BROKEN_IMAGES_MAX)),
            false => Ok(()),
        }
    }

    fn note(&mut self, item: TailItem) -> TailItem {
        self.position = match &item {
            // The replica takes no turn while items wait, so it has nothing after the image yet.
            TailItem::Image(Restore::End) => self.replica.boundary(),
            TailItem::Batch(batch) => batch.position(),
            _ => self.position,
        };
        self.stalled_for = match item {
            TailItem::CaughtUp => None,
            TailItem::Batch(_) if self.replica.lacks_answers() => self.stalled_for,
            _ => self.stalled_for.and(Some(Duration::ZERO)),
        };
        item
    }

    /// What keeps this from being current, in words for an operator.
    pub fn waiting_for(&self) -> Option<String> {
        let answers = "two voters to say how far their logs reach; can this machine reach them?";
        let lacking = || self.replica.lacks_answers().then(|| answers.to_owned());
        self.replica.status().waiting_for.or_else(lacking)
    }

    /// No rolling restart reaches a follower, so it takes up a new certificate authority by itself.
    /// Files that are only half replaced are tried again later.
    fn follow_keys(&mut self) {
        let (known, read_at) = &mut self.keys;
        if read_at.elapsed() < KEYS_READ_PERIOD {
            return;
        }
        *read_at = Instant::now();
        let (config, me) = (&self.config, self.replica.id());
        if let Ok(keys) = WorldKeys::load(&config.keys)
            && !keys.has_authority_of(known)
            && let Ok(links) = start_links(config, keys.clone(), me, &self.poll, &self.established)
        {
            (self.links, *known) = (links, keys);
            for (peer, address) in &self.dials {
                self.links.dial(*peer, address.clone());
                self.replica.handle(clock::now(), Event::LinkDown(*peer));
            }
        }
    }

    fn perform(&mut self, op: LinkOp) {
        match &op {
            LinkOp::Dial { peer, address } => _ = self.dials.insert(*peer, address.clone()),
            LinkOp::HangUp(peer) => _ = self.dials.remove(peer),
            _ => {}
        }
        self.links.perform(op);
    }

    fn turn(&mut self, deadline: Instant) {
        self.follow_keys();
        self.replica.set_wall_clock(clock::read());
        let wake = self.replica.advance(clock::now());
        while let Some(effect) = self.replica.poll_effect() {
            match effect {
                Effect::Link(op) => self.perform(op),
                Effect::RouteChanged => self.has_new_route = true,
                effect => self.pending.push_back(effect),
            }
        }
        let now = Instant::now();
        let took = now - std::mem::replace(&mut self.turned_at, now);
        // That wait has its own end, which a command that gave up sooner would never reach.
        if self.counts_wait_for_past || !self.replica.waits_for_past() {
            self.stalled_for = self.stalled_for.map(|time| time + took.min(TURN_MAX));
        }
        let timeout = self
            .links
            .flush(now)
            .min(clock::until(wake))
            .min(deadline - now);
        if !self.pending.is_empty() {
            return;
        }
        let mut established = Vec::new();
        self.established.wait_with_sockets(
            &mut self.poll,
            &mut self.ready,
            Some(timeout),
            &mut established,
        );
        let now = Instant::now();
        established
            .into_iter()
            .for_each(|link| self.links.adopt(now, link));
        for event in self.links.read(now, &self.ready) {
            self.replica.handle(clock::now(), event);
        }
    }
}
