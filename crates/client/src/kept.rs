//! The outcomes that the world keeps for a program that acknowledges by hand.

use std::collections::VecDeque;

pub(crate) struct Kept {
    pub sequence: u64,
    pub bytes: usize,
    /// Only the program may acknowledge it.
    pub is_wanted: bool,
}

#[derive(Default)]
pub(crate) struct KeptOutcomes {
    outcomes: VecDeque<Kept>,
    bytes: usize,
}

impl KeptOutcomes {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, outcome: Kept) {
        self.bytes += outcome.bytes;
        self.outcomes.push_back(outcome);
    }

    /// Drops those up to `acknowledged`, and moves that on while the oldest `may_go`, given the bytes
    /// of all that are left.
    pub fn release(&mut self, acknowledged: &mut u64, may_go: impl Fn(&Kept, usize) -> bool) {
        while let Some(oldest) = (self.outcomes)
            .pop_front_if(|it| it.sequence <= *acknowledged || may_go(it, self.bytes))
        {
            self.bytes -= oldest.bytes;
            *acknowledged = oldest.sequence.max(*acknowledged);
        }
    }
}
