//! Which queries so many players have that they are the game's own.
//!
//! Work on a topic is done once, so it would be wrong to end a crowd for what one player could not
//! afford. But dividing it among the topic's holders would show where a hidden avatar is. So it is
//! divided by how many have the query's *text*, whatever their parameters and rows.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;
use worldkeep_schema::{Identity, Moment};

/// Bills are counted in so many parts of a row, and a player pays one at least. So a crowd's topic
/// can take most of the thread, but not all.
pub(crate) const PARTS: usize = 16;
/// Fewer players than twice this pay in full.
const PLAYERS_PER_DIVISOR: usize = 4;
/// Under one text a player may have one query's meters divided, and so many more. Otherwise it could
/// make any number of costly topics of its own with the crowd's text.
const SPARE_METERS: usize = 8;
/// A crowd that was cut off comes back one by one, and the first must not be ended for being few.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

/// The hash is one for which no player can find a second text.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub(crate) struct TextId(u64);

/// The query for which a player holds a meter.
#[derive(Clone, Copy)]
pub(crate) struct Source {
    pub text: TextId,
    pub topics: usize,
    /// Whether no rule has a part in what it comes to, and whether no parameter has either.
    pub is_public: bool,
    pub is_fixed: bool,
}

#[derive(Default)]
pub(crate) struct Crowds {
    members: HashMap<(TextId, Identity), Member, FixedState>,
    sizes: HashMap<TextId, usize, FixedState>,
    /// As of the last [`Crowds::recount`], for the texts that are not paid in full.
    parts: HashMap<TextId, usize, FixedState>,
    /// The texts whose parts are out of date, and since which recount.
    changed: HashMap<TextId, Option<Moment>, FixedState>,
}

#[derive(Default, Eq, PartialEq)]
struct Member {
    queries: u32,
    divided_meters: usize,
}

impl TextId {
    pub fn of(text: &str) -> TextId {
        let mut hasher = DefaultHasher::new();
        text.hash(&mut hasher);
        TextId(hasher.finish())
    }
}

fn parts_among(players: usize) -> usize {
    PARTS >> (players / PLAYERS_PER_DIVISOR).clamp(1, PARTS).ilog2()
}

impl Crowds {
    pub fn add_query(&mut self, text: TextId, player: Identity) {
        self.change(text, player, |member| member.queries += 1);
    }

    pub fn remove_query(&mut self, text: TextId, player: Identity) {
        self.change(text, player, |member| member.queries -= 1);
    }

    /// Returns whether the player may have one more meter divided under this text.
    pub fn add_meter(&mut self, Source { text, topics, .. }: Source, player: Identity) -> bool {
        self.change(text, player, |member| {
            // A view that moves holds its new topics before it releases the old ones.
            let has_room = member.divided_meters < 2 * topics + SPARE_METERS;
            member.divided_meters += usize::from(has_room);
            has_room
        })
    }

    pub fn remove_meter(&mut self, text: TextId, player: Identity) {
        self.change(text, player, |member| member.divided_meters -= 1);
    }

    /// What each player pays of a divided meter. It changes only at a [`Crowds::recount`].
    pub fn parts(&self, text: TextId) -> usize {
        self.parts.get(&text).copied().unwrap_or(PARTS)
    }

    pub fn recount(&mut self, now: Moment) {
        self.changed.retain(|&text, since| {
            let parts = parts_among(self.sizes.get(&text).copied().unwrap_or(0));
            let has_shrunk = self.parts.get(&text).is_some_and(|&before| before < parts);
            if has_shrunk && now.since(*since.get_or_insert(now)) < REMEMBERED_FOR {
                return true;
            }
            match parts {
                PARTS => self.parts.remove(&text),
                _ => self.parts.insert(text, parts),
            };
            false
        });
    }

    fn change<T>(
        &mut self,
        text: TextId,
        player: Identity,
        change: impl FnOnce(&mut Member) -> T,
    ) -> T {
        let mut entry = match self.members.entry((text, player)) {
            Entry::Occupied(known) => known,
            Entry::Vacant(vacant) => vacant.insert_entry(Member::default()),
        };
        let counts = |member: &Member| isize::from(member.queries > 0);
        let before = counts(entry.get());
        let result = change(entry.get_mut());
        let growth = counts(entry.get()) - before;
        if *entry.get() == Member::default() {
            entry.remove();
        }
        if growth != 0 {
            let size = self.sizes.entry(text).or_default();
            *size = size.strict_add_signed(growth);
            let size = *size;
            if size == 0 {
                self.sizes.remove(&text);
            }
            match parts_among(size) == self.parts(text) {
                true => _ = self.changed.remove(&text),
                false => _ = self.changed.entry(text).or_default(),
            }
        }
        result
    }
}
