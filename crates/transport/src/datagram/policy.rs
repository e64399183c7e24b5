//! The sizes and periods in which the two directions differ, and those that they share.

use std::time::Duration;

pub(crate) const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The last piece before a pause is acknowledged within this time, and on a troubled link any piece.
pub(crate) const ACK_PERIOD: Duration = millis(200);
/// What counts as a pause. The rest of the period is for a client that polls once in a frame.
pub(crate) const PAUSE: Duration = millis(150);
/// How long the first acknowledgement after a quiet spell waits for a packet to ride in.
pub(crate) const ACK_WAIT: Duration = millis(25);

pub(crate) const COPIES_MAX: u8 = 3;

/// How one direction is sent.
pub(crate) struct Policy {
    /// Datagrams carry no more than this beyond what was acknowledged.
    pub window_bytes: u64,
    /// A larger message goes by the WebSocket.
    pub message_bytes_max: usize,
    /// When each copy of a piece leaves alone, unless a later packet has taken it along: for a piece
    /// with one copy, with two and with three.
    pub copy_delays: [&'static [Duration]; COPIES_MAX as usize],
    /// Whether all copies are sent, as planned, even though no loss has been seen.
    pub always_copies: bool,
    /// While pieces keep coming, acknowledgements that have no packet to ride in are this far apart.
    pub ack_period: Duration,
}

pub(crate) const TO_CLIENT: Policy = Policy {
    window_bytes: 32 << 10,
    message_bytes_max: 8 << 10,
    copy_delays: [
        &[millis(20)],
        &[millis(12), millis(40)],
        &[millis(12), millis(30), millis(60)],
    ],
    always_copies: false,
    ack_period: millis(1000),
};

/// A player calls too seldom for loss to be measured first, and a lost call is late for everyone
/// who watches it. The first copy does not wait, since a game may not poll again for a frame.
/// On a short link an acknowledgement comes before the last, which then costs nothing.
pub(crate) const TO_NODE: Policy = Policy {
    window_bytes: 16 << 10,
    message_bytes_max: 4 << 10,
    copy_delays: [&[], &[], &[millis(0), millis(12), millis(60)]],
    always_copies: true,
    ack_period: ACK_PERIOD,
};
