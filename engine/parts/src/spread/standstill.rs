//! Whether this voter's writer is held by one long piece of work, such as a migration.

use super::NodeLoad;
use std::time::Duration;

/// Counting samples keeps a pause of the whole node from looking like the writer's.
const SAMPLES_TO_STAND: u8 = 2;
/// The node's load is taken over about so many samples, and then needs time to arrive.
const SAMPLES_REMEMBERED: u8 = 8;

#[derive(Default)]
pub(crate) struct Standstill<Place> {
    /// What the writer has reached, while committed state is past that.
    behind_at: Option<Place>,
    samples_behind: u8,
    samples_to_forget: u8,
}

impl<Place: Copy + PartialEq> Standstill<Place> {
    #[inline]
    pub fn set_behind(&mut self, at: Option<Place>) {
        if std::mem::replace(&mut self.behind_at, at) != at {
            self.samples_behind = 0;
        }
    }

    pub(super) fn sample(&mut self) {
        self.samples_behind = (self.samples_behind).saturating_add(self.behind_at.is_some().into());
        self.samples_to_forget = match self.stands() {
            true => SAMPLES_REMEMBERED,
            false => self.samples_to_forget.saturating_sub(1),
        };
    }

    fn stands(&self) -> bool {
        self.samples_behind >= SAMPLES_TO_STAND
    }

    /// The node's lag includes its writer's, for which its players do not wait.
    pub(super) fn discount(&self, load: NodeLoad, earlier: NodeLoad) -> NodeLoad {
        match self.samples_to_forget {
            0 => load,
            _ => NodeLoad {
                delay: Duration::ZERO,
                lasting_delay: Duration::ZERO,
                players_max: earlier.players_max,
                ..load
            },
        }
    }

    /// A mover leaves its node before it logs in, and would be out until the writer goes on.
    pub(super) fn allow_moves(&self, count: u32) -> u32 {
        count * u32::from(!self.stands())
    }
}

#[test]
fn a_writer_that_stands_makes_no_node_late_and_has_nobody_moved() {
    let late = NodeLoad {
        delay: Duration::from_secs(1),
        ..Default::default()
    };
    let mut writer = Standstill::default();
    let mut pass = |behind_at: Option<u64>| {
        writer.set_behind(behind_at);
        writer.sample();
        let is_late = writer.discount(late, NodeLoad::default()).delay == late.delay;
        (is_late, writer.allow_moves(5))
    };
    // One that is always behind, but goes on, is only busy.
    assert!((0..20).all(|at| pass(Some(at)) == (true, 5)));
    assert!((0..50).all(|_| pass(Some(19)) == (false, 0)));
    assert!((0..7).all(|_| pass(None) == (false, 5)));
    assert_eq!(pass(None), (true, 5));
}
