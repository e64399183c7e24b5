//! An edge with no clients and no state, which hands what it receives to its caller.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use worldkeep_auth::WorldKeys;
use worldkeep_cluster::{DurableBatch, Effect, Event, Replica, Restore};
use worldkeep_config::NodeConfig;
use worldkeep_net::{Established, LinkSettings, Links, Mailbox};

use crate::start::cluster_config;
use crate::{NodeError, clock};

/// The next piece of a world's history.
#[derive(Clone, Debug)]
pub enum Followed {
    /// The history starts with an image. Another follows if this falls behind what the voters keep.
    Image(Restore),
    Batch(DurableBatch),
    /// Answers [`Follower::catch_up`].
    CaughtUp,
}

/// Follows a world through failovers, on the thread that calls [`Follower::next`].
pub struct Follower {
    replica: Replica,
    links: Links,
    poll: Poll,
    ready: Events,
    established: Arc<Mailbox<Established>>,
    /// What the caller has yet to take. It is bounded, since marks are answered only when reached.
    pending: VecDeque<Effect>,
}

/// Starts to follow the voters in `config`, which may be any node's. It listens on nothing.
pub fn follow(config: &NodeConfig) -> Result<Follower, NodeError> {
    let keys = WorldKeys::load(&config.keys).map_err(NodeError::Keys)?;
    let replica = Replica::edge(cluster_config(config), None)?;
    let poll = Poll::new()?;
    let established = Mailbox::for_poll(&poll)?;
    let mailbox = Arc::clone(&established);
    let settings = LinkSettings {
        me: replica.id(),
        keys,
        encryption: config.peers.tls,
        listener: None,
    };
    let links = Links::start(settings, poll.registry(), move |link| mailbox.send(link))?;
    Ok(Follower {
        replica,
        links,
        poll,
        ready: Events::with_capacity(64),
        established,
        pending: VecDeque::new(),
    })
}

impl Follower {
    /// Makes the first image the oldest that a voter holds. It must come before the first `next`.
    pub fn start_from_oldest_checkpoint(&mut self) {
        self.replica.start_from_oldest_checkpoint();
    }

    /// [`Followed::CaughtUp`] will come after every commit that was confirmed before this call.
    pub fn catch_up(&mut self) {
        self.replica.catch_up(0);
    }

    /// `None` if nothing came within `patience`.
    pub fn next(&mut self, patience: Duration) -> Result<Option<Followed>, NodeError> {
        let deadline = Instant::now() + patience;
        loop {
            match self.pending.pop_front() {
                Some(Effect::Restore(step)) => return Ok(Some(Followed::Image(step))),
                Some(Effect::Durable(batch)) => return Ok(Some(Followed::Batch(batch))),
                Some(Effect::Reply { .. }) => return Ok(Some(Followed::CaughtUp)),
                Some(Effect::Mark(mark)) => self.replica.handle(clock::now(), Event::Reached(mark)),
                Some(Effect::Fatal(fatal)) => return Err(fatal.into()),
                Some(_) => {}
                None if Instant::now() > deadline => return Ok(None),
                None => self.turn(deadline),
            }
        }
    }

    /// What keeps this from being current, in words for an operator.
    pub fn waiting_for(&self) -> Option<String> {
        self.replica.status().waiting_for
    }

    fn turn(&mut self, deadline: Instant) {
        let wake = self.replica.advance(clock::now());
        while let Some(effect) = self.replica.poll_effect() {
            match effect {
                Effect::Send { to, lane, message } => self.links.send(to, lane, &message),
                Effect::Dial { peer, address } => self.links.dial(peer, address),
                Effect::HangUp(peer) => self.links.hang_up(peer),
                effect => self.pending.push_back(effect),
            }
        }
        let now = Instant::now();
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
