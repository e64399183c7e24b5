//! Logs a squad's bots in and out, to follow the share that should be online.

use super::Briefing;
use super::bot::Presence;
use super::roster::Roster;
use super::troubles::Troubles;
use crate::plan::Player;
use anyhow::Result;
use worldkeep_client::Status;

pub struct Attendance {
    /// For each bot, the share above which it is online.
    thresholds: Vec<f64>,
    /// The bots by rising threshold, and how many of them should be online.
    order: Vec<usize>,
    wanted: usize,
    /// Bots that are logging in or out.
    in_transit: Vec<usize>,
}

impl Attendance {
    pub fn new(players: &[Player]) -> Self {
        let thresholds: Vec<f64> = players.iter().map(|player| player.presence).collect();
        let mut order: Vec<usize> = (0..players.len()).collect();
        order.sort_by(|a, b| thresholds[*a].total_cmp(&thresholds[*b]));
        Self {
            thresholds,
            order,
            wanted: 0,
            in_transit: Vec::new(),
        }
    }

    /// The bots that are online, or on their way.
    pub fn online(&self) -> &[usize] {
        &self.order[..self.wanted]
    }

    /// Starts logins or logouts toward `share`. Returns whether it has been reached.
    pub fn aim_at(&mut self, share: f64, logins_max: usize) -> bool {
        while let Some(&bot) = self
            .online()
            .last()
            .filter(|bot| self.thresholds[**bot] >= share)
        {
            self.in_transit.push(bot);
            self.wanted -= 1;
        }
        while let Some(&bot) = self.order.get(self.wanted)
            && self.thresholds[bot] < share
            && self.in_transit.len() < logins_max
        {
            self.in_transit.push(bot);
            self.wanted += 1;
        }
        self.is_reached()
    }

    pub fn is_reached(&self) -> bool {
        self.in_transit.is_empty()
    }

    /// Takes each login and logout a step further.
    pub fn tend(
        &mut self,
        roster: &mut Roster,
        troubles: &Troubles,
        briefing: &Briefing,
    ) -> Result<()> {
        let first_unwanted = self
            .order
            .get(self.wanted)
            .map_or(f64::INFINITY, |bot| self.thresholds[*bot]);
        for index in std::mem::take(&mut self.in_transit) {
            let bot = &mut roster.bots[index];
            match (bot.presence, self.thresholds[index] < first_unwanted) {
                (Presence::Playing, true) | (Presence::Offline, false) => continue,
                (Presence::Offline, true) => {
                    roster.log_in(index, briefing)?;
                    troubles.rewire(index, roster);
                }
                (Presence::Playing, false) => bot.presence = Presence::Leaving,
                (Presence::Leaving, _) if bot.calls.is_empty() => {
                    if let Some(id) = bot
                        .client
                        .filter(|id| roster.pool.client(*id).status() == Status::Live)
                    {
                        roster.pool.client_mut(id).close();
                    }
                }
                (Presence::Leaving | Presence::LoggingIn, _) => {}
            }
            self.in_transit.push(index);
        }
        Ok(())
    }
}
