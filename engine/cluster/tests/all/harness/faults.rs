//! What a test can do to a machine or to its links.

use worldkeep_cluster::Event;
use worldkeep_schema::Moment;

use super::{Cluster, Name, Rhythm};

impl Cluster {
    /// Ends the process. Its peers see their links break, and the kernel keeps unsynced writes.
    pub fn kill(&mut self, name: Name) {
        for other in self.up() {
            let peer = self.process(other).replica.id();
            self.hint_link(name, peer, Event::LinkDown);
        }
        self.machine(name).process = None;
        self.machine(name).disk.stop_failing();
    }

    pub fn cut_power(&mut self, name: Name) {
        let seed = self.rng.u64(..);
        self.machine(name).process = None;
        self.machine(name).disk.cut_power(seed);
    }

    /// Replaces any pause under way. What that held back still comes first, since a writer's
    /// proposals never overtake each other.
    pub fn pause(&mut self, name: Name, until: Moment) {
        let now = self.now;
        self.machine(name).paused_at.get_or_insert(now);
        let was = std::mem::replace(&mut self.machine(name).paused_until, until);
        if until < was {
            let held = self
                .agenda
                .extract_if((was, 0)..=(was, u64::MAX), |_, (owner, ..)| *owner == name);
            let held: Vec<_> = held
                .map(|((_, serial), happening)| ((until, serial), happening))
                .collect();
            self.agenda.extend(held);
        }
    }

    /// `None` ends it.
    pub fn starve(&mut self, name: Name, rhythm: Option<Rhythm>) {
        let now = self.now;
        self.machine(name).starved = rhythm.map(|rhythm| (rhythm, now));
    }

    /// Begins the stops that have come due since the machine's last turn.
    pub(super) fn keep_rhythm(&mut self, name: Name) {
        let machine = self.machines.get_mut(&name).expect("it has an agenda");
        while let Some((rhythm, at)) = machine.starved.filter(|(_, at)| *at <= self.now) {
            let [stopped, running] = rhythm.draw(&mut self.rng);
            machine.starved = Some((rhythm, at + stopped + running));
            if at < machine.paused_until {
                machine.paused_until = machine.paused_until.max(at + stopped);
                continue;
            }
            if let Some((since, process)) = machine.paused_at.zip(machine.process.as_mut()) {
                let length = machine.paused_until.since(since);
                (process.replica).handle(machine.paused_until, Event::Stalled(length));
            }
            (machine.paused_at, machine.paused_until) = (Some(at), at + stopped);
        }
    }

    /// Drops all messages between each of `these` and each of `those`.
    pub fn cut(&mut self, these: &[Name], those: &[Name]) {
        for &one in these {
            let both_ways = those.iter().flat_map(|&other| [(one, other), (other, one)]);
            self.network.cuts.extend(both_ways);
        }
    }

    pub fn isolate(&mut self, name: Name) {
        for other in self.machines.keys() {
            self.network.cuts.extend([(name, *other), (*other, name)]);
        }
    }

    /// The node is still heard, but hears nothing.
    pub fn deafen(&mut self, name: Name) {
        self.network
            .cuts
            .extend(self.machines.keys().map(|other| (*other, name)));
    }
}
