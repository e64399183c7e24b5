//! The share of the world's memory that unacknowledged outcomes may take.
//!
//! An outcome is never dropped to make room, and may stay for an hour after its player has left. So
//! those who keep most are stopped while there is still room for rows and for other players.

use super::KEPT_BYTES_MIN;
use crate::admission::FEW_STREAMS;
use crate::calls::Sender;
use worldkeep_schema::Identity;
use worldkeep_state::{MemoryLimit, Ration, World};

const SHRINKING_STEPS: usize = 6;

#[derive(Clone, Copy)]
pub(super) struct OutcomeShare {
    /// What outcomes take.
    taken: usize,
    /// Past this, a stream that keeps much gets no long reply.
    crowded: usize,
    /// What they take beyond their share. Tables may grow by as much past the mark of a nearly full world.
    pub excess: usize,
    /// What a stream may come to keep. It shrinks past that mark, so that the longest replies end first.
    kept_bytes_max: usize,
    /// For one identity with many streams. Few streams are bounded by what each may keep.
    of_identity: usize,
}

impl OutcomeShare {
    /// `None` while outcomes take too little for anyone to be refused.
    pub fn measure(world: &World, limit: MemoryLimit, world_bytes: usize) -> Option<Self> {
        let taken = world.outcome_memory_bytes();
        let room = limit.nearly_full.saturating_sub(world_bytes - taken);
        let excess = taken.saturating_sub((room / 4 * 3).max(limit.large / 2 * 3));
        (taken > limit.large).then(|| OutcomeShare {
            taken,
            crowded: room / 2,
            excess,
            kept_bytes_max: match world_bytes.checked_sub(limit.nearly_full) {
                Some(past) if excess > 0 => {
                    KEPT_BYTES_MIN
                        * (1 + SHRINKING_STEPS * limit.large.saturating_sub(past)
                            / limit.large.max(1))
                }
                _ => usize::MAX,
            },
            of_identity: limit.large,
        })
    }

    /// For a reply that is longer than its refusal would be.
    #[cold]
    pub fn refuses(self, world: &World, sender: Sender, reply_bytes: usize) -> bool {
        !sender.principal.admin
            && ((self.taken > self.crowded && sender.kept_bytes > KEPT_BYTES_MIN)
                || sender.kept_bytes + reply_bytes > self.kept_bytes_max
                || hoarded_bytes(world, sender.principal.identity) > self.of_identity)
    }

    /// Refusals are outcomes too. Once they have doubled an identity's share, its requests wait.
    #[cold]
    pub fn ration(self, world: &World, identity: Identity) -> Option<Ration> {
        let most = 2 * self.of_identity;
        (self.taken > most && hoarded_bytes(world, identity) > most).then_some(Ration::BY_COUNT)
    }
}

fn hoarded_bytes(world: &World, identity: Identity) -> usize {
    match world.streams_held(identity) as usize > FEW_STREAMS {
        true => world.outcome_memory_of(identity),
        false => 0,
    }
}
