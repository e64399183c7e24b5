//! The links between nodes.
//!
//! In fair weather a lane keeps its order, as TCP does. Replication claims to need less, so bad
//! weather also loses, repeats and reorders messages, and a late one can reach a restarted voter.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use worldkeep_cluster::{Event as ReplicaEvent, Lane, LinkOp, Peer};
use worldkeep_schema::Moment;

use super::{Death, MachineEvent};
use crate::agenda::{Event, millis};
use crate::simulation::Simulation;

const REDIAL: Duration = millis(50);
/// How often a node hears that a message is still arriving on a narrow link.
const PART_GAP: Duration = millis(10);
const ECHOES_MAX: usize = 48;

#[derive(Default)]
pub(crate) struct Network {
    /// Pairs of machines, in both orders.
    links: BTreeSet<(usize, usize)>,
    /// By sender and receiver.
    pub cuts: BTreeMap<(usize, usize), Cut>,
    pub weather: Option<Weather>,
    pub distance: Option<Distance>,
    last_arrival: BTreeMap<(usize, usize, Lane), Moment>,
    /// The latest messages that each voter's machine got from other voters, and some older ones.
    past: BTreeMap<usize, Vec<(Peer, Bytes)>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Cut {
    pub until: Moment,
    /// Whether what is sent meanwhile arrives in the end, as when TCP sends it again.
    pub holds_messages: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Weather {
    pub until: Moment,
    /// Each of loss, repetition and delay hits one message in this many.
    pub odds: u32,
    pub delay_max: Duration,
}

#[derive(Clone, Copy)]
pub(crate) struct Distance {
    pub until: Moment,
    /// One bit for each machine.
    pub far_machines: u32,
    pub one_way: Duration,
}

impl Network {
    pub fn cut(&mut self, from: usize, to: usize, until: Moment, holds_messages: bool) {
        self.cuts.insert(
            (from, to),
            Cut {
                until,
                holds_messages,
            },
        );
    }

    pub fn forget_past(&mut self) {
        self.past.clear();
    }

    pub fn last_cut_end(&self) -> Moment {
        self.cuts
            .values()
            .map(|cut| cut.until)
            .max()
            .unwrap_or_default()
    }

    fn cut_between(&self, from: usize, to: usize, now: Moment) -> Option<Cut> {
        self.cuts
            .get(&(from, to))
            .copied()
            .filter(|cut| now < cut.until)
    }

    fn neighbours(&self, machine: usize) -> impl Iterator<Item = usize> {
        self.links
            .range((machine, 0)..(machine + 1, 0))
            .map(|&(_, other)| other)
    }
}

impl Simulation {
    fn peer(&self, machine: usize) -> Option<Peer> {
        Some(self.machines[machine].process.as_ref()?.id)
    }

    /// More than one if a voter has a twin.
    fn linked_machines(&self, machine: usize, peer: Peer) -> Vec<usize> {
        let neighbours = self.network.neighbours(machine);
        neighbours
            .filter(|&other| self.peer(other) == Some(peer))
            .collect()
    }

    pub(super) fn use_link(&mut self, machine: usize, link: LinkOp) {
        let Some(process) = &mut self.machines[machine].process else {
            return;
        };
        match link {
            LinkOp::Send { to, lane, message } => {
                let from = process.id;
                self.agenda.absorb(&message);
                for target in self.linked_machines(machine, to) {
                    self.send((machine, target), (from, to), lane, message.clone());
                }
            }
            LinkOp::Dial { peer, address } => {
                process.dials.insert(
                    peer,
                    address.parse().expect("addresses are machine numbers"),
                );
                self.plan_dial(machine, self.scenario.network_delay_max);
            }
            LinkOp::HangUp(peer) => {
                let (id, dialled) = (process.id, process.dials.remove(&peer));
                let linked = self.linked_machines(machine, peer);
                let Some(other) = dialled.filter(|other| linked.contains(other)) else {
                    return;
                };
                if self.machines[other]
                    .process
                    .as_ref()
                    .is_some_and(|other| !other.dials.contains_key(&id))
                {
                    self.break_link(machine, other, self.scenario.network_delay_max);
                }
            }
        }
    }

    fn send(
        &mut self,
        (machine, target): (usize, usize),
        (from, to): (Peer, Peer),
        lane: Lane,
        message: Bytes,
    ) {
        let receiver = self.machines[target].process.as_ref();
        let is_dialled = receiver.is_some_and(|it| it.dials.get(&from) == Some(&machine));
        if let (Peer::Voter(_), Peer::Voter(_)) = (from, to) {
            let past = self.network.past.entry(target).or_default();
            if past.len() == ECHOES_MAX {
                // Most go soon, and a few are kept for long.
                let among = self
                    .agenda
                    .pick(&[ECHOES_MAX / 2, ECHOES_MAX / 2, ECHOES_MAX / 2, 1]);
                past.remove(self.agenda.random.usize(among - 1..ECHOES_MAX * 3 / 4));
            }
            past.push((from, message.clone()));
        }
        let (now, mut arrival) = (
            self.agenda.now,
            self.agenda.soon(self.scenario.network_delay_max),
        );
        if let Some(distance) = self
            .network
            .distance
            .filter(|distance| now < distance.until)
        {
            let is_far = |machine: usize| distance.far_machines >> machine & 1 == 1;
            arrival = arrival + distance.one_way * u32::from(is_far(machine) != is_far(target));
        }
        match self.network.cut_between(machine, target, now) {
            Some(cut) if cut.holds_messages => arrival = arrival.max(cut.until),
            Some(_) => return,
            None => {}
        }
        let last = self
            .network
            .last_arrival
            .entry((machine, target, lane))
            .or_default();
        *last = arrival.max(*last);
        if let (Some(surge), Peer::Edge(_), Lane::Bulk) = (&self.surge, to, lane) {
            let mut part_at = *last;
            *last = *last + surge.link_time(message.len());
            while part_at + PART_GAP < *last {
                part_at = part_at + PART_GAP;
                (self.agenda).at(
                    part_at,
                    Event::Machine(target, MachineEvent::Arriving(from)),
                );
            }
        }
        arrival = *last;
        let event = || {
            Event::Machine(
                target,
                MachineEvent::Message {
                    from,
                    to,
                    is_dialled,
                    message: message.clone(),
                },
            )
        };
        if let Some(weather) = self.network.weather.filter(|weather| now < weather.until) {
            let late = arrival + self.agenda.span(weather.delay_max);
            match self.agenda.random.u32(..weather.odds) {
                0 => return,
                1 => self.agenda.at(late, event()),
                2 => arrival = late,
                _ => {}
            }
        }
        self.agenda.at(arrival, event());
    }

    /// Sends a voter some of its old messages again.
    pub fn echo(&mut self, machine: usize) {
        let Some(to) = self.machines[machine].voter.map(Peer::Voter) else {
            return;
        };
        for (from, message) in self.network.past.get(&machine).cloned().unwrap_or_default() {
            let event = MachineEvent::Message {
                from,
                to,
                is_dialled: true,
                message,
            };
            self.agenda
                .within(millis(100), Event::Machine(machine, event));
        }
    }

    pub(super) fn deliver(&mut self, machine: usize, to: Peer, message: ReplicaEvent) {
        if self.peer(machine) == Some(to) {
            self.post_to(machine, message);
        }
    }

    fn plan_dial(&mut self, machine: usize, delay_max: Duration) {
        if let Some(process) = &mut self.machines[machine].process
            && !std::mem::replace(&mut process.is_dial_planned, true)
        {
            let delay = delay_max / 2 + self.agenda.span(delay_max / 2);
            self.agenda
                .after(delay, Event::Machine(machine, MachineEvent::Dial));
        }
    }

    pub(super) fn dial(&mut self, machine: usize) {
        let Some(process) = &mut self.machines[machine].process else {
            return;
        };
        process.is_dial_planned = false;
        let (id, now) = (process.id, self.agenda.now);
        for (peer, other) in process.dials.clone() {
            let is_cut = self
                .network
                .cut_between(machine, other, now)
                .or(self.network.cut_between(other, machine, now));
            if self.peer(other) != Some(peer) {
                self.plan_dial(machine, REDIAL);
            } else if self.network.links.contains(&(machine, other)) {
                continue;
            } else if is_cut.is_some() {
                self.plan_dial(machine, REDIAL);
            } else {
                self.network
                    .links
                    .extend([(machine, other), (other, machine)]);
                self.post_to(machine, ReplicaEvent::LinkUp(peer));
                self.post_to(other, ReplicaEvent::LinkUp(id));
            }
        }
    }

    /// Each end notices within `delay_max`.
    pub fn break_link(&mut self, one: usize, other: usize, delay_max: Duration) {
        for (machine, remote) in [(one, other), (other, one)] {
            if self.network.links.remove(&(machine, remote))
                && let (Some(boot), Some(peer)) = (self.boot(machine), self.peer(remote))
            {
                self.agenda.within(
                    delay_max,
                    Event::Machine(machine, MachineEvent::LinkLost { boot, peer }),
                );
            }
        }
    }

    pub(super) fn link_lost(&mut self, machine: usize, peer: Peer) {
        // A link that was made anew meanwhile has replaced the broken one.
        if self.linked_machines(machine, peer).is_empty() {
            self.post_to(machine, ReplicaEvent::LinkDown(peer));
        }
        self.plan_dial(machine, REDIAL);
    }

    pub(super) fn drop_links(&mut self, machine: usize, death: Death) {
        let delay_max = if death == Death::Killed {
            self.scenario.network_delay_max
        } else {
            millis(3_000)
        };
        for other in self.network.neighbours(machine).collect::<Vec<_>>() {
            self.break_link(machine, other, delay_max);
        }
    }
}
