//! Finds out that a WebSocket has died in silence while datagrams still pass.
//!
//! A client would go on hearing frames, and wait in vain for a call that it gave to the WebSocket.
//! The call may also just be slow. So the client asks by datagram for a sign of life by WebSocket.

use super::{Carriers, Path};
use crate::datagram::policy::millis;
use std::time::Duration;
use worldkeep_schema::Moment;

const QUESTION_GAP: Duration = millis(500);
const SIGN_GAP_MIN: Duration = millis(250);
const MISSES_MAX: u8 = 8;

#[derive(Default)]
pub(super) struct WebSocketCheck {
    /// When the client began to wait, or last asked.
    asked_at: Moment,
    is_asking: bool,
    /// Questions that the node has answered by datagram since the WebSocket was last heard.
    misses: u8,
    /// The node has been asked.
    pub owes_sign: bool,
}

impl<A: Copy + Eq> Path<A> {
    /// Bytes have come by the WebSocket, if only part of a message.
    pub fn heard_websocket(&mut self) {
        self.check.misses = 0;
    }

    /// If so, the connection must end.
    pub fn has_websocket_died(&self) -> bool {
        self.check.misses >= MISSES_MAX
    }

    /// Whether some bytes that only the WebSocket has are not known to have arrived.
    #[inline]
    fn awaits_websocket(&self) -> bool {
        self.outgoing.acknowledged() < self.outgoing.kept().start
    }

    /// Call it before a message is left to the WebSocket alone.
    pub(super) fn start_check(&mut self, now: Moment) {
        if !self.awaits_websocket() {
            self.check.asked_at = now;
        }
    }

    /// An acknowledgement has been taken.
    pub(super) fn note_answer(&mut self) {
        let was_asked = std::mem::take(&mut self.check.is_asking);
        self.check.misses = match self.awaits_websocket() {
            true => self.check.misses.saturating_add(was_asked.into()),
            false => 0,
        };
    }

    #[inline]
    pub(super) fn check_due(&self) -> Option<Moment> {
        if self.check.owes_sign {
            return Some(self.sending.last_reliable_at + SIGN_GAP_MIN);
        }
        (self.is_client() && self.route.is_some() && self.awaits_websocket())
            .then(|| self.check.asked_at + QUESTION_GAP + self.quality.round_trip())
    }

    pub(super) fn check_websocket(&mut self, now: Moment, carriers: &mut impl Carriers<A>) {
        if self.check_due().is_none_or(|due| due > now) {
            return;
        }
        if std::mem::take(&mut self.check.owes_sign) {
            self.send_piece_reliably(now, 0..0, carriers);
        } else if let Some(to) = self.route {
            (self.check.asked_at, self.check.is_asking) = (now, true);
            let end = self.outgoing.end();
            self.send_piece(now, end..end, true, to, carriers);
        }
    }
}
