//! The bots of one thread, and the loop that drives them.

use super::agenda::{Agenda, Share, Task};
use super::bot::{Bot, Pending, Presence};
use super::choices::{Made, Turn};
use super::scorer::Scorer;
use super::troubles::Troubles;
use super::{Briefing, Cue, News};
use crate::random::Weighted;
use crate::tally::Counts;
use crate::timeline::Timeline;
use crate::wire::Progress;
use crate::workload::CallKind;
use anyhow::{Result, bail};
use emberfall_module::{Avatar, OFFER_LIFETIME, Offer, Stamp};
use fastrand::Rng;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::mpsc::{Receiver, Sender};
use std::time::Duration;
use worldkeep_client::{Change, ClientId, Event, Pool, Status};
use worldkeep_schema::{Outcome, Refusal, Timestamp};

const CHORES_PERIOD: Duration = Duration::from_millis(4);
const PROGRESS_PERIOD: Duration = Duration::from_secs(1);
/// The system rounds a poll's timeout up to a millisecond, so shorter waits are naps.
const NAP_MAX: Duration = Duration::from_micros(150);
/// A backlog of calls must not keep the squad from its sockets.
const TASKS_PER_ROUND: usize = 128;
const LOGINS_AT_ONCE: usize = 256;
const LOGIN_PATIENCE: Duration = Duration::from_secs(120);
/// After the last phase, the squad listens until it has heard nothing of the run for this long.
const QUIET: Duration = Duration::from_secs(1);
const DRAIN_PATIENCE: Duration = Duration::from_secs(30);
/// How many bots are asked to make a call before it becomes a move.
const VOLUNTEERS: usize = 16;
/// One offer in this many is left to expire.
const OFFERS_PER_EXPIRY: u64 = 10;
const SLOW_RECEIVE_BUFFER_BYTES: usize = 4096;

/// The bots and their sockets.
pub struct Roster {
    pub pool: Pool,
    pub bots: Vec<Bot>,
    /// By `ClientId`.
    bot_of: Vec<u32>,
    pub scorer: Scorer,
    /// Bots whose connection has ended since this was last emptied.
    pub moved: Vec<usize>,
    /// Offers that wait for the squad's next trade: when they came, and to whom.
    offers: VecDeque<(Timestamp, usize, u64)>,
    /// Received by clients that have been removed.
    retired_bytes: u64,
}

pub struct Squad<'a> {
    briefing: &'a Briefing,
    players: Range<u32>,
    cues: Receiver<Cue>,
    news: &'a Sender<News>,
    roster: Roster,
    troubles: Troubles,
    rates: Weighted,
    rng: Rng,
    /// The bots in the order in which they come online, and how many of them should be.
    by_presence: Vec<usize>,
    online: usize,
    /// Bots that are logging in or out.
    in_transit: Vec<usize>,
    next_chores: Timestamp,
    next_progress: Timestamp,
    reported: Progress,
}

impl<'a> Squad<'a> {
    pub fn new(
        briefing: &'a Briefing,
        players: Range<u32>,
        cues: Receiver<Cue>,
        news: &'a Sender<News>,
    ) -> Result<Self> {
        let plan = &briefing.plan;
        let cast = &plan.players[players.start as usize..players.end as usize];
        let mut by_presence: Vec<usize> = (0..cast.len()).collect();
        by_presence.sort_by(|a, b| cast[*a].presence.total_cmp(&cast[*b].presence));
        let roster = Roster {
            pool: Pool::new()?,
            bots: players
                .clone()
                .zip(cast)
                .map(|(id, player)| Bot::new(id, player))
                .collect(),
            bot_of: vec![0; cast.len()],
            scorer: Scorer::new(plan.workload.phases.len(), briefing.config.nodes.len()),
            moved: Vec::new(),
            offers: VecDeque::new(),
            retired_bytes: 0,
        };
        Ok(Self {
            briefing,
            cues,
            news,
            roster,
            troubles: Troubles::default(),
            rates: Weighted::new(cast.iter().map(|player| player.rate)),
            rng: plan.random("choices", players.start as usize),
            by_presence,
            online: 0,
            in_transit: Vec::new(),
            next_chores: Timestamp(0),
            next_progress: Timestamp(i64::MAX),
            reported: Progress::default(),
            players,
        })
    }

    pub fn run(mut self) -> Result<()> {
        self.log_everyone_in()?;
        _ = self.news.send(News::LoggedIn);
        let timeline = loop {
            self.listen(None)?;
            if let Some(timeline) = &self.roster.scorer.timeline {
                break timeline.clone();
            }
        };
        for phase in 0..self.briefing.plan.workload.phases.len() {
            self.play_phase(phase, &timeline)?;
        }
        self.drain(&timeline)?;
        let Roster {
            pool, bots, scorer, ..
        } = &mut self.roster;
        self.troubles.finish(scorer);
        for bot in bots {
            if bot.trouble.is_some() {
                scorer
                    .results
                    .count_reason("an unhealthy client never caught up".into(), 1);
            }
            bot.client
                .into_iter()
                .for_each(|client| bot.retire(pool.client(client), scorer));
        }
        _ = self
            .news
            .send(News::Finished(std::mem::take(&mut scorer.results)));
        // Holds the sockets open until the worker ends.
        self.cues.iter().for_each(drop);
        Ok(())
    }

