//! Finds a bot for a task that is due, and has it make the call.

use super::agenda::Task;
use super::bot::{Pending, Presence};
use super::choices::{Made, Turn};
use super::roster::Roster;
use super::troubles::Troubles;
use crate::plan::Plan;
use crate::random::Weighted;
use crate::workload::CallKind;
use emberfall_module::{Avatar, OFFER_LIFETIME, Stamp};
use fastrand::Rng;
use worldkeep_schema::Timestamp;

/// How many other bots are asked to make a call that the first one cannot.
const VOLUNTEERS: usize = 16;

/// The methods that return a `bool` say whether the call was made.
pub struct Caller<'a> {
    pub plan: &'a Plan,
    pub roster: &'a mut Roster,
    pub troubles: &'a mut Troubles,
    /// Of all the squad's bots, online or not.
    pub rates: &'a Weighted,
    pub online: &'a [usize],
    pub rng: &'a mut Rng,
    pub attack_targets: usize,
    pub due: Timestamp,
    /// Whether the call comes out of a calm player's rate. Calm players stand in for no others.
    pub calm: bool,
}

impl Caller<'_> {
    pub fn perform(mut self, task: Task) {
        match task {
            Task::Call(kind) => _ = self.call(kind),
            Task::Teleport { bot } => {
                self.calm = self.roster.bots[bot].calm;
                self.by(bot, false, |turn| turn.teleport());
            }
            Task::HotMarket => {
                _ = self.by_anyone(|turn| turn.deal(turn.plan.hot_market(turn.bot.id)))
            }
            Task::Drop => self.troubles.owe_drop(self.roster, self.rng),
        }
    }

    fn call(&mut self, kind: CallKind) -> bool {
        let bot = self.rates.draw(self.rng);
        // The calls of players who are offline are never due.
        if self.roster.bots[bot].presence != Presence::Playing {
            return false;
        }
        self.calm = self.roster.bots[bot].calm;
        (kind == CallKind::Trade && self.accept_an_offer())
            || self.by(bot, kind == CallKind::Failing, |turn| turn.make(kind))
            || self.by_anyone(|turn| turn.make(kind))
            || self.by(bot, false, |turn| turn.make(CallKind::Move))
    }

    /// An offer is accepted by its buyer in place of the squad's next trade, so few are ever open.
    fn accept_an_offer(&mut self) -> bool {
        while let Some((came, bot, offer)) = self.roster.offers.pop_front() {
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
            let bot = self.rng.choice(self.online);
            bot.is_some_and(|bot| self.by(*bot, false, &choose))
        })
    }

    fn by(
        &mut self,
        index: usize,
        meant_to_fail: bool,
        choose: impl FnOnce(&mut Turn) -> Made,
    ) -> bool {
        let Roster {
            pool, bots, scorer, ..
        } = self.roster;
        let bot = &mut bots[index];
        let may_call = bot.presence == Presence::Playing && (self.calm || !bot.calm);
        let Some(id) = bot.client.filter(|_| may_call) else {
            return false;
        };
        let client = pool.client_mut(id);
        if let Some(me) = client
            .cache()
            .table::<Avatar>()
            .get(&bot.id)
            .filter(|_| bot.calls.is_empty())
        {
            bot.place = me.place();
        }
        let to_be_dropped = self.troubles.owes_drop() && bot.trouble.is_none();
        let stamp = Stamp::new(self.due, bot.is_healthy() && !to_be_dropped);
        let mut turn = Turn {
            bot,
            client,
            plan: self.plan,
            rng: self.rng,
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
                calm: bot.calm,
            },
            scorer.now.since(self.due),
        );
        if let Some(tally) = scorer.tally_at(stamp.due(self.due)) {
            tally.counts.calls_due += 1;
            tally.counts.calm_calls_due += u64::from(call.calm);
            tally.send_lag.record(lag);
        }
        if let Some(aftermath) = scorer.aftermath_at(self.due) {
            aftermath.send_lag.record(lag);
        }
        match taken {
            Ok(()) => bot.calls.push_back(call),
            Err(why) => bot.refuse(call, &why, scorer),
        }
        if to_be_dropped {
            self.troubles.drop_after_sending(index, self.roster);
        }
        true
    }
}
