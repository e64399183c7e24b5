//! Links that are cut, lose messages, or bring back old ones.

use worldkeep_schema::Moment;

use super::Fault;
use crate::agenda::millis;
use crate::machines::{Distance, Weather};
use crate::simulation::Simulation;

impl Simulation {
    /// Its clients still reach it, so that a deposed primary has someone to mislead.
    pub(super) fn isolate(&mut self, machine: usize, until: Moment) {
        (0..self.machines.len()).for_each(|other| self.cut_both_ways(machine, other, until));
    }

    /// Isolates a machine so that nothing arrives late either.
    pub(super) fn drop_all_messages(&mut self, machine: usize, until: Moment) {
        for other in 0..self.machines.len() {
            self.drop_messages_between(machine, other, until);
        }
    }

    pub(super) fn drop_messages_between(&mut self, one: usize, other: usize, until: Moment) {
        self.network.cut(one, other, until, false);
        self.network.cut(other, one, until, false);
    }

    pub(super) fn cut_both_ways(&mut self, one: usize, other: usize, until: Moment) {
        let holds_messages = self.agenda.one_in(2);
        self.network.cut(one, other, until, holds_messages);
        self.network.cut(other, one, until, holds_messages);
    }

    /// One machine's sending or hearing fails, toward one other or toward all.
    pub(super) fn cut_one_way(&mut self, machine: usize, other: usize, until: Moment) {
        let others = if self.agenda.one_in(2) {
            0..self.machines.len()
        } else {
            other..other + 1
        };
        let (is_mute, holds_messages) = (self.agenda.one_in(2), self.agenda.one_in(2));
        for other in others {
            let (from, to) = if is_mute {
                (machine, other)
            } else {
                (other, machine)
            };
            self.network.cut(from, to, until, holds_messages);
        }
    }

    /// No voter hears another, so that all of them stand for election at about the same time.
    pub(super) fn scatter(&mut self) {
        let [one, two, three] = self.operator.voters;
        for (from, to) in [(one, two), (two, three), (three, one)] {
            let until = self.agenda.now + millis(self.agenda.random.u64(250..500));
            self.cut_both_ways(from, to, until);
        }
    }

    pub(super) fn spoil_connection(
        &mut self,
        player: usize,
        fault: Fault,
        until: Moment,
    ) -> Option<()> {
        let link = &mut self.connections[self.players[player].connection?].link;
        match fault {
            Fault::ClientReset => link.reset(&mut self.agenda),
            Fault::ClientBlackHole => link.is_silent = true,
            Fault::ClientFirewall => {
                let (blocked, open) = (until, Moment(0));
                let ways = [[blocked, blocked], [blocked, open], [open, blocked]];
                link.datagrams.as_mut()?.blocked_until = self.agenda.pick(&ways);
            }
            _ => {
                link.datagrams.as_mut()?.client_address += 1;
                link.is_websocket_dead |= self.agenda.one_in(2);
            }
        }
        Some(())
    }

    pub(super) fn move_apart(&mut self, until: Moment) {
        self.network.distance = Some(Distance {
            until,
            far_machines: self.agenda.random.u32(..),
            one_way: millis(self.agenda.pick(&[5, 30, 40, 80])),
        });
    }

    pub(super) fn worsen_weather(&mut self, until: Moment) {
        let odds = self.agenda.pick(&[4, 12, 60]);
        let delay_max = millis(self.agenda.pick(&[10, 300, 2_000]));
        self.network.weather = Some(Weather {
            until,
            odds,
            delay_max,
        });
    }
}
