//! The questions that machines with a log ask each other about their disks.

use std::collections::BTreeMap;
use std::time::Duration;

use worldkeep_log::Position;
use worldkeep_schema::Moment;

use crate::VoterId;
use crate::context::Context;
use crate::wire_position::WirePosition;

#[derive(Default)]
pub(super) struct Queries {
    /// When this machine asks all others again.
    next_round: Moment,
    /// The others' questions that wait for the disk, with their nonces.
    waiting: BTreeMap<VoterId, u64>,
    /// The commits that each has named in its last one.
    commits: BTreeMap<VoterId, Vec<Position>>,
}

impl Queries {
    pub fn ask_now(&mut self, cx: &Context) {
        self.next_round = cx.now;
    }

    pub fn is_round_due(&mut self, cx: &mut Context, period: Duration) -> bool {
        cx.tick(&mut self.next_round, period)
    }

    pub fn hear(&mut self, from: VoterId, nonce: u64, commits: &[WirePosition]) {
        self.waiting.insert(from, nonce);
        (self.commits).insert(from, commits.iter().map(|it| it.0).collect());
    }

    /// It is answered as if it had asked.
    pub fn tell(&mut self, voter: VoterId) {
        self.waiting.entry(voter).or_default();
    }

    pub fn are_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// The next asker, its nonce, and the commits that it would compare.
    pub fn pop(&mut self) -> Option<(VoterId, u64, &[Position])> {
        let (voter, nonce) = self.waiting.pop_first()?;
        let commits = self.commits.get(&voter).map_or(&[][..], Vec::as_slice);
        Some((voter, nonce, commits))
    }

    pub fn forget_waiting(&mut self) {
        self.waiting.clear();
    }
}
