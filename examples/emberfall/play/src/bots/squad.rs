//! The bots of one thread, and the loop that drives them.

use super::agenda::{Agenda, Share};
use super::attendance::Attendance;
use super::bot::Bot;
use super::caller::Caller;
use super::roster::Roster;
use super::troubles::{Lookout, Troubles};
use super::{Briefing, Cue, News};
use crate::random::Weighted;
use crate::tally::Counts;
use crate::timeline::Timeline;
use crate::wire::Progress;
use anyhow::{Result, bail};
use fastrand::Rng;
use std::ops::Range;
use std::sync::mpsc::{Receiver, Sender};
use std::time::Duration;
use worldkeep_client::{Pool, Status};
use worldkeep_schema::{Offset, Timestamp};

const CHORES_PERIOD: Duration = Duration::from_millis(4);
const FRAME_BUDGET: Duration = Duration::from_millis(2);
const PROGRESS_PERIOD: Duration = Duration::from_secs(1);
/// A backlog of calls must not keep the squad from its sockets.
const TASKS_PER_ROUND: usize = 128;
const LOGINS_AT_ONCE: usize = 256;
const LOGIN_PATIENCE: Duration = Duration::from_secs(120);
/// After the last phase, the squad listens until it has heard nothing of the run for this long.
const QUIET: Duration = Duration::from_secs(1);
const DRAIN_PATIENCE: Duration = Duration::from_secs(30);
/// Of a stepwise run's clock.
const STEP: Duration = Duration::from_millis(200);

