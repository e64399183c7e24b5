//! The troubles that a workload or a fault brings on a squad's bots, and their recovery.
//!
//! Only this file makes a bot unhealthy. One that the cluster drops stays in the score.

use super::bot::{Presence, Trouble};
use super::roster::Roster;
use super::scorer::Scorer;
use crate::latency::Latencies;
use crate::wire::{Notice, Recovery};
use crate::workload::Phase;
use fastrand::Rng;
use std::time::Duration;
use worldkeep_client::Status;
use worldkeep_schema::Timestamp;

/// A node that has delivered nothing for this long, when it is expected to be lost, has been.
const LOST_AFTER: Duration = Duration::from_millis(150);
/// How often to look for bots that have moved to such a node.
const ARRIVALS_PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Troubles {
    /// The bots that have a trouble.
    troubled: Vec<usize>,
    slow: Vec<usize>,
    stall: Duration,
    /// Whether the next bot to make a call loses its socket.
    owes_drop: bool,
    dropping: Vec<usize>,
    fault: Option<Fault>,
    pub lookout: Option<Lookout>,
}

/// Watches for a fault of which no notice will come.
#[derive(Clone)]
pub struct Lookout {
    pub from: Timestamp,
    /// Those to which bots connect.
    pub nodes: Vec<usize>,
    pub primary: bool,
}

struct Fault {
    nodes: Vec<usize>,
    at: Option<Timestamp>,
    cut_off: bool,
    /// The hit nodes' bots that are not live again yet, and when each of the others was.
    victims: Vec<usize>,
    live_at: Vec<(usize, Timestamp)>,
    next_look_for_arrivals: Timestamp,
}

impl Troubles {
    pub fn start_phase(&mut self, phase: &Phase, slow: Vec<usize>, roster: &mut Roster) {
        (self.slow, self.stall) = (slow, Duration::from_secs_f64(phase.slow_seconds));
        if phase.reconnect_all {
            (0..roster.bots.len()).for_each(|bot| self.drop_socket(bot, roster));
        }
    }

    pub fn end_phase(&mut self, roster: &mut Roster) {
        for index in std::mem::take(&mut self.slow) {
            if let Some(Trouble::Stalled { until }) = &mut roster.bots[index].trouble {
                *until = roster.scorer.now;
            }
        }
    }

    fn afflict(&mut self, index: usize, trouble: Trouble, roster: &mut Roster) {
        if roster.bots[index].trouble.replace(trouble).is_none() {
            self.troubled.push(index);
        }
    }

    /// A socket is to be dropped, if possible with a call in flight.
    pub fn owe_drop(&mut self, roster: &mut Roster, rng: &mut Rng) {
        // If no call has come since the last one was owed, waiting for one would lower the rate.
        if std::mem::replace(&mut self.owes_drop, true) {
            self.drop_socket(rng.usize(..roster.bots.len()), roster);
        }
    }

    pub fn owes_drop(&self) -> bool {
        self.owes_drop
    }

    pub fn drop_after_sending(&mut self, index: usize, roster: &mut Roster) {
        self.owes_drop = false;
        self.afflict(
            index,
            Trouble::CatchingUp {
                since: roster.scorer.now,
            },
            roster,
        );
        self.dropping.push(index);
    }

    /// Call this when what the bots had to send has gone out.
    pub fn drop_senders(&mut self, roster: &mut Roster) {
        while let Some(index) = self.dropping.pop() {
            self.drop_socket(index, roster);
        }
    }

    fn drop_socket(&mut self, index: usize, roster: &mut Roster) {
        let bot = &roster.bots[index];
        if let Some(id) = bot.client.filter(|_| bot.presence == Presence::Playing) {
            if !matches!(bot.trouble, Some(Trouble::Stalled { .. } | Trouble::Doomed)) {
                self.afflict(
                    index,
                    Trouble::CatchingUp {
                        since: roster.scorer.now,
                    },
                    roster,
                );
            }
            roster.pool.client_mut(id).reconnect();
        }
    }

