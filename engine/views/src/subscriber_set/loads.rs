//! Finds the players whose subscribed queries take more than their share of the commits' time.
//!
//! A commit cannot stop half way, so the views of such a *heavy* player are kept up to date in slices
//! for a while. It loses nothing by that, so the counts need only be rough. They are of work rather
//! than of a clock's time, which would cost more to read than most tries do.

use crate::work_cause::WorkCause;
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use smallvec::SmallVec;
use std::time::Duration;
use worldkeep_schema::{Allowance, Identity, Moment, Timestamp};
use worldkeep_search::time_of;

/// A player's share is one part in this many of the thread's time.
pub const TIME_SHARE: u32 = 20;
const SHARE: Allowance = Allowance::new(Duration::from_millis(3), TIME_SHARE);
/// So long that the commits which a player makes long stay out of the others' 99th percentile.
const HEAVY_FOR: Duration = Duration::from_secs(10);
/// Each written row counts as this much time passing, divided among the connections, within these bounds.
/// So a player can always afford to see every row, and where it delays few others, to rank or join them too.
const MICROS_PER_WRITTEN_ROW: usize = 4096;
const MICROS_PER_WRITTEN_ROW_BOUNDS: (usize, usize) = (16, 128);
/// Work that several players share comes out of this first, since in slices each would do it all again.
const COMMON: Allowance = Allowance::new(Duration::from_millis(200), 2);
/// The rest is divided among this many at most. So a crowd's topics can take most of the thread, but not all.
const DIVISOR_MAX: usize = 8;
/// Shared work is divided once there is this much for each holder.
const UNDIVIDED_WORK_MAX: usize = 16;

type ByPlayer<T> = HashMap<Identity, T, FixedState>;

#[derive(Default)]
pub(crate) struct Loads {
    is_paced: bool,
    /// The world's, so that a node which is catching up judges as a live one does.
    time: Moment,
    /// What written rows have counted as.
    added_micros: u64,
    shared: HashMap<WorkCause, Shared, FixedState>,
    common_full_at: Moment,
    /// When each player's [`SHARE`] is full again.
    full_at: ByPlayer<Moment>,
    heavy_until: ByPlayer<Moment>,
    /// Those two are swept when the first has so many players.
    sweep_at: usize,
    /// How often a player has been found heavy.
    pub verdicts: u64,
}

#[derive(Default)]
struct Shared {
    /// With how many times each holds it.
    holders: ByPlayer<u32>,
    work: usize,
    divided: usize,
}

impl Loads {
    pub fn new(is_paced: bool) -> Loads {
        Loads {
            is_paced,
            ..Loads::default()
        }
    }

    #[inline]
    pub fn begin_commit(&mut self, time: Timestamp, written_rows: usize, connections: usize) {
        self.time = Moment(time.0.try_into().unwrap_or(0));
        let (least, most) = MICROS_PER_WRITTEN_ROW_BOUNDS;
        let part = MICROS_PER_WRITTEN_ROW.checked_div(connections);
        self.added_micros += (written_rows * part.map_or(0, |it| it.clamp(least, most))) as u64;
    }

    #[inline]
    pub fn is_heavy(&self, player: Option<Identity>) -> bool {
        player.is_some_and(|it| self.heavy_until.get(&it) > Some(&self.time))
    }

    pub fn hold(&mut self, cause: WorkCause, player: Identity) {
        let holders = &mut self.shared.entry(cause).or_default().holders;
        *holders.entry(player).or_default() += 1;
    }

    pub fn release(&mut self, cause: WorkCause, player: Identity) {
        let Entry::Occupied(mut shared) = self.shared.entry(cause) else {
            unreachable!("it was held");
        };
        let holders = &mut shared.get_mut().holders;
        (holders.entry(player)).and_replace_entry_with(|_, count| (count > 1).then(|| count - 1));
        if holders.is_empty() {
            shared.remove();
        }
    }

    /// Counts work for all who hold `cause`.
    #[inline]
    pub fn add_shared(&mut self, cause: WorkCause, work: usize) {
        let Some(shared) = self.shared.get_mut(&cause) else {
            return;
        };
        shared.work += work;
        let (undivided, count) = (shared.work - shared.divided, shared.holders.len());
        if undivided <= UNDIVIDED_WORK_MAX * count {
            return;
        }
        shared.divided = shared.work;
        let mut common = COMMON.with_full_at(self.common_full_at);
        if count > 1 && common.try_spend(self.time, time_of(undivided)) {
            self.common_full_at = common.full_at();
            return;
        }
        for player in SmallVec::<[_; 4]>::from_iter(shared.holders.keys().copied()) {
            self.add_own(player, undivided / count.min(DIVISOR_MAX));
        }
    }

    pub fn add_own(&mut self, player: Identity, work: usize) {
        if !self.is_paced || self.is_heavy(Some(player)) {
            return;
        }
        let now = Moment(self.time.0 + self.added_micros);
        if self.full_at.len() >= self.sweep_at {
            self.full_at.retain(|_, full_at| *full_at > now);
            self.heavy_until.retain(|_, until| *until > self.time);
            self.sweep_at = 2 * self.full_at.len() + 64;
        }
        let full_at = self.full_at.entry(player).or_default();
        let mut share = SHARE.with_full_at(*full_at);
        share.spend(now, time_of(work));
        *full_at = share.full_at();
        if share.is_overdrawn(now) {
            *full_at = now;
            self.heavy_until.insert(player, self.time + HEAVY_FOR);
            self.verdicts += 1;
        }
    }

    /// The causes that no player holds but heavy ones, each with how many times they do.
    pub fn causes_of_heavy(&self) -> impl Iterator<Item = (WorkCause, u32)> {
        let all = self.shared.iter();
        let theirs = all.filter(|(_, it)| it.holders.keys().all(|&it| self.is_heavy(Some(it))));
        theirs.map(|(&cause, it)| (cause, it.holders.values().sum()))
    }

    pub fn has_one_holder(&self, cause: WorkCause) -> bool {
        (self.shared.get(&cause)).is_some_and(|it| it.holders.len() == 1)
    }

    /// Since it was first held.
    pub fn work_for(&self, cause: WorkCause) -> usize {
        self.shared.get(&cause).map_or(0, |it| it.work)
    }
}