pub struct Squad<'a> {
    briefing: &'a Briefing,
    players: Range<u32>,
    cues: Receiver<Cue>,
    news: &'a Sender<News>,
    roster: Roster,
    troubles: Troubles,
    rates: Weighted,
    rng: Rng,
    attendance: Attendance,
    /// Stays at zero unless the bots play as game loops.
    frame_start: Timestamp,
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
        Ok(Self {
            briefing,
            cues,
            news,
            roster: Roster::new(plan, players.clone(), briefing.config.nodes.len())?,
            troubles: Troubles::default(),
            rates: Weighted::new([]),
            rng: plan.random("choices", players.start as usize),
            attendance: Attendance::new(cast),
            frame_start: Timestamp(0),
            next_chores: Timestamp(0),
            next_progress: Timestamp(i64::MAX),
            reported: Progress::default(),
            players,
        })
    }

    pub fn run(mut self) -> Result<()> {
        self.log_everyone_in()?;
        // The first reading is slow, and would be scored.
        self.roster.pool.traffic();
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
        self.roster.scorer.playing = None;
        let played_until = self.roster.scorer.newest_offset();
        self.drain(&timeline, played_until)?;
        let Roster {
            pool, bots, scorer, ..
        } = &mut self.roster;
        self.troubles.finish(scorer);
        for bot in bots {
            if !has_caught_up(bot, pool, played_until) {
                scorer.results.evidence.left_behind.push(bot.id);
            }
            bot.client
                .into_iter()
                .for_each(|client| bot.retire(pool.client(client), scorer));
        }
        _ = self
            .news
            .send(News::Finished(std::mem::take(&mut scorer.results).into()));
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
        while !self.attendance.aim_at(share, LOGINS_AT_ONCE) {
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
        self.roster.scorer.playing = Some(index);
        for bot in &mut self.roster.bots {
            bot.calm = plan.is_calm(index, bot.id);
        }
        self.rates = Weighted::new(self.roster.bots.iter().map(|bot| {
            plan.players[bot.id as usize].rate * if bot.calm { 1.0 } else { phase.rate }
        }));
        let (bytes_before, wire_before) =
            (self.roster.bytes_received(), self.roster.pool.traffic());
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
            self.attendance.aim_at(
                online_before + (online_after - online_before) * elapsed,
                usize::MAX,
            );
            self.roster.scorer.now = self.briefing.clock.now();
            for _ in 0..TASKS_PER_ROUND {
                let Some((due, task)) = agenda.pop(self.now().min(Timestamp(timeline.end().0 - 1)))
                else {
                    break;
                };
                // A game loop makes a call at the start of a frame, whatever led to it.
                let due = due.max(self.frame_start.min(Timestamp(timeline.end().0 - 1)));
                let caller = Caller {
                    plan,
                    roster: &mut self.roster,
                    troubles: &mut self.troubles,
                    rates: &self.rates,
                    online: self.attendance.online(),
                    rng: &mut self.rng,
                    attack_targets: phase.attack_targets as usize,
                    due,
                    calm: false,
                };
                caller.perform(task);
            }
            self.listen(Some(agenda.next_due().unwrap_or(end)))?;
        }
        // A squad that has stood still would race through the next phases without the players who
        // log in during this one. So they get as long as the squad is late.
        let patience_end = self.now() + self.now().since(end).min(end.since(start));
        while !self.attendance.aim_at(online_after, usize::MAX) && self.now() < patience_end {
            self.listen(Some(patience_end))?;
        }
        self.troubles.end_phase(&mut self.roster);
        let (bytes, wire) = (self.roster.bytes_received(), self.roster.pool.traffic());
        let datagram_users = self.roster.datagram_users();
        let counts = &mut self.roster.scorer.results.phases[index].counts;
        counts.payload_bytes = bytes - bytes_before;
        counts.wire_bytes = wire.bytes - wire_before.bytes;
        counts.packets = wire.packets - wire_before.packets;
        counts.packets_sent = wire.packets_sent - wire_before.packets_sent;
        counts.players_on_datagrams = datagram_users;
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

    fn drain(&mut self, timeline: &Timeline, played_until: Offset) -> Result<()> {
        let lateness = self.now().since(timeline.end());
        if lateness >= DRAIN_PATIENCE {
            self.roster.scorer.results.evidence.complaints.push(format!(
                "the bots made their last calls {} s late, which left no time for outcomes",
                lateness.as_secs()
            ));
        }
        while self.now() < timeline.end() + DRAIN_PATIENCE {
            self.listen(None)?;
            let Roster {
                pool, bots, scorer, ..
            } = &self.roster;
            let busy = |bot: &Bot| !bot.calls.is_empty() || !has_caught_up(bot, pool, played_until);
            let is_quiet = self.now() > scorer.last_scored.max(timeline.end()) + QUIET;
            if is_quiet && !self.troubles.is_recovering() && !bots.iter().any(busy) {
                return Ok(());
            }
        }
        self.tell_late_from_lost()
    }

    /// A call that still waits has failed the run. Listening for as long as outcomes keep coming only
    /// shows whether its own was late or lost.
    fn tell_late_from_lost(&mut self) -> Result<()> {
        let waiting =
            |squad: &Self| -> usize { squad.roster.bots.iter().map(|bot| bot.calls.len()).sum() };
        let overdue = waiting(self);
        let (mut left, mut heard_at) = (overdue, self.now());
        while left > 0 && self.now() < heard_at + DRAIN_PATIENCE {
            self.listen(None)?;
            if waiting(self) < left {
                (left, heard_at) = (waiting(self), self.now());
            }
        }
        if let late @ 1.. = overdue - left {
            self.roster.scorer.results.evidence.complaints.push(format!(
                "{late} calls ended only over {DRAIN_PATIENCE:?} after the last phase"
            ));
        }
        Ok(())
    }

    /// Serves the sockets for one round, waiting no later than `until`.
    fn listen(&mut self, until: Option<Timestamp>) -> Result<()> {
        let clock = &self.briefing.clock;
        let wait = until
            .unwrap_or(self.next_chores)
            .min(self.next_chores)
            .since(clock.now());
        match self.briefing.frame_period {
            Some(period) => self.play_frame(period)?,
            None => _ = self.roster.serve(wait, self.briefing)?,
        }
        while let Some(bot) = self.roster.next_to_reconnect() {
            self.troubles.rewire(bot, &mut self.roster);
        }
        let is_stopped = self.now() >= clock.stops_at();
        if self.now() >= self.next_chores || is_stopped {
            self.do_chores()?;
        }
        // A dropped client looks live until it is next served, and the chores would believe that.
        self.troubles.drop_senders(&mut self.roster);
        if is_stopped
            && until.is_none_or(|next_task| next_task > self.now())
            && self.attendance.is_reached()
            && !self.roster.bots.iter().any(Bot::awaits_cluster)
        {
            clock.stop_at(self.now() + STEP);
        }
        Ok(())
    }

    /// Sends what this frame has asked for, sleeps until the next, and reads all that has come by then.
    fn play_frame(&mut self, period: Duration) -> Result<()> {
        self.roster.serve(Duration::ZERO, self.briefing)?;
        let (clock, period) = (&self.briefing.clock, period.as_micros() as i64);
        // Each squad has its own rhythm, as each player's machine would.
        let shift = (crate::random::mix(self.players.start.into()) % period as u64) as i64;
        self.frame_start = Timestamp(((clock.now().0 - shift) / period + 1) * period + shift);
        clock.sleep_until(self.frame_start);
        // A frame can be longer than the warning of a fault, whose victims would pass for healthy.
        self.take_cues();
        let deadline = self.frame_start + FRAME_BUDGET;
        while self.roster.serve(Duration::ZERO, self.briefing)? && clock.now() < deadline {}
        Ok(())
    }

    fn take_cues(&mut self) {
        while let Ok(cue) = self.cues.try_recv() {
            match cue {
                Cue::Fault(notice) => self.troubles.hear(notice, &mut self.roster),
                Cue::Start(start) => {
                    self.roster.scorer.timeline =
                        Some(Timeline::new(&self.briefing.plan.workload, start));
                    self.next_progress = start + PROGRESS_PERIOD;
                    if self.briefing.stepwise {
                        self.briefing.clock.stop_at(start);
                        self.roster.scorer.now = self.briefing.clock.now();
                        self.next_chores = self.now();
                    }
                    if let Some(loss) = &self.briefing.loss {
                        let urls = &self.briefing.config.nodes;
                        let nodes =
                            (0..urls.len()).filter(|node| loss.nodes.contains(&urls[*node]));
                        self.troubles.lookout = Some(Lookout {
                            from: start + loss.after,
                            nodes: nodes.collect(),
                            primary: loss.primary,
                        });
                    }
                }
            }
        }
    }

    fn do_chores(&mut self) -> Result<()> {
        self.next_chores = self.now() + CHORES_PERIOD;
        self.roster.scorer.mark();
        self.take_cues();
        self.troubles.tend(&mut self.roster);
        self.attendance
            .tend(&mut self.roster, &self.troubles, self.briefing)?;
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
}

fn has_caught_up(bot: &Bot, pool: &Pool, offset: Offset) -> bool {
    let client = bot.client.map(|id| pool.client(id));
    client.is_none_or(|client| client.status() == Status::Live && client.offset() >= offset)
}
