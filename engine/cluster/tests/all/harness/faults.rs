//! What a test can do to a machine or to its links.

use worldkeep_cluster::Event;
use worldkeep_schema::Moment;

use super::{Cluster, Name};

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