    fn now(&self) -> Timestamp {
        self.roster.scorer.now
    }

    fn log_everyone_in(&mut self) -> Result<()> {
        let share = self.briefing.plan.workload.online(0).0;
        let deadline = self.briefing.clock.now() + LOGIN_PATIENCE;
        while self.bring_online(share) || !self.in_transit.is_empty() {
            self.listen(None)?;
            if let Some(complaint) = self.roster.scorer.results.evidence.complaints.first() {
                bail!("{complaint}");
            }
            if self.now() > deadline {
                bail!(
                    "players could not log in within {LOGIN_PATIENCE:?}: {:?}",
                    self.roster.scorer.results.reasons
                );
            }
        }
        Ok(())
    }

    fn play_phase(&mut self, index: usize, timeline: &Timeline) -> Result<()> {
        let plan = &self.briefing.plan;
        let (phase, (start, end)) = (&plan.workload.phases[index], timeline.span(index));
        while self.now() < start {
            self.listen(Some(start))?;
        }
        let bytes_before = self.bytes_received();
        let rng = plan.random(&format!("agenda {index}"), self.players.start as usize);
        let mut agenda = Agenda::new(&plan.workload, index, timeline, self.share(index), rng);
        let slow = self.briefing.slow[index]
            .iter()
            .filter_map(|id| self.own(*id))
            .collect();
        self.troubles.start_phase(phase, slow, &mut self.roster);
        let (online_before, online_after) = plan.workload.online(index);
        while self.now() < end || agenda.next_due().is_some_and(|due| due < timeline.end()) {
            let elapsed = (self.now().since(start).as_secs_f64() / phase.seconds).min(1.0);
            self.bring_online(online_before + (online_after - online_before) * elapsed);
            self.roster.scorer.now = self.briefing.clock.now();
            for _ in 0..TASKS_PER_ROUND {
                let Some((due, task)) = agenda.pop(self.now().min(Timestamp(timeline.end().0 - 1)))
                else {
                    break;
                };
                self.perform(task, due, phase.attack_targets as usize);
            }
            self.listen(Some(agenda.next_due().unwrap_or(end)))?;
        }
        self.bring_online(online_after);
        self.troubles.end_phase(&mut self.roster);
        self.roster.scorer.results.phases[index]
            .counts
            .payload_bytes = self.bytes_received() - bytes_before;
        Ok(())
    }

    fn own(&self, player: u32) -> Option<usize> {
        self.players
            .contains(&player)
            .then(|| (player - self.players.start) as usize)
    }

    fn share(&self, phase: usize) -> Share {
        let crowd = &self.briefing.flash[phase];
        let teleport =
            |(place, id): (usize, &u32)| Some((place as f64 / crowd.len() as f64, self.own(*id)?));
        Share {
            rate: self.rates.total(),
            fraction: self.players.len() as f64 / self.briefing.plan.players.len() as f64,
            teleports: crowd.iter().enumerate().filter_map(teleport).collect(),
        }
    }

    fn bytes_received(&self) -> u64 {
        let pool = &self.roster.pool;
        self.roster.retired_bytes
            + pool
                .ids()
                .map(|id| pool.client(id).bytes_received())
                .sum::<u64>()
    }

    fn drain(&mut self, timeline: &Timeline) -> Result<()> {
        while self.now() < timeline.end() + DRAIN_PATIENCE {
            self.listen(None)?;
            let Roster {
                pool, bots, scorer, ..
            } = &self.roster;
            let busy = |bot: &Bot| {
                !bot.calls.is_empty()
                    || bot
                        .client
                        .is_some_and(|id| pool.client(id).status() != Status::Live)
            };
            if self.now() > scorer.last_scored.max(timeline.end()) + QUIET && !bots.iter().any(busy)
            {
                break;
            }
        }
        Ok(())
    }

