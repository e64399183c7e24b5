//! Accepts a client from another node only once this one can serve it at once: it has come as far as
//! the client's cache, and has few others to resume. Until then the client plays on where it is.

use super::behind::CATCHING_UP_MAX;
use super::{CommittedState, not_serving};
use crate::messages::ToConnection;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use worldkeep_protocol::CloseReason;
use worldkeep_schema::{Moment, Offset, WorldId};
use worldkeep_views::ConnectionId;

/// So many may be between their nodes. Each commit is replayed for each of them, so past a number
/// that depends on the rate of commits, resumes fall ever further behind.
const WINDOW_MIN: usize = 32;
const WINDOW_MAX: usize = 224;
/// The window narrows while so many tasks wait for the thread, and widens four times as slowly.
const BACKLOG: usize = 16;
const STEPS_PER_PLACE: usize = 4;
/// One who has not logged in by then gives up its place. The others keep theirs while they resume.
const PLACE_KEPT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Movers {
    waiting: VecDeque<(ConnectionId, WorldId, Offset)>,
    /// When each was accepted, and the offset of the last purge before that.
    accepted: BTreeMap<ConnectionId, (Moment, Offset)>,
    widening: usize,
}

impl Movers {
    pub fn add(&mut self, connection: ConnectionId, world: WorldId, offset: Offset) {
        self.waiting.push_back((connection, world, offset));
    }

    pub fn remove(&mut self, connection: ConnectionId) {
        self.waiting.retain(|it| it.0 != connection);
        self.accepted.remove(&connection);
    }

    /// A client that is between its nodes counts as connected, so a later purge takes no events from it.
    pub fn purge_before(&self, connection: ConnectionId) -> Option<Offset> {
        self.accepted
            .get(&connection)
            .map(|&(_, purged_at)| purged_at)
    }

    fn places(&self) -> usize {
        (WINDOW_MIN + self.widening / STEPS_PER_PLACE).saturating_sub(self.accepted.len())
    }
}

impl CommittedState {
    pub(super) fn answer_movers(&mut self) {
        let (movers, now) = (&mut self.movers, self.now);
        if movers.waiting.is_empty() {
            return;
        }
        movers.accepted.retain(|&connection, (at, _)| {
            now.since(*at)
                < self
                    .logins
                    .principal_of(connection)
                    .map_or(PLACE_KEPT, |_| CATCHING_UP_MAX)
        });
        let mut places = movers.places();
        let loaded = self.loaded.as_ref().filter(|_| self.serving);
        movers.waiting.retain(|&(connection, world, offset)| {
            let answer = match loaded {
                None => ToConnection::Close(not_serving()),
                Some(loaded) if loaded.id != world => ToConnection::Close(CloseReason::OtherWorld),
                // It could not resume here, and will have passed the purge when it is next asked to move.
                Some(loaded) if offset < loaded.views.purged_at() => ToConnection::Close(
                    CloseReason::Unavailable("the world has just been purged".into()),
                ),
                Some(loaded) if loaded.world.offset() < offset || places == 0 => return true,
                Some(loaded) => {
                    places -= 1;
                    (movers.accepted).insert(connection, (now, loaded.views.purged_at()));
                    ToConnection::MoveAccepted
                }
            };
            self.delta_batches.open.tell(connection, answer);
            false
        });
    }

    pub(super) fn count_welcome(&mut self, connection: ConnectionId) {
        let movers = &mut self.movers;
        let was_full = movers.places() == 0;
        if movers.accepted.remove(&connection).is_none() {
            return;
        }
        let widest = (WINDOW_MAX - WINDOW_MIN) * STEPS_PER_PLACE;
        movers.widening = match self.players.waiting() + self.behind.len() >= BACKLOG {
            true => movers.widening.saturating_sub(STEPS_PER_PLACE),
            false => widest.min(movers.widening + usize::from(was_full)),
        };
    }
}
