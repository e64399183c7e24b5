//! Lets calls and entries leave at once while they are few, and share messages once they are many.
//!
//! Each message costs a packet and wakes a thread or two at either end. Without a limit, those would
//! take the CPU that a busy writer needs.

use std::time::Duration;

use worldkeep_schema::Moment;

use crate::context::Context;

/// The least mean time between a busy node's messages of calls, or of new entries, to one voter.
pub(crate) const INTERVAL_MIN: Duration = Duration::from_micros(500);
/// So many unused turns are saved up, since even rare calls often come close together.
const SAVED_TURNS: u32 = 2;

#[derive(Default)]
pub(crate) struct Pace {
    next_turn: Moment,
}

impl Pace {
    pub fn is_due(&self, cx: &mut Context) -> bool {
        cx.is_due(self.next_turn)
    }

    /// A message that leaves out of turn puts the next off by one `interval` at most.
    pub fn take_turn(&mut self, now: Moment, interval: Duration) {
        self.next_turn = self.next_turn.clamp(now - SAVED_TURNS * interval, now) + interval;
    }
}

#[test]
fn a_few_messages_leave_at_once_and_many_at_the_interval() {
    let cx = &mut Context::new(&crate::Config::new(0, Vec::new()));
    let (mut pace, mut sent_at) = (Pace::default(), Vec::new());
    for micros in (10_000..11_200).step_by(100) {
        cx.now = Moment(micros);
        if pace.is_due(cx) {
            pace.take_turn(cx.now, INTERVAL_MIN);
            sent_at.push(micros - 10_000);
        }
    }
    assert_eq!(sent_at, [0, 100, 200, 500, 1000]);
}
