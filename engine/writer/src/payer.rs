//! Who is charged for the writer's time.

use crate::shares::WorkKind;
use std::hash::{Hash, Hasher};
use worldkeep_schema::{Identity, StreamId};

/// Whose account pays for an input.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Payer {
    Player(Identity),
    /// Administrators share an identity, and one's import should not hold up another's command.
    Administrator(StreamId),
    Service(Identity),
    Login(Identity),
    /// For the logins of all new guests in one class of age.
    Newcomers(u8),
    Recheck(Identity),
}

/// One number hashes much faster than a variant and a slice, and each kind has its own table.
impl Hash for Payer {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u128(self.number());
    }
}

impl Payer {
    /// It tells apart the payers of one kind.
    #[inline]
    pub(crate) fn number(self) -> u128 {
        match self {
            Payer::Player(who) | Payer::Service(who) | Payer::Login(who) | Payer::Recheck(who) => {
                u128::from_le_bytes(who.0)
            }
            Payer::Administrator(stream) => stream.0.into(),
            Payer::Newcomers(class) => class.into(),
        }
    }

    #[inline]
    pub(crate) fn kind(self) -> WorkKind {
        match self {
            Payer::Player(_) => WorkKind::Players,
            Payer::Administrator(_) => WorkKind::Administrators,
            Payer::Service(_) => WorkKind::Services,
            Payer::Login(_) | Payer::Newcomers(_) => WorkKind::Logins,
            Payer::Recheck(_) => WorkKind::Rechecks,
        }
    }
}