    /// Serves the sockets for one round, waiting no later than `until`.
    fn listen(&mut self, until: Option<Timestamp>) -> Result<()> {
        let (briefing, clock) = (self.briefing, self.briefing.clock);
        let wait = until
            .unwrap_or(self.next_chores)
            .min(self.next_chores)
            .since(clock.now());
        let Roster {
            pool,
            bots,
            bot_of,
            scorer,
            moved,
            offers,
            ..
        } = &mut self.roster;
        let (mut served, mut woke) = (None, None);
        pool.poll(
            Duration::from_millis(wait.as_millis() as u64),
            |id, client, event| {
                // One reading serves all the transactions of a frame, which are decoded in microseconds.
                if served.replace(id) != Some(id) {
                    scorer.now = clock.now();
                    woke.get_or_insert(scorer.now);
                }
                let index = bot_of[id.0] as usize;
                let bot = &mut bots[index];
                bot.handle(client, &event, scorer, briefing);
                match event {
                    Event::Disconnected { .. } | Event::Stopped(_) => moved.push(index),
                    Event::Update(update) if update.call.is_none() => {
                        if let [Change::Insert(offer)] = update.changes.of::<Offer>()
                            && offer.buyer == bot.id
                            && !offer.id.is_multiple_of(OFFERS_PER_EXPIRY)
                        {
                            offers.push_back((scorer.now, index, offer.id));
                        }
                    }
                    _ => {}
                }
            },
        )?;
        if woke.is_none() && wait < Duration::from_millis(1) {
            std::thread::sleep(wait.min(NAP_MAX));
        }
        let now = clock.now();
        scorer.now = now;
        if let Some((woke, tally)) = woke.zip(scorer.tally_at(now)) {
            tally.read_lag.record(now.since(woke));
        }
        self.follow_moves();
        self.troubles.drop_senders(&mut self.roster);
        if now >= self.next_chores {
            self.do_chores()?;
        }
        Ok(())
    }

    /// Looks after the bots whose connection has just ended.
    fn follow_moves(&mut self) {
        while let Some(index) = self.roster.moved.pop() {
            let Roster {
                pool,
                bots,
                scorer,
                retired_bytes,
                ..
            } = &mut self.roster;
            let bot = &mut bots[index];
            let Some(id) = bot.client else { continue };
            let Some(reason) = pool.client(id).stop_reason() else {
                self.troubles.rewire(bot, pool);
                continue;
            };
            if bot.presence != Presence::Leaving {
                bot.complain(format!("the client gave up: {reason}"), scorer);
            }
            *retired_bytes += pool.client(id).bytes_received();
            bot.retire(pool.client(id), scorer);
            pool.remove(id);
        }
    }

    fn do_chores(&mut self) -> Result<()> {
        self.next_chores = self.now() + CHORES_PERIOD;
        self.roster.scorer.mark();
        while let Ok(cue) = self.cues.try_recv() {
            match cue {
                Cue::Fault(notice) => self.troubles.hear(notice, &mut self.roster),
                Cue::Start(start) => {
                    self.roster.scorer.timeline =
                        Some(Timeline::new(&self.briefing.plan.workload, start));
                    self.next_progress = start + PROGRESS_PERIOD;
                }
            }
        }
        self.troubles.tend(&mut self.roster);
        self.tend_transit()?;
        if self.now() >= self.next_progress {
            self.next_progress = self.next_progress + PROGRESS_PERIOD;
            let mut counts = Counts::default();
            self.roster
                .scorer
                .results
                .phases
                .iter()
                .for_each(|tally| counts.merge(&tally.counts));
            let total = Progress::from(counts);
            _ = self.news.send(News::Progress(
                total - std::mem::replace(&mut self.reported, total),
            ));
        }
        Ok(())
    }

    /// Starts logins or logouts toward this share. Returns whether more must wait their turn.
    fn bring_online(&mut self, share: f64) -> bool {
        let presence =
            |bot: usize| self.briefing.plan.players[self.players.start as usize + bot].presence;
        while self.online > 0 && presence(self.by_presence[self.online - 1]) >= share {
            self.online -= 1;
            self.in_transit.push(self.by_presence[self.online]);
        }
        while let Some(bot) = self
            .by_presence
            .get(self.online)
            .filter(|bot| presence(**bot) < share)
        {
            if self.in_transit.len() >= LOGINS_AT_ONCE && self.roster.scorer.timeline.is_none() {
                return true;
            }
            self.in_transit.push(*bot);
            self.online += 1;
        }
        false
    }

