//! The numbers and names that identify things.

use crate::{Codec, Timestamp};
use std::fmt;
use std::str::FromStr;

macro_rules! numeric_id {
    ($($(#[$doc:meta])* $name:ident($integer:ty);)+) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, Codec, Eq, Hash, Ord, PartialEq, PartialOrd)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )+};
}

numeric_id! {
    /// A commit's place in the total order. The first commit has offset 1.
    Offset(u64);
    /// Stays the same across publishes.
    TableId(u16);
    /// Stays the same across publishes, unless the call's signature changes.
    CallId(u32);
    /// Issued through the log, in rising order, and never reused. Each term skips many.
    StreamId(u64);
}

macro_rules! opaque_id {
    ($($(#[$doc:meta])* $name:ident;)+) => {$(
        $(#[$doc])*
        ///
        /// Written as 32 hexadecimal digits.
        #[derive(Clone, Copy, Default, Codec, Eq, Hash, Ord, PartialEq, PartialOrd)]
        pub struct $name(pub [u8; 16]);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}({self})", stringify!($name))
            }
        }

        impl FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    )+};
}

opaque_id! {
    /// A player or a service, derived from its token's issuer and subject.
    Identity;
    /// One history. Founding and restoring each make a new one.
    WorldId;
}

/// One identity in 2^32 has this by chance, and is then rationed as a guest is.
const GUEST_MARK: [u8; 4] = *b"gues";
const SERVICE_MARK: [u8; 4] = *b"serv";

impl Identity {
    /// Replaces the second half with a mark and the time, in seconds since 1970, at which a guest
    /// was admitted. So every node can tell how new a guest is without keeping anything.
    #[must_use]
    pub fn into_guest(mut self, admitted_seconds: u32) -> Identity {
        self.0[8..12].copy_from_slice(&GUEST_MARK);
        self.0[12..].copy_from_slice(&admitted_seconds.to_be_bytes());
        self
    }

    /// Puts a mark where a guest has its own. To the log a service is an administrator, and this tells
    /// the two apart.
    #[must_use]
    pub fn into_service(mut self) -> Identity {
        self.0[8..12].copy_from_slice(&SERVICE_MARK);
        self
    }

    /// A player's may have the mark by chance, so this must grant nothing.
    pub fn has_service_mark(self) -> bool {
        self.0[8..12] == SERVICE_MARK
    }

    /// When this guest was first admitted. `None` for anyone who has signed in.
    pub fn guest_since(self) -> Option<Timestamp> {
        let seconds = self.0[8..].strip_prefix(&GUEST_MARK)?.first_chunk()?;
        Some(Timestamp(
            i64::from(u32::from_be_bytes(*seconds)) * 1_000_000,
        ))
    }
}

impl Offset {
    #[must_use]
    pub fn next(self) -> Offset {
        Offset(self.0 + 1)
    }
}

/// Names one request for good. A stream's sequence numbers start at 1.
#[derive(Clone, Copy, Debug, Codec, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct RequestId {
    pub stream: StreamId,
    pub sequence: u64,
}

impl RequestId {
    /// Reads what `Display` writes.
    pub fn parse(text: &str) -> Option<Self> {
        let (stream, sequence) = text.split_once('-')?;
        let (stream, sequence) = (StreamId(stream.parse().ok()?), sequence.parse().ok()?);
        (sequence > 0).then_some(Self { stream, sequence })
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.stream, self.sequence)
    }
}

/// Who is on a connection.
#[derive(Clone, Copy, Debug, Codec, Eq, Hash, PartialEq)]
pub struct Principal {
    pub identity: Identity,
    /// May publish, make administrators' calls and read every row.
    pub admin: bool,
}
