//! Finds the streams that a login must look at, without reading all of its player's.
//!
//! One identity can hold tens of thousands of streams, and each login asks which of them know its sign-in, and which
//! owe a logout. So those of a player who has many are indexed by what their details say. Only a primary keeps the
//! index, and files a player's streams at its first login, so that a new primary has nothing to rebuild.

use std::collections::{BTreeMap, BTreeSet};
use worldkeep_schema::{Identity, StreamId};
use worldkeep_state::{SessionDetails, SessionStatus, World};

/// So many streams are read as quickly as they are filed.
const UNINDEXED_MAX: u32 = 4;
/// A debug build checks the index of a player with up to so many.
const CHECKED_MAX: u32 = 64;
/// What a mark and a player take at most, in trees whose nodes may be half empty.
const MARK_BYTES: usize = 40;
const PLAYER_BYTES: usize = 320;

/// Something that a stream's details say.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Mark {
    /// A client of its session, or of one that game logic has ended, has this sign-in ID.
    SignIn(u32),
    /// Game logic has ended its latest session, which has yet to log out.
    Ended,
}

#[derive(Default)]
pub(crate) struct StreamMarks {
    players: BTreeMap<Identity, Filed>,
    mark_count: usize,
}

#[derive(Default)]
struct Filed {
    /// The player's streams from this one on are yet to be filed.
    until: u64,
    marks: BTreeSet<(Mark, StreamId)>,
}

fn marks_of(details: &SessionDetails) -> impl Iterator<Item = Mark> {
    let ending = details.ending.iter();
    let ended_ids = ending.clone().flat_map(|it| &it.sign_in_ids);
    let sign_ins = (details.sign_in_ids.iter().chain(ended_ids)).map(|&id| Mark::SignIn(id));
    sign_ins.chain(ending.filter(|it| it.is_latest).map(|_| Mark::Ended))
}

fn is_over(world: &World, id: StreamId) -> bool {
    (world.stream(id)).is_none_or(|it| matches!(it.session().status, SessionStatus::Ended(_)))
}

impl StreamMarks {
    #[inline]
    pub(crate) fn size_bytes(&self) -> usize {
        self.mark_count * MARK_BYTES + self.players.len() * PLAYER_BYTES
    }

    /// The player's streams that have the mark, oldest first.
    pub(crate) fn find(&mut self, world: &World, player: Identity, mark: Mark) -> Vec<StreamId> {
        let streams_from = |first| {
            let streams = world.streams_of(player, StreamId(first));
            streams.map(|it| it.session().stream)
        };
        if mark == Mark::SignIn(0) {
            return Vec::new();
        }
        let is_wanted = |id: StreamId| mark != Mark::Ended || !is_over(world, id);
        let read_all = || {
            let has_mark = |&id: &_| marks_of(&world.session_details(id)).any(|it| it == mark);
            Vec::from_iter(streams_from(0).filter(|&id| is_wanted(id)).filter(has_mark))
        };
        if world.streams_held(player) <= UNINDEXED_MAX {
            return read_all();
        }
        let filed = self.players.entry(player).or_default();
        self.mark_count -= filed.marks.len();
        for stream in streams_from(filed.until) {
            let details = world.session_details(stream);
            (filed.marks).extend(marks_of(&details).map(|it| (it, stream)));
            filed.until = stream.0 + 1;
        }
        let marked = (mark, StreamId(0))..=(mark, StreamId(u64::MAX));
        // A game that lets only the newest device play leaves an ended session at each login.
        (filed
            .marks
            .extract_if(marked.clone(), |it| !is_wanted(it.1)))
        .for_each(drop);
        self.mark_count += filed.marks.len();
        let found = Vec::from_iter(filed.marks.range(marked).map(|it| it.1));
        debug_assert!(world.streams_held(player) > CHECKED_MAX || found == read_all());
        found
    }

    /// Must be shown each change to a stream's details, and each stream that is about to be forgotten.
    pub(crate) fn note(&mut self, world: &World, id: StreamId, [old, new]: [&SessionDetails; 2]) {
        let Some(player) = world.stream(id).map(|it| it.owner()) else {
            return;
        };
        if world.streams_held(player) <= UNINDEXED_MAX {
            self.mark_count -= self.players.remove(&player).map_or(0, |it| it.marks.len());
        } else if let Some(filed) = self.players.get_mut(&player)
            && id.0 < filed.until
        {
            self.mark_count -= filed.marks.len();
            marks_of(old).for_each(|it| _ = filed.marks.remove(&(it, id)));
            filed.marks.extend(marks_of(new).map(|it| (it, id)));
            self.mark_count += filed.marks.len();
        }
    }
}
