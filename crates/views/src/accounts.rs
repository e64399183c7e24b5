//! What each player's standing queries cost in commits, and whose have cost too much.
//!
//! A commit cannot wait, so this work cannot be paced, only ended. A player has a share of the
//! thread, and may run a millisecond ahead of it. Anything more delays the others, and comes out of
//! a reserve that fills so slowly that such delays stay out of their 99th percentile.
//!
//! A player pays for its own views' moves, and for the topics and groups that it alone holds.
//! Work on rows that may be hidden from it is counted, but never billed.
//! Time is the world's, so a node that is catching up charges what a live one does.

use crate::budget::{Limits, TIME_PER_ROW};
use fastrand::Rng;
use hashbrown::HashMap;
use std::cell::{Cell, RefCell};
use std::num::NonZeroU64;
use std::time::Duration;
use worldkeep_schema::{Principal, Timestamp};

/// A player's work may take one part in this many of the thread's time.
pub const TIME_SHARE: u32 = 20;
/// Holding the thread for this long does not count as delaying anyone.
pub const BRIEF_HOLD: Duration = Duration::from_millis(1);
/// What a player holds it for beyond that may take one part in this many.
pub const LONG_HOLD_SHARE: u32 = 500;
pub const BRIEF_WORK: usize = BRIEF_HOLD.div_duration_f64(TIME_PER_ROW).round() as usize;

/// The share also grows with each row written to a public table, and at least with each commit, by this much divided among the viewers, within these
/// bounds. So a player may always see every commit, and a few players may use the whole thread.
const WORK_PER_WRITTEN_ROW: usize = 2048;
const WORK_PER_WRITTEN_ROW_BOUNDS: (usize, usize) = (8, 128);
/// Work is billed in pieces of this size, each to whoever's work ends it. That is right on average,
/// and spares most commits from asking who holds a topic.
const SAMPLE_WORK: usize = 1024;
const DEBTS_KEPT_MIN: usize = 64;

/// A player's identity, shortened. Administrators pay for nothing.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub(crate) struct Payer(NonZeroU64);

/// Counts the holds on something, and knows if they are all one player's.
#[derive(Clone, Copy, Default)]
pub(crate) struct Holders {
    first: Option<Payer>,
    /// Never more than `first` really has.
    of_first: u32,
    count: u32,
}

/// Why all of a player's viewers must be evicted at the end of this commit.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Stop {
    Overdrawn,
    /// One of its joins or rankings ran out of budget.
    TooLarge,
}

pub(crate) struct Accounts {
    reserve: usize,
    time: Timestamp,
    /// Each player's part of the rows that earlier commits wrote, and of this one's. It may run that
    /// much further ahead in this one, or a large commit would be work that nobody can afford.
    earned_by_rows: u64,
    earning: u64,
    until_sample: Cell<isize>,
    unbilled: Cell<usize>,
    books: RefCell<Books>,
    /// In this commit, and how many of them [`Accounts::next_stopped`] has given.
    stopped: RefCell<Vec<(Payer, Stop)>>,
    stopped_seen: Cell<usize>,
}

struct Books {
    /// Random gaps keep a regular workload from having its samples fall on others.
    gaps: Rng,
    gaps_total: usize,
    debts: HashMap<Payer, Debt>,
    tidy_at: usize,
}

/// Each amount is paid once a player's earnings, of that kind, have reached it.
#[derive(Clone, Copy, Default)]
struct Debt {
    share: u64,
    reserve: u64,
    /// Until the reserve is whole again.
    barred: bool,
}

impl Payer {
    pub fn of(principal: Principal) -> Option<Payer> {
        let bits = u128::from_le_bytes(principal.identity.0);
        let folded = NonZeroU64::new(bits as u64 ^ (bits >> 64) as u64);
        (!principal.admin).then(|| Payer(folded.unwrap_or(NonZeroU64::MAX)))
    }
}

impl Holders {
    #[inline]
    pub fn add(&mut self, holder: Option<Payer>) {
        if self.of_first == 0 {
            self.first = holder;
        }
        self.of_first += u32::from(self.first == holder);
        self.count += 1;
    }

    #[inline]
    pub fn remove(&mut self, holder: Option<Payer>) {
        self.of_first = (self.of_first).saturating_sub(u32::from(self.first == holder));
        self.count -= 1;
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    #[inline]
    pub fn payer(&self) -> Option<Payer> {
        (self.first).filter(|_| self.count > 0 && self.of_first == self.count)
    }
}

impl Accounts {
    pub fn new(limits: &Limits) -> Accounts {
        Accounts {
            reserve: limits.standing_reserve,
            time: Timestamp(0),
            earned_by_rows: 0,
            earning: 0,
            until_sample: Cell::new(SAMPLE_WORK as isize),
            unbilled: Cell::new(0),
            books: RefCell::new(Books {
                gaps: Rng::with_seed(0),
                gaps_total: SAMPLE_WORK,
                debts: HashMap::new(),
                tidy_at: DEBTS_KEPT_MIN,
            }),
            stopped: RefCell::default(),
            stopped_seen: Cell::new(0),
        }
    }

