//! A squad's bots, joined to their sockets.

use super::Briefing;
use super::bot::{Bot, Presence};
use super::scorer::Scorer;
use crate::plan::Plan;
use anyhow::Result;
use emberfall_module::Offer;
use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::Duration;
use worldkeep_client::{Change, Event, Pool, Update};
use worldkeep_schema::Timestamp;

/// The system rounds a poll's timeout up to a millisecond, so shorter waits are naps.
const NAP_MAX: Duration = Duration::from_micros(150);
const BUSY_FOR: Duration = Duration::from_millis(2);
/// A large squad lets frames gather, since many are cheaper to read than one. The wait is scored.
const ROUND_PER_BOT: Duration = Duration::from_nanos(200);
const ROUND_MAX: Duration = Duration::from_micros(500);
/// One offer in this many is left to expire.
const OFFERS_PER_EXPIRY: u64 = 10;
const SLOW_RECEIVE_BUFFER_BYTES: usize = 4096;

pub struct Roster {
    pub pool: Pool,
    pub bots: Vec<Bot>,
    pub scorer: Scorer,
    /// Offers that wait for the squad's next trade: when each came, to which bot, and its id.
    pub offers: VecDeque<(Timestamp, usize, u64)>,
    /// By `ClientId`.
    bot_of: Vec<u32>,
    /// Bots whose connection has ended.
    disconnected: Vec<usize>,
    /// Received by clients that have been removed.
    retired_bytes: u64,
    /// When any bot last had news.
    heard_at: Timestamp,
}

impl Roster {
    pub fn new(plan: &Plan, players: Range<u32>, nodes: usize) -> Result<Self> {
        Ok(Self {
            pool: Pool::new()?,
            bot_of: vec![0; players.len()],
            bots: players
                .map(|id| Bot::new(id, &plan.players[id as usize]))
                .collect(),
            scorer: Scorer::new(plan.workload.phases.len(), nodes),
            offers: VecDeque::new(),
            disconnected: Vec::new(),
            retired_bytes: 0,
            heard_at: Timestamp(0),
        })
    }

    pub fn log_in(&mut self, index: usize, briefing: &Briefing) -> Result<()> {
        let bot = &mut self.bots[index];
        let mut options = briefing.sockets.clone();
        // A socket cannot take back a window that it has offered, so it starts with a small one.
        let slow = briefing
            .slow
            .iter()
            .any(|players| players.contains(&bot.id));
        options.receive_buffer_bytes = slow.then_some(SLOW_RECEIVE_BUFFER_BYTES);
        options.conditions = bot.link;
        options.websocket_only = !briefing.with_datagrams.contains(&bot.id);
        options.loopback_source = Some(Ipv4Addr::new(127, 0, 1, (bot.id % 250 + 1) as u8));
        let id = self.pool.add(bot.new_client(briefing)?, options)?;
        self.pool.prefetch_for(id, bot);
        self.bot_of[id.0] = index as u32;
        (bot.client, bot.presence) = (Some(id), Presence::LoggingIn);
        bot.login_began = briefing.clock.now();
        bot.connecting_since = self.scorer.playing;
        Ok(())
    }

    /// Serves the sockets for one round, waiting no longer than `wait` for them. Returns whether
    /// any bot had news.
    pub fn serve(&mut self, wait: Duration, briefing: &Briefing) -> Result<bool> {
        let (scorer, clock) = (&mut self.scorer, &briefing.clock);
        let (mut served, mut woke) = (None, None);
        let began = scorer.now;
        // On loopback the sender pays for waking a reader, which no server does for a real player.
        // So while frames come thick and fast, the bots nap between rounds instead of waiting.
        let whole_milliseconds = match scorer.now.since(self.heard_at) < BUSY_FOR {
            true => Duration::ZERO,
            false => Duration::from_millis(wait.as_millis() as u64),
        };
        self.pool.poll(whole_milliseconds, |id, client, event| {
            let index = self.bot_of[id.0] as usize;
            let bot = &mut self.bots[index];
            // One reading serves all the transactions of a frame, which are decoded in microseconds.
            if served.replace(id) != Some(id) {
                scorer.now = clock.now();
                woke.get_or_insert(scorer.now);
            }
            bot.handle(client, &event, scorer, briefing);
            match event {
                Event::Disconnected { .. } | Event::Stopped(_) => self.disconnected.push(index),
                Event::Update(update) => self.offers.extend(
                    offer_to_accept(&update, bot.id).map(|offer| (scorer.now, index, offer)),
                ),
                _ => {}
            }
        })?;
        if whole_milliseconds.is_zero() && !wait.is_zero() {
            let round = (ROUND_PER_BOT * self.bots.len() as u32).min(ROUND_MAX);
            let rest = (began + round).since(clock.now());
            std::thread::sleep(woke.map_or(wait.min(NAP_MAX).max(rest), |_| rest));
        }
        let now = clock.now();
        scorer.now = now;
        self.heard_at = woke.unwrap_or(self.heard_at);
        if let Some((woke, tally)) = woke.zip(scorer.tally_at(now)) {
            tally.read_lag.record(now.since(woke));
        }
        Ok(woke.is_some())
    }

    /// A bot that has lost its connection and is making another. Those whose client has stopped
    /// for good are retired on the way.
    pub fn next_to_reconnect(&mut self) -> Option<usize> {
        loop {
            let index = self.disconnected.pop()?;
            let bot = &mut self.bots[index];
            let Some(id) = bot.client else { continue };
            let client = self.pool.client(id);
            let Some(reason) = client.stop_reason() else {
                return Some(index);
            };
            if bot.presence != Presence::Leaving {
                bot.complain(format!("the client gave up: {reason}"), &mut self.scorer);
            }
            self.retired_bytes += client.bytes_received();
            bot.retire(client, &mut self.scorer);
            self.pool.remove(id);
        }
    }

    pub fn datagram_users(&self) -> u64 {
        self.pool
            .ids()
            .filter(|&id| self.pool.uses_datagrams(id))
            .count() as u64
    }

    pub fn bytes_received(&self) -> u64 {
        let clients = self.pool.ids().map(|id| self.pool.client(id));
        self.retired_bytes + clients.map(|client| client.bytes_received()).sum::<u64>()
    }
}

#[inline]
fn offer_to_accept(update: &Update, player: u32) -> Option<u64> {
    let [Change::Insert(offer)] = update.changes.of::<Offer>() else {
        return None;
    };
    (offer.buyer == player && !offer.id.is_multiple_of(OFFERS_PER_EXPIRY)).then_some(offer.id)
}
