//! Bounds the rows that all long reads have gathered, and their notes of what has been written meanwhile.
//!
//! Once they have their share, one large read at a time goes on, and the other large ones wait. None is refused.

use super::{Need, Views};
use crate::ConnectionId;
use foldhash::fast::FixedState;
use hashbrown::HashMap;

/// A read that holds no more never waits. A node has only a few dozen under way.
const SMALL_BYTES_MAX: usize = 1 << 20;
/// After a second, the one that goes on gives way to any that has had less than this part of its work, and begins
/// again. Work counts across such tries, so each is allowed more than the last.
const SENIORITY_MAX: usize = 8;

#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub(super) enum Reader {
    Cache(ConnectionId),
    Answer(ConnectionId),
}

#[derive(Default)]
pub(super) struct ReadRoom {
    /// The large ones.
    held: HashMap<Reader, usize, FixedState>,
    bytes: usize,
    /// What each has had while it was large.
    work: HashMap<Reader, usize, FixedState>,
    /// It goes on, on top of the share.
    favoured: Option<Reader>,
}

impl Views {
    /// Changes [`Limits::bytes_at_once_max`](crate::Limits::bytes_at_once_max).
    pub fn limit_bytes_at_once(&mut self, bytes: Option<usize>) {
        self.limits.bytes_at_once_max = bytes;
    }

    /// What an unfinished one-off query holds.
    pub fn gathered_for_answer(&self, connection: ConnectionId) -> usize {
        (self.answers.get(&connection)).map_or(0, |it| it.held_bytes())
    }

    /// The same for a snapshot, or a change of queries.
    pub fn gathered_for_cache(&self, connection: ConnectionId) -> usize {
        (self.behind.get(&connection)).map_or(0, |it| it.catch_up.read_bytes())
    }

    pub(super) fn may_go_on(&mut self, reader: Reader) -> bool {
        let room = &mut self.read_room;
        let of_favoured = room.favoured.map_or(0, |it| room.held[&it]);
        if room.bytes - of_favoured <= self.limits.read_bytes_max()
            || !room.held.contains_key(&reader)
        {
            return true;
        }
        let favoured = *room.favoured.get_or_insert(reader);
        let [own, other] = [reader, favoured].map(|it| room.work.get(&it).copied().unwrap_or(0));
        if self.limits.is_under_a_second(other) || other <= SENIORITY_MAX * own {
            return favoured == reader;
        }
        match favoured {
            Reader::Answer(connection) => self.rest_answer(connection),
            Reader::Cache(connection) => {
                self.rest(connection, Need::Reading);
                self.rest(connection, Need::CatchingUp);
            }
        }
        self.read_room.favoured = Some(reader);
        true
    }
}

impl ReadRoom {
    /// Takes the work of a slice, and whether that was the reader's last.
    pub fn count_work(&mut self, reader: Reader, work: usize, is_done: bool) {
        if is_done {
            self.work.remove(&reader);
        } else if self.held.contains_key(&reader) {
            *self.work.entry(reader).or_default() += work;
        }
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.work.remove(&Reader::Cache(connection));
        self.work.remove(&Reader::Answer(connection));
    }

    pub fn set(&mut self, reader: Reader, bytes: usize) {
        self.bytes -= self.held.remove(&reader).unwrap_or(0);
        if bytes > SMALL_BYTES_MAX {
            self.bytes += bytes;
            self.held.insert(reader, bytes);
        } else {
            self.favoured.take_if(|it| *it == reader);
        }
    }
}