    /// Ends stalls that are over, notices who has caught up, and stalls the slow ones again.
    pub fn tend(&mut self, roster: &mut Roster) {
        self.look_out(roster);
        let Roster {
            pool, bots, scorer, ..
        } = roster;
        let now = scorer.now;
        self.troubled.retain(|index| {
            let bot = &mut bots[*index];
            match bot.client.zip(bot.trouble) {
                Some((id, Trouble::Stalled { until })) if until <= now => {
                    pool.set_reading(id, true);
                    bot.trouble = Some(Trouble::CatchingUp { since: now });
                }
                Some((id, Trouble::CatchingUp { since })) => {
                    let client = pool.client(id);
                    if client.status() == Status::Live
                        && scorer.is_live(client.offset(), since, bot.link.round_trip)
                    {
                        bot.trouble = None;
                        if let Some(tally) = scorer.tally_at(since) {
                            tally.catch_ups.record(now.since(since));
                        }
                    }
                }
                _ => {}
            }
            bot.trouble.is_some()
        });
        if let Some(fault) = &mut self.fault {
            for bot in fault
                .victims
                .extract_if(.., |bot| bots[*bot].trouble.is_none())
            {
                fault.live_at.push((bot, now));
            }
        }
        for slow in 0..self.slow.len() {
            let index = self.slow[slow];
            let bot = &roster.bots[index];
            if let Some(id) = bot
                .client
                .filter(|_| bot.trouble.is_none() && bot.presence == Presence::Playing)
            {
                roster.pool.set_reading(id, false);
                self.afflict(
                    index,
                    Trouble::Stalled {
                        until: now + self.stall,
                    },
                    roster,
                );
            }
        }
    }

    /// Takes the last delivery before a silence for the time of the fault. A silence is known only
    /// afterwards, so the recovery is timed from each delivery until another comes.
    fn look_out(&mut self, roster: &mut Roster) {
        let Some(Lookout { nodes, primary, .. }) =
            (self.lookout.clone()).filter(|lookout| lookout.from <= roster.scorer.now)
        else {
            return;
        };
        if self.fault.is_none() {
            self.expect(nodes.clone(), false, roster);
        }
        let now = roster.scorer.now;
        if (self.fault.as_ref()).is_some_and(|fault| fault.next_look_for_arrivals <= now) {
            self.doom_players(roster);
        }
        let Roster {
            pool, bots, scorer, ..
        } = roster;
        let Some(fault) = &mut self.fault else { return };
        let of_any = scorer.last_heard.iter().copied().max().unwrap_or_default();
        let all_are_silent = primary && now.since(of_any) > LOST_AFTER;
        let at = match all_are_silent {
            true => of_any,
            false => (nodes.iter().map(|node| scorer.last_heard[*node]).max()).unwrap_or_default(),
        };
        scorer.suspect_fault(at);
        // These left a node that still served.
        for (bot, _) in fault.live_at.extract_if(.., |(_, live)| *live <= at) {
            bots[bot].was_hit = fault.victims.contains(&bot);
        }
        for index in &fault.victims {
            let bot = &mut bots[*index];
            let has_left = |id| !nodes.contains(&pool.client(id).node());
            if bot.trouble == Some(Trouble::Doomed) && bot.client.is_some_and(has_left) {
                bot.trouble = Some(Trouble::CatchingUp { since: at });
            }
        }
        // A node that only stalls keeps its players.
        let is_lost = all_are_silent || (now.since(at) > LOST_AFTER && !fault.live_at.is_empty());
        if is_lost && scorer.tally_at(at + LOST_AFTER).is_some() {
            if all_are_silent {
                scorer.start_outage(at);
            }
            self.lookout = None;
            self.hear(Notice::Hit { at, cut_off: false }, roster);
        }
    }

