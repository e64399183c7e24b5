//! Which node to try next, and when.
//!
//! The first retry is at once. It goes where the lost node had said, or to a random other node, so
//! that its clients spread out. Later ones go round the list, with a growing, jittered delay. That spares nodes which
//! answer, so those that cannot be reached are passed over, and cost one delay a round.
//! A long delay is spent at the node, which holds the Hello in case it starts to serve.

use crate::Config;
use std::time::Duration;
use worldkeep_protocol::HELLO_HOLD;
use worldkeep_schema::Moment;

const FIRST_DELAY: Duration = Duration::from_millis(40);
const CONNECT_PATIENCE_MIN: Duration = Duration::from_millis(100);
/// A session shorter than this counts as a failure, or a node that takes clients only to drop
/// them would be hammered.
const STABLE_AFTER: Duration = Duration::from_secs(1);
/// Timeouts grow up to this factor, so that a slow link gets through in the end. They grow only
/// once as many attempts have timed out as there are nodes: one dead node must stay cheap.
const PATIENCE_MAX: u32 = 4;

pub(crate) struct Dialer {
    pub node: usize,
    pub preferred: Option<usize>,
    /// Whether the last connection ended by its node's fault before it was live.
    pub was_turned_away: bool,
    pub last_failed_move: Option<usize>,
    /// Where the last live node has said to go if it is lost, best last. Each is tried once.
    fallbacks: Vec<usize>,
    node_count: usize,
    failures: u32,
    timeouts: u32,
    delays: u32,
    /// Attempts in a row that reached no node, counting the one under way until it does.
    unreached: usize,
    live_since: Option<Moment>,
    /// When the latest Hello was sent, if its node may hold it.
    held_since: Option<Moment>,
    /// Set from when a live node falls silent until another is live.
    connect_patience: Option<Duration>,
    pub delay_max: Duration,
    random: fastrand::Rng,
}

impl Dialer {
    pub fn new(config: &Config) -> Self {
        let mut random = config
            .seed
            .map_or_else(fastrand::Rng::new, fastrand::Rng::with_seed);
        let node_count = config.nodes.len().max(1);
        let start = config
            .preferred_node
            .unwrap_or_else(|| random.u32(..) as usize);
        Dialer {
            node: start % node_count,
            preferred: config.preferred_node,
            was_turned_away: false,
            last_failed_move: None,
            fallbacks: Vec::new(),
            node_count,
            failures: 0,
            timeouts: 0,
            delays: 0,
            unreached: 1,
            live_since: None,
            held_since: None,
            connect_patience: None,
            // With no delay at all, a connection that fails at once would never let the driver go.
            delay_max: config.retry_delay_max.max(Duration::from_millis(1)),
            random,
        }
    }

    /// Returns whether the node may hold the Hello.
    pub fn opened(&mut self, now: Moment) -> bool {
        self.unreached = 0;
        let may_hold = self.live_since.is_none() && self.delay(self.delays) > HELLO_HOLD * 2 / 3;
        self.held_since = may_hold.then_some(now);
        may_hold
    }

    fn delay(&self, doublings: u32) -> Duration {
        (FIRST_DELAY * (1 << doublings)).min(self.delay_max)
    }

    pub fn live(&mut self, now: Moment) {
        self.live_since.get_or_insert(now);
        self.connect_patience = None;
        self.fallbacks.retain(|&at| at != self.node);
    }

    pub fn note_fallbacks(&mut self, listed: &[String], named: &[String]) {
        let find = |name: &String| {
            (0..listed.len()).find(|&at| at != self.node && is_named(&listed[at], name))
        };
        self.fallbacks = named.iter().rev().filter_map(find).collect();
        self.fallbacks.dedup();
    }

    /// The node to ask about the present one, which may be a balancer.
    pub fn choose_fallback(&mut self) -> usize {
        let any = self.random_other();
        self.fallbacks.last().copied().unwrap_or(any)
    }

    fn random_other(&mut self) -> usize {
        (self.node + self.random.u32(1..self.node_count.max(2) as u32) as usize) % self.node_count
    }

    /// For a node that has accepted the client in place of its lost one.
    pub fn left_lost_node(&mut self, now: Moment, next: usize) {
        let fallbacks = std::mem::take(&mut self.fallbacks);
        self.lost(now, true);
        self.fallbacks = fallbacks.into_iter().filter(|&at| at != next).collect();
        self.node = next;
    }

    /// Other nodes may have gone with it, as when a zone is lost. A machine accepts a connection
    /// within a round trip however busy its node is, so each can be passed over quickly, once.
    pub fn fell_silent(&mut self, round_trip: Duration) {
        self.connect_patience = Some(CONNECT_PATIENCE_MIN + 3 * round_trip);
    }

    pub fn connect_patience(&self) -> Option<Duration> {
        (self.connect_patience).filter(|_| (self.failures as usize) < self.node_count)
    }

    pub fn patience(&self) -> u32 {
        (1 + self.timeouts / self.node_count as u32).min(PATIENCE_MAX)
    }

    pub fn timed_out(&mut self) {
        self.timeouts = self.timeouts.saturating_add(1);
    }

    pub fn forget_failures(&mut self) {
        (self.failures, self.timeouts, self.delays) = (0, 0, 0);
    }

    /// The first of the `named` nodes that the game has listed, or else any other. The present one
    /// may be a balancer, so it is tried if there is no other.
    pub fn choose_for_move(&mut self, listed: &[String], named: &[String]) -> usize {
        let mut others = Vec::from_iter((0..listed.len()).filter(|&at| at != self.node));
        if let (Some(failed), 2..) = (self.last_failed_move.take(), others.len()) {
            others.retain(|&at| at != failed);
        }
        self.random.shuffle(&mut others);
        let find = |name: &String| (others.iter()).find(|&&at| is_named(&listed[at], name));
        *(named.iter().find_map(find).or(others.first())).unwrap_or(&self.node)
    }

    /// Picks the next node, and returns when to try it.
    pub fn lost(&mut self, now: Moment, node_at_fault: bool) -> Moment {
        self.was_turned_away = node_at_fault && self.live_since.is_none();
        if (self.live_since.take()).is_some_and(|since| now.since(since) >= STABLE_AFTER) {
            self.forget_failures();
        }
        let next = match (node_at_fault, self.failures) {
            (false, _) => self.preferred.unwrap_or(self.node),
            (true, _) if let Some(named) = self.fallbacks.pop() => named,
            (true, 0) => self.random_other(),
            (true, _) => self.node + 1,
        };
        self.node = next % self.node_count;
        self.failures = self.failures.saturating_add(1);
        let is_passed_over = !self.unreached.is_multiple_of(self.node_count);
        self.unreached += 1;
        let since = self.held_since.take().unwrap_or(now);
        if self.failures == 1 {
            return now;
        }
        let doublings = if is_passed_over { 0 } else { self.delays };
        self.delays = (self.delays + u32::from(!is_passed_over)).min(16);
        now.max(since + self.delay(doublings).mul_f64(0.5 + self.random.f64() / 2.0))
    }
}

fn is_named(url: &str, name: &str) -> bool {
    let rest = url.split_once("://").map_or(url, |(_, rest)| rest);
    rest.split(['/', '?'])
        .next()
        .unwrap_or(rest)
        .eq_ignore_ascii_case(name)
}