    fn tend_transit(&mut self) -> Result<()> {
        let presence =
            |bot: usize| self.briefing.plan.players[self.players.start as usize + bot].presence;
        let first_offline = self
            .by_presence
            .get(self.online)
            .map_or(f64::INFINITY, |bot| presence(*bot));
        for index in std::mem::take(&mut self.in_transit) {
            let wanted = presence(index) < first_offline;
            let Roster {
                pool, bots, bot_of, ..
            } = &mut self.roster;
            let bot = &mut bots[index];
            match (bot.presence, wanted) {
                (Presence::Playing, true) | (Presence::Offline, false) => continue,
                (Presence::Offline, true) => {
                    let mut options = self.briefing.sockets.clone();
                    let slow = self
                        .briefing
                        .slow
                        .iter()
                        .any(|players| players.contains(&bot.id));
                    options.receive_buffer_bytes = slow.then_some(SLOW_RECEIVE_BUFFER_BYTES);
                    options.conditions = bot.link;
                    let id: ClientId = pool.add(bot.new_client(self.briefing)?, options)?;
                    bot_of[id.0] = index as u32;
                    (bot.client, bot.presence) = (Some(id), Presence::LoggingIn);
                    self.troubles.rewire(bot, pool);
                }
                (Presence::Playing, false) => bot.presence = Presence::Leaving,
                (Presence::Leaving, _) if bot.calls.is_empty() => {
                    let open = bot
                        .client
                        .filter(|id| pool.client(*id).status() == Status::Live);
                    open.into_iter().for_each(|id| pool.client_mut(id).close());
                }
                (Presence::Leaving | Presence::LoggingIn, _) => {}
            }
            self.in_transit.push(index);
        }
        Ok(())
    }

    fn perform(&mut self, task: Task, due: Timestamp, attack_targets: usize) {
        let mut call = Caller {
            squad: self,
            due,
            attack_targets,
        };
        match task {
            Task::Teleport { bot } => _ = call.by(bot, false, |turn| turn.teleport()),
            Task::HotMarket => {
                _ = call.by_anyone(|turn| turn.deal(turn.plan.hot_market(turn.bot.id)))
            }
            Task::Drop => self.troubles.owe_drop(&mut self.roster, &mut self.rng),
            Task::Call(kind) => {
                // The calls of players who are offline are never due.
                let bot = call.squad.rates.draw(&mut call.squad.rng);
                _ = call.squad.roster.bots[bot].presence != Presence::Playing
                    || (kind == CallKind::Trade && call.accept_an_offer())
                    || call.by(bot, kind == CallKind::Failing, |turn| turn.make(kind))
                    || call.by_anyone(|turn| turn.make(kind))
                    || call.by(bot, false, |turn| turn.make(CallKind::Move));
            }
        }
    }
}

/// Finds a bot for a call that is due. Each method returns whether the call was made.
struct Caller<'s, 'a> {
    squad: &'s mut Squad<'a>,
    due: Timestamp,
    attack_targets: usize,
}

impl Caller<'_, '_> {
    /// An offer is accepted by its buyer in place of the squad's next trade, so few are ever open.
    fn accept_an_offer(&mut self) -> bool {
        while let Some((came, bot, offer)) = self.squad.roster.offers.pop_front() {
            if self.due.since(came) < OFFER_LIFETIME / 2
                && self.by(bot, false, |turn| turn.accept(offer))
            {
                return true;
            }
        }
        false
    }

    fn by_anyone(&mut self, choose: impl Fn(&mut Turn) -> Made) -> bool {
        (0..VOLUNTEERS).any(|_| {
            let Squad {
                by_presence,
                online,
                rng,
                ..
            } = &mut *self.squad;
            let bot = rng.choice(&by_presence[..*online]).copied();
            bot.is_some_and(|bot| self.by(bot, false, &choose))
        })
    }

    fn by(
        &mut self,
        index: usize,
        meant_to_fail: bool,
        choose: impl FnOnce(&mut Turn) -> Made,
    ) -> bool {
        let Squad {
            briefing,
            roster,
            troubles,
            rng,
            ..
        } = &mut *self.squad;
        let bot = &mut roster.bots[index];
        let Some(id) = bot.client.filter(|_| bot.presence == Presence::Playing) else {
            return false;
        };
        let client = roster.pool.client_mut(id);
        if let Some(me) = client
            .cache()
            .table::<Avatar>()
            .get(&bot.id)
            .filter(|_| bot.calls.is_empty())
        {
            bot.place = me.place();
        }
        let to_be_dropped = troubles.owes_drop() && bot.trouble.is_none();
        let stamp = Stamp::new(self.due, bot.is_healthy() && !to_be_dropped);
        let mut turn = Turn {
            bot,
            client,
            plan: &briefing.plan,
            rng,
            stamp,
            attack_targets: self.attack_targets,
        };
        let Some(taken) = choose(&mut turn) else {
            return false;
        };

        let (call, lag) = (
            Pending {
                stamp,
                meant_to_fail,
            },
            roster.scorer.now.since(self.due),
        );
        if let Some(tally) = roster.scorer.tally_at(stamp.due(self.due)) {
            tally.counts.calls_due += 1;
            tally.send_lag.record(lag);
        }
        match taken {
            Ok(()) => bot.calls.push_back(call),
            // The client has as many calls waiting as it will hold.
            Err(_) => bot.settle(
                call,
                Some(&Outcome::Refused(Refusal::Cancelled)),
                &mut roster.scorer,
            ),
        }
        if to_be_dropped {
            troubles.drop_after_sending(index, roster);
        }
        true
    }
}