    #[inline]
    pub fn begin_commit(&mut self, time: Timestamp, written_rows: usize, viewers: usize) {
        let (least, most) = WORK_PER_WRITTEN_ROW_BOUNDS;
        let each = (WORK_PER_WRITTEN_ROW >> (viewers | 1).ilog2()).clamp(least, most);
        self.earned_by_rows += std::mem::replace(&mut self.earning, (written_rows * each) as u64);
        self.time = time;
        self.stopped.get_mut().clear();
        self.stopped_seen.set(0);
    }

    #[inline]
    pub fn charge(&self, work: usize, payer: impl FnOnce() -> Option<Payer>) {
        self.until_sample
            .set(self.until_sample.get() - work as isize);
        if self.until_sample.get() <= 0 {
            self.bill(payer());
        }
    }

    #[inline]
    pub fn count_unbilled(&self, work: usize) {
        self.unbilled.set(self.unbilled.get() + work);
    }

    /// All the work so far, billed or not.
    pub fn work(&self) -> usize {
        self.charged() + self.unbilled.get()
    }

    /// What each player has earned since time began.
    pub fn earned(&self) -> u64 {
        earned(self.time, TIME_SHARE) + self.earned_by_rows
    }

    /// The work that was billed, whoever paid.
    pub fn charged(&self) -> usize {
        self.books.borrow().gaps_total - self.until_sample.get() as usize
    }

    pub fn stop(&self, payer: Payer, stop: Stop) {
        if self.stop_of(Some(payer)).is_none() {
            self.stopped.borrow_mut().push((payer, stop));
        }
    }

    #[inline]
    pub fn stop_of(&self, payer: Option<Payer>) -> Option<Stop> {
        let stopped = self.stopped.borrow();
        (stopped.iter()).find_map(|&(other, stop)| (Some(other) == payer).then_some(stop))
    }

    #[inline]
    pub fn has_stopped_any(&self) -> bool {
        !self.stopped.borrow().is_empty()
    }

    /// Gives each player who was stopped once.
    #[inline]
    pub fn next_stopped(&self) -> Option<Payer> {
        let (payer, _) = *self.stopped.borrow().get(self.stopped_seen.get())?;
        self.stopped_seen.set(self.stopped_seen.get() + 1);
        Some(payer)
    }

    /// How long a player who ran out has to wait.
    pub fn barred_for(&self, payer: Payer, now: Timestamp) -> Option<Duration> {
        let debt = *self.books.borrow().debts.get(&payer)?;
        let owed = debt.reserve.saturating_sub(earned(now, LONG_HOLD_SHARE));
        let time = TIME_PER_ROW * LONG_HOLD_SHARE * owed.try_into().unwrap_or(u32::MAX);
        (debt.barred && owed > 0).then_some(time)
    }

    #[cold]
    fn bill(&self, payer: Option<Payer>) {
        let (books, mut work) = (&mut *self.books.borrow_mut(), 0);
        while self.until_sample.get() <= 0 {
            let gap = books.gaps.u32(1..2 * SAMPLE_WORK as u32);
            (self.until_sample).set(self.until_sample.get() + gap as isize);
            books.gaps_total += gap as usize;
            work += SAMPLE_WORK as u64;
        }
        let Some(payer) = payer else { return };
        let share = self.earned();
        let reserve = earned(self.time, LONG_HOLD_SHARE);
        if books.debts.len() >= books.tidy_at {
            (books.debts).retain(|_, debt| debt.share > share || debt.reserve > reserve);
            books.tidy_at = DEBTS_KEPT_MIN.max(2 * books.debts.len());
        }
        let debt = books.debts.entry(payer).or_default();
        let ahead = debt.share.saturating_sub(share) + work;
        let excess = ahead.saturating_sub(BRIEF_WORK as u64 + self.earning);
        debt.barred &= debt.reserve > reserve;
        debt.share = share + ahead - excess;
        debt.reserve = debt.reserve.max(reserve) + excess;
        if debt.reserve - reserve > self.reserve as u64 {
            debt.barred = true;
            self.stop(payer, Stop::Overdrawn);
        }
    }
}

/// The work that fits in one part in `share` of all time so far.
fn earned(time: Timestamp, share: u32) -> u64 {
    (time.since(Timestamp(0)).as_nanos() / (TIME_PER_ROW * share).as_nanos()) as u64
}
