//! The line of a pool's clients that are connecting.
//!
//! A handshake takes as long as a hundred frames. When a node fails, its clients would hold up all
//! the others for their whole time together. So they get what time the others leave, and a floor.

use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_schema::Moment;

/// While other clients' events wait, the line gets one part in so many of the time that those get.
const BUSY_PARTS: u32 = 3;
const TURN_MIN: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
pub(super) enum Progress {
    /// These go first, so that the first are soon done and the nodes have work meanwhile.
    UnderWay,
    YetToDial,
}

#[derive(Default)]
pub(super) struct Connecting {
    lines: [VecDeque<usize>; 2],
    pub last_turn_ended: Moment,
    pub are_others_waiting: bool,
}

impl Connecting {
    pub fn push(&mut self, slot: usize, progress: Progress) {
        self.lines[progress as usize].push_back(slot);
    }

    pub fn pop(&mut self) -> Option<usize> {
        self.lines.iter_mut().find_map(VecDeque::pop_front)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.lines.iter().all(VecDeque::is_empty)
    }

    /// It goes by the time since the last one, so that a program which polls rarely, or gets little CPU time, has long turns.
    pub fn turn(&self, now: Moment) -> Duration {
        let passed = now.since(self.last_turn_ended);
        match self.are_others_waiting {
            true => passed / BUSY_PARTS,
            false => passed.max(TURN_MIN),
        }
    }
}
