//! What a client and a node may agree on beyond the core of the protocol.

use worldkeep_schema::Codec;

/// A set of features. One is in force if both the Hello and the Welcome have it.
#[derive(Clone, Copy, Debug, Default, Codec, Eq, PartialEq)]
pub struct Features(pub u64);

impl Features {
    /// The client sees only whole WebSocket messages, so a long one would look like silence.
    pub const SHORT_PARTS: Features = Features(1);
    /// A `Ping` is answered by a `Pong`.
    pub const CLOCK: Features = Features(2);
    /// The node takes an `Action::ExpiringCall`.
    pub const EXPIRY: Features = Features(4);
    /// The node may send `Move`.
    pub const MOVES: Features = Features(16);
    /// The node may send [packed](crate::packed) frames, if the Hello has [`Features::WHOLE_COUNTS`] too.
    pub const PACKED: Features = Features(32);
    /// A node that does not serve yet may keep the Hello for [a while](crate::HELLO_HOLD), in case it starts to.
    pub const HOLD_HELLO: Features = Features(64);
    /// The Hello is a sign-in unless it has [`Features::CONTINUES`], and the Welcome has `signed_in_at`.
    pub const SIGN_INS: Features = Features(128);
    /// Only in a Hello, which then has `signed_in_at`. The client has had a Welcome on this stream, or
    /// on one that is gone, and has not stopped since. So it is `Denied` if the game has ended its session.
    pub const CONTINUES: Features = Features(256);
    /// Packed frames have their whole count, and not only its low seven bits.
    pub const WHOLE_COUNTS: Features = Features(512);
    /// A `ResultVersion` comes before each result that is repeated, or whose request floats.
    pub const RESULT_VERSIONS: Features = Features(1024);
    /// The node takes `Refused`.
    pub const REFUSALS: Features = Features(2048);
    /// The node may send `Fallback`.
    pub const FALLBACKS: Features = Features(4096);
    /// The node may send `TablesKept`.
    pub const KEPT_TABLES: Features = Features(8192);
    /// Only in a Hello that continues, which then has `sign_in_age_ms`.
    pub const SIGN_IN_AGE: Features = Features(16384);
    /// All that a node offers.
    pub const OFFERED: Features = Features(
        Self::SHORT_PARTS.0
            | Self::CLOCK.0
            | Self::EXPIRY.0
            | Self::MOVES.0
            | Self::PACKED.0
            | Self::HOLD_HELLO.0
            | Self::SIGN_INS.0
            | Self::WHOLE_COUNTS.0
            | Self::RESULT_VERSIONS.0
            | Self::REFUSALS.0
            | Self::FALLBACKS.0
            | Self::KEPT_TABLES.0,
    );

    pub fn has(self, feature: Features) -> bool {
        self.0 & feature.0 == feature.0
    }
}
