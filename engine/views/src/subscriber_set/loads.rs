//! Finds the players whose subscribed queries take more than their share of the commits' time.
//!
//! A commit cannot stop half way, so the views of such a *heavy* player are kept up to date in slices
//! for a while. It loses nothing by that, so the counts need only be rough. They are of work rather
//! than of a clock's time, which would cost more to read than most tries do.

use super::lacking;
use super::parties::{Asked, Askers, Party, follows_hidden};
use crate::deltas::TopicId;
use crate::plans::Prepared;
use crate::topics::Topics;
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
    askers: Askers,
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
    parties: SmallVec<[Party; 1]>,
    /// Those of administrators.
    free_holds: u32,
    work: usize,
    /// How far [`COMMON`] has paid for that.
    commonly_paid: usize,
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

    /// Has one query hold the topics `new` in place of `old`, here and in their count of memory. Both are sorted. An administrator is no `player`.
    pub fn rehold(
        &mut self,
        topics: &mut Topics,
        (player, prepared): (Option<Identity>, &Prepared),
        [old, new]: [&[TopicId]; 2],
    ) {
        let [was, is] = [old, new].map(|it| {
            (prepared.is_personal && follows_hidden(topics, prepared, it))
                .then_some(prepared.outline)
        });
        let [kept_old, kept_new] = if was == is { [old, new] } else { [&[][..]; 2] };
        for topic in lacking(new, kept_old) {
            topics.count_hold(topic, is.is_some(), 1);
            let party = |cause| Asked::party_of(cause, topics.group_of(topic), is);
            topics.for_each_cause(topic, |cause| self.hold(cause, party(cause), player));
        }
        for topic in lacking(old, kept_new) {
            topics.count_hold(topic, was.is_some(), -1);
            let party = |cause| Asked::party_of(cause, topics.group_of(topic), was);
            topics.for_each_cause(topic, |cause| self.release(cause, party(cause), player));
        }
        match (player, was, is) {
            (Some(player), None, Some(_)) => self.askers.add(player, prepared),
            (Some(player), Some(_), None) => self.askers.remove(player, prepared),
            _ => {}
        }
    }

    fn hold(&mut self, cause: WorkCause, asked: Option<Asked>, player: Option<Identity>) {
        let Shared {
            parties,
            free_holds,
            ..
        } = self.shared.entry(cause).or_default();
        let Some(player) = player else {
            return *free_holds += 1;
        };
        let position = parties.iter().position(|it| it.asked == asked);
        let position = position.unwrap_or_else(|| {
            parties.push(Party {
                asked,
                ..Party::default()
            });
            parties.len() - 1
        });
        parties[position].holders.add(player);
    }

    fn release(&mut self, cause: WorkCause, asked: Option<Asked>, player: Option<Identity>) {
        let Entry::Occupied(mut shared) = self.shared.entry(cause) else {
            unreachable!("it was held");
        };
        let Shared {
            parties,
            free_holds,
            ..
        } = shared.get_mut();
        if let Some(player) = player {
            let position = parties
                .iter()
                .position(|it| it.asked == asked)
                .expect("it was held");
            parties[position].holders.remove(player);
            if parties[position].holders.count() == 0 {
                parties.swap_remove(position);
            }
        } else {
            *free_holds -= 1;
        }
        if parties.is_empty() && *free_holds == 0 {
            shared.remove();
        }
    }

    /// Counts work for all who hold `cause`. If it was for an unwritten row, `reaching` are the causes that have
    /// reached that, sorted.
    #[inline]
    pub fn add_shared(&mut self, cause: WorkCause, work: usize, reaching: &[WorkCause]) {
        let excused = self.bystanders(cause, reaching);
        let Some(shared) = self.shared.get_mut(&cause) else {
            return;
        };
        shared.work += work;
        let mut charges = SmallVec::<[_; 4]>::new();
        for party in (shared.parties.iter_mut()).filter(|it| !excused.contains(&it.asked)) {
            party.work += work;
            let (undivided, count) = (party.work - party.divided, party.holders.count());
            if undivided <= UNDIVIDED_WORK_MAX * count {
                continue;
            }
            party.divided = party.work;
            let mut common = COMMON.with_full_at(self.common_full_at);
            let unpaid = undivided.min(shared.work - shared.commonly_paid);
            if party.may_be_crowd(&self.askers) && common.try_spend(self.time, time_of(unpaid)) {
                (self.common_full_at, shared.commonly_paid) = (common.full_at(), shared.work);
                continue;
            }
            let part = undivided / count.min(DIVISOR_MAX);
            party.charged += part;
            charges.extend(party.holders.iter().map(|player| (player, part)));
        }
        for (player, part) in charges {
            self.add_own(player, part);
        }
    }

    /// The parties of one player who holds `cause`, but none of those that have reached a row.
    #[inline]
    fn bystanders(&self, cause: WorkCause, reaching: &[WorkCause]) -> Vec<Option<Asked>> {
        let is_foreign = !reaching.is_empty() && reaching.binary_search(&cause).is_err();
        let shared = is_foreign.then(|| self.shared.get(&cause)).flatten();
        let Some(shared) = shared.filter(|it| it.parties.len() > 1) else {
            return Vec::new();
        };
        let has_reached = |player| {
            let all = reaching.iter().filter_map(|it| self.shared.get(it));
            all.flat_map(|it| &it.parties)
                .any(|it| it.holders.has(player))
        };
        let alone = shared
            .parties
            .iter()
            .filter(|it| !it.may_be_crowd(&self.askers));
        (alone.filter(|it| !it.holders.iter().any(has_reached)))
            .map(|it| it.asked)
            .collect()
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

    /// The causes that nobody holds but heavy players.
    pub fn causes_of_heavy(&self) -> impl Iterator<Item = WorkCause> {
        let theirs = self.shared.iter().filter(|(_, it)| {
            let mut players = it.parties.iter().flat_map(|it| it.holders.iter());
            it.free_holds == 0 && players.all(|it| self.is_heavy(Some(it)))
        });
        theirs.map(|(&cause, _)| cause)
    }

    /// What the player answers for alone, and what it has been charged as one of a crowd.
    pub fn own_work_for(&self, cause: WorkCause, player: Identity) -> usize {
        let parties = self.shared[&cause].parties.iter();
        let own = parties.filter(|it| it.holders.has(player));
        let work = |it: &Party| match it.may_be_crowd(&self.askers) {
            true => it.charged,
            false => it.work,
        };
        own.map(work).sum()
    }

    /// Since it was first held.
    pub fn work_for(&self, cause: WorkCause) -> usize {
        self.shared.get(&cause).map_or(0, |it| it.work)
    }
}
