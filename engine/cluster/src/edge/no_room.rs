//! An edge that cannot hold the world stops following it. It tries again, since a world may shrink.

use std::time::Duration;

use worldkeep_schema::Moment;

use super::Edge;
use crate::context::Context;
use crate::wire::Message;

const PAUSE_FIRST: Duration = Duration::from_secs(5);
/// Each try costs a voter an upload.
const PAUSE_MAX: Duration = Duration::from_secs(600);

pub(super) struct NoRoom {
    pub reason: String,
    pause: Duration,
    next_try: Moment,
}

impl Edge {
    pub fn give_up_world(&mut self, cx: &mut Context, reason: String) {
        self.upstream.leave(cx);
        if let Some(bootstrap) = self.bootstrap.take() {
            cx.send(bootstrap.download.source(), Message::Leave);
        }
        self.gate.forget_state(cx);
        let pause = (self.no_room.as_ref()).map_or(PAUSE_FIRST, |it| PAUSE_MAX.min(2 * it.pause));
        let next_try = cx.now + pause;
        self.no_room = Some(NoRoom {
            reason,
            pause,
            next_try,
        });
    }

    /// The gate runs ahead of committed state, so serving shows only after a while that the world fits.
    pub(super) fn forget_lack_of_room(&mut self, cx: &mut Context) {
        (self.no_room).take_if(|it| self.gate.is_serving() && cx.is_due(it.next_try + it.pause));
    }

    pub(super) fn waits_for_room(&self, cx: &mut Context) -> bool {
        (self.no_room.as_ref()).is_some_and(|it| !cx.is_due(it.next_try))
    }
}