    pub fn hear(&mut self, notice: Notice, roster: &mut Roster) {
        match (notice, &mut self.fault) {
            (
                Notice::Coming {
                    first,
                    end,
                    primary,
                },
                _,
            ) => self.expect((first as usize..end as usize).collect(), primary, roster),
            (Notice::Hit { at, cut_off }, Some(fault)) => {
                (fault.at, fault.cut_off) = (Some(at), cut_off);
                roster.scorer.fault_struck(at);
                for bot in &mut roster.bots {
                    let doomed = bot
                        .trouble
                        .as_mut()
                        .filter(|trouble| **trouble == Trouble::Doomed);
                    doomed
                        .into_iter()
                        .for_each(|trouble| *trouble = Trouble::CatchingUp { since: at });
                }
            }
            (Notice::Healed, Some(fault)) => fault.cut_off = false,
            (_, None) => {}
        }
        (0..roster.bots.len()).for_each(|bot| self.rewire(bot, roster));
    }

    fn expect(&mut self, nodes: Vec<usize>, primary: bool, roster: &mut Roster) {
        self.finish(&mut roster.scorer);
        roster.scorer.expect_fault();
        if primary {
            roster.scorer.start_outage(roster.scorer.now);
        }
        roster.bots.iter_mut().for_each(|bot| bot.was_hit = false);
        self.fault = Some(Fault {
            nodes,
            at: None,
            cut_off: false,
            victims: Vec::new(),
            live_at: Vec::new(),
            next_look_for_arrivals: roster.scorer.now,
        });
        self.doom_players(roster);
    }

    /// Marks the bots that are on the nodes which the fault will hit.
    fn doom_players(&mut self, roster: &mut Roster) {
        let Some(mut fault) = self.fault.take() else {
            return;
        };
        fault.next_look_for_arrivals = roster.scorer.now + ARRIVALS_PERIOD;
        for index in 0..roster.bots.len() {
            let bot = &mut roster.bots[index];
            let on_the_node = bot
                .client
                .is_some_and(|id| fault.nodes.contains(&roster.pool.client(id).node()));
            if on_the_node && !bot.was_hit && !matches!(bot.trouble, Some(Trouble::Stalled { .. }))
            {
                bot.was_hit = true;
                fault
                    .victims
                    .extend((!bot.shaped && !self.slow.contains(&index)).then_some(index));
                self.afflict(index, Trouble::Doomed, roster);
            }
        }
        self.fault = Some(fault);
    }

    /// Makes a bot's sockets silent if, and only if, they lead to a node that is cut off.
    pub fn rewire(&self, index: usize, roster: &mut Roster) {
        if let Some((id, fault)) = roster.bots[index].client.zip(self.fault.as_ref()) {
            let node = fault.nodes.first().filter(|_| fault.cut_off);
            roster.pool.cut_off(id, node.copied());
        }
    }

    /// Whether a fault has struck, and some of its victims have yet to be seen live.
    pub fn is_recovering(&self) -> bool {
        (self.fault.as_ref()).is_some_and(|fault| fault.at.is_some() && !fault.victims.is_empty())
    }

    /// Records how the latest fault went.
    pub fn finish(&mut self, scorer: &mut Scorer) {
        let Some(Fault {
            at: Some(at),
            victims,
            live_at,
            nodes,
            ..
        }) = self.fault.take()
        else {
            return;
        };
        let resumed = scorer.resumed.iter().enumerate();
        let bystanders = resumed
            .filter(|(node, _)| !nodes.contains(node))
            .filter_map(|(_, after)| *after);
        let waits = live_at.iter().map(|(_, live)| live.since(at));
        let caches_live = bystanders.chain(waits.clone()).max().unwrap_or_default();
        let mut hit_players = Latencies::default();
        waits.for_each(|wait| hit_players.record(wait));
        hit_players.record_never(victims.len() as u64);
        scorer.results.recoveries.push(vec![Recovery {
            struck_at: at,
            commits_resumed: scorer.resumed.iter().flatten().min().copied(),
            caches_live: victims.is_empty().then_some(caches_live),
            hit_players,
            others: std::mem::take(&mut scorer.others),
        }]);
    }
}
