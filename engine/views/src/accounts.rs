//! What each player's standing queries cost in commits, and whose have cost too much.
//!
//! A commit cannot wait, so this work cannot be paced, only ended. In each period a player may use
//! its share of the thread. Anything more delays the others, and comes out of a reserve that fills
//! so slowly that such delays stay out of their 99th percentile.
//!
//! Matching knows no players: it counts its work on [meters](Meter). Each player who holds a meter
//! pays for all of it, or its [crowd's](crate::crowds) part, so a bill does not show whether anybody
//! else watches the same rows. Bills are only added up when the meters' total says that somebody may be over.
//! The exception is a *common* meter, which two players hold for reasons that tell nothing of their
//! parameters or of hidden rows. The node pays for most of that, while its own allowance lasts.
//! Time is the world's, so a node that is catching up charges what a live one does.

use crate::Limits;
use crate::crowds::{Crowds, PARTS, Source, TextId};
use crate::meter::Meter;
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;
use worldkeep_schema::{Allowance, Identity, Moment, Timestamp};
use worldkeep_search::TIME_PER_ROW;

/// A player's work may take one part in this many of the thread's time.
pub const TIME_SHARE: u32 = 20;
/// Holding the thread for this long does not count as delaying anyone.
pub const BRIEF_HOLD: Duration = Duration::from_millis(1);
/// What a player holds it for beyond that may take one part in this many.
pub const LONG_HOLD_SHARE: u32 = 500;
pub const BRIEF_WORK: usize = BRIEF_HOLD.div_duration_f64(TIME_PER_ROW).round() as usize;
const PERIOD_MICROS: u64 = BRIEF_HOLD.as_micros() as u64 * TIME_SHARE as u64;

/// The share also grows with each row written to a public table, and at least with each commit, by
/// this much divided among the viewers, within these bounds. So a player may always see every
/// commit, and a few players may use the whole thread.
const WORK_PER_WRITTEN_ROW: usize = 2048;
const WORK_PER_WRITTEN_ROW_BOUNDS: (usize, usize) = (8, 128);

/// Of what a common meter counts in a period, its holders pay for this much.
const COMMON_WORK_BILLED: usize = BRIEF_WORK / 8;
/// For the rest, on all common meters together.
const COMMON_ALLOWANCE: Allowance = Allowance::new(Duration::from_millis(200), 2);

type ByPlayer<T> = HashMap<Identity, T, FixedState>;

#[derive(Default)]
pub(crate) struct Accounts {
    reserve: usize,
    now: Moment,
    holds: BTreeMap<(Meter, Identity), Hold>,
    pub crowds: Crowds,
    /// The most that a player pays for each unit on [`Meter::WrittenRows`].
    rate_max: usize,
    period: Period,
    /// Only those that are not full.
    reserves: ByPlayer<Reserve>,
    overdrawn: ByPlayer<Bill>,
    /// How many players hold each meter [openly](Hold::is_open).
    open_holders: HashMap<Meter, u32, FixedState>,
    /// Of the [`COMMON_ALLOWANCE`].
    common_full_at: Moment,
    total: usize,
}

/// What a player had used in the period in which it ran out.
pub(crate) struct Bill {
    pub total: usize,
    pub period: u32,
    /// Of its costliest query on any connection, once that has been looked for.
    pub costliest: Cell<Option<usize>>,
    by_meter: HashMap<Meter, usize, FixedState>,
}

impl Bill {
    pub fn on(&self, meter: Meter) -> usize {
        self.by_meter.get(&meter).copied().unwrap_or(0)
    }
}

#[derive(Clone, Copy)]
struct Hold {
    /// How many times the player holds the meter.
    count: u32,
    /// The text among whose players it is divided.
    crowd: Option<TextId>,
    /// Whether others may find out that somebody holds it.
    is_open: bool,
}

#[derive(Default)]
struct Period {
    number: u64,
    /// What each player may use.
    share: usize,
    readings: HashMap<Meter, usize, FixedState>,
    /// A player's own work, less what its meters had counted before it held them. In [`PARTS`].
    own: ByPlayer<isize>,
    own_max: isize,
    /// The most that meters can have cost any player, and the same with everybody's own work.
    metered: usize,
    total: usize,
    /// Nobody can be overdrawn until the total has passed this.
    safe: usize,
}

struct Reserve {
    allowance: Allowance,
    /// Until it is full again.
    is_barred: bool,
    second_chance: SecondChance,
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum SecondChance {
    Unused,
    Taken,
    Lost,
}

fn moment(time: Timestamp) -> Moment {
    Moment(time.0.try_into().unwrap_or(0))
}

pub(crate) fn time_of(work: usize) -> Duration {
    TIME_PER_ROW * work.try_into().unwrap_or(u32::MAX)
}

impl Accounts {
    pub fn new(limits: &Limits) -> Accounts {
        let mut accounts = Accounts {
            reserve: limits.standing_reserve,
            ..Accounts::default()
        };
        accounts.begin_period(0);
        accounts
    }

    #[inline]
    pub fn now(&self) -> Moment {
        self.now
    }

    /// Tells the present period from others. It wraps after years.
    #[inline]
    pub fn period(&self) -> u32 {
        self.period.number as u32
    }

    #[inline]
    pub fn set_time(&mut self, time: Timestamp) {
        let now = moment(time);
        if now.0 / PERIOD_MICROS != self.period.number {
            self.end_period();
            self.begin_period(now.0 / PERIOD_MICROS);
        }
        self.now = now;
    }

    #[inline]
    pub fn begin_commit(&mut self, written_rows: usize, viewers: usize) {
        let (least, most) = WORK_PER_WRITTEN_ROW_BOUNDS;
        let each = (WORK_PER_WRITTEN_ROW >> (viewers | 1).ilog2()).clamp(least, most);
        self.period.share += written_rows * each;
        self.period.safe += written_rows * each;
        if self.rate_max > 0 {
            self.read(Meter::WrittenRows, written_rows, self.rate_max);
            self.find_overdrawn();
        }
    }

    /// Bills those who hold `meter`.
    #[inline]
    pub fn count(&mut self, meter: Meter, work: usize) {
        self.read(meter, work, 1);
    }

    #[inline]
    fn read(&mut self, meter: Meter, mut units: usize, rate_max: usize) {
        let reading = self.period.readings.entry(meter).or_default();
        let excess = units.min((*reading + units).saturating_sub(COMMON_WORK_BILLED));
        if excess > 0 && (self.open_holders.get(&meter)).is_some_and(|&count| count > 1) {
            let mut allowance = COMMON_ALLOWANCE.with_full_at(self.common_full_at);
            if allowance.try_spend(self.now, time_of(excess)) {
                units -= excess;
            }
            self.common_full_at = allowance.full_at();
        }
        *reading += units;
        self.period.metered += units * rate_max;
        self.period.total += units * rate_max;
        self.total += units * rate_max;
    }

    /// Bills one player, for work that is its own.
    #[inline]
    pub fn charge(&mut self, player: Identity, work: usize) {
        self.adjust(player, (work * PARTS) as isize);
        self.period.total += work;
        self.total += work;
    }

    /// The player is billed from now on. It pays once, however many times it holds the meter.
    pub fn hold(&mut self, meter: Meter, player: Identity, source: Source) {
        self.change_holds((meter, player), 1, Some(source));
    }

    pub fn release(&mut self, meter: Meter, player: Identity) {
        self.change_holds((meter, player), -1, None);
    }

    /// Changes what a player pays for each written row.
    #[inline]
    pub fn change_rate(&mut self, player: Identity, from: u32, to: u32) {
        if from != to {
            self.change_holds((Meter::WrittenRows, player), to as i32 - from as i32, None);
        }
    }

    /// Returns whether there are more of those than before.
    #[inline]
    pub fn find_overdrawn(&mut self) -> bool {
        self.period.total > self.period.safe && self.add_up_early()
    }

    pub fn forget_overdrawn(&mut self) {
        self.overdrawn.clear();
    }

    /// All their viewers must be evicted, in this commit or the next.
    #[inline]
    pub fn overdrawn(&self) -> &ByPlayer<Bill> {
        &self.overdrawn
    }

    /// The meters of overdrawn players, each with how many times they hold it.
    pub fn meters_of_overdrawn(&self) -> BTreeMap<Meter, u32> {
        let mut meters = BTreeMap::new();
        for ((meter, player), hold) in &self.holds {
            if self.overdrawn.contains_key(player) {
                *meters.entry(*meter).or_default() += hold.count;
            }
        }
        meters
    }

    pub fn players_of(&self, meter: Meter) -> impl Iterator<Item = Identity> {
        self.holders(meter).map(|(player, _)| player)
    }

    /// How long a player who ran out has to wait.
    pub fn barred_for(&self, player: Identity, now: Timestamp) -> Option<Duration> {
        let reserve = self.reserves.get(&player).filter(|it| it.is_barred)?;
        Some(reserve.allowance.full_at().since(moment(now))).filter(|wait| !wait.is_zero())
    }

    /// See [`Views::give_second_chance`](crate::Views::give_second_chance).
    pub fn give_second_chance(&mut self, player: Identity) -> bool {
        let reserve = self.reserves.get_mut(&player);
        let reserve = reserve.filter(|it| it.second_chance != SecondChance::Lost);
        (reserve.map(|it| it.second_chance = SecondChance::Taken)).is_some()
    }

    /// What a player has used in this period.
    pub fn used_by(&self, player: Identity) -> usize {
        self.add_up().get(&player).map_or(0, |&used| used as usize)
    }

    /// All that has been billed so far, with each meter counted once.
    pub fn total(&self) -> usize {
        self.total
    }

    fn change_holds(
        &mut self,
        (meter, player): (Meter, Identity),
        change: i32,
        source: Option<Source>,
    ) {
        let hold = self.holds.entry((meter, player)).or_insert_with(|| Hold {
            count: 0,
            crowd: source
                .filter(|&it| self.crowds.add_meter(it, player))
                .map(|it| it.text),
            // A group is a form of query, whatever its parameters.
            is_open: source.is_some_and(|it| {
                it.is_public && (it.is_fixed || matches!(meter, Meter::Group(_)))
            }),
        });
        let before = *hold;
        hold.count = before.count.strict_add_signed(change);
        let after = *hold;
        if after.is_open && (before.count == 0 || after.count == 0) {
            let holders = self.open_holders.entry(meter).or_default();
            *holders = holders.strict_add_signed(change);
            if *holders == 0 {
                self.open_holders.remove(&meter);
            }
        }
        if after.count == 0 {
            self.holds.remove(&(meter, player));
            after
                .crowd
                .inspect(|&text| self.crowds.remove_meter(text, player));
        }
        if meter == Meter::WrittenRows {
            self.rate_max = self.rate_max.max(after.count as usize);
        }
        if let Some(&reading) = self.period.readings.get(&meter) {
            self.adjust(
                player,
                (self.rate(meter, before) - self.rate(meter, after)) * reading as isize,
            );
        }
    }

    #[inline]
    fn adjust(&mut self, player: Identity, work: isize) {
        let own = self.period.own.entry(player).or_default();
        *own += work;
        self.period.own_max = self.period.own_max.max(*own);
    }

    fn holders(&self, meter: Meter) -> impl Iterator<Item = (Identity, Hold)> {
        let all = (meter, Identity([0; 16]))..=(meter, Identity([u8::MAX; 16]));
        (self.holds.range(all)).map(|(&(_, player), &hold)| (player, hold))
    }

    /// The [`PARTS`] that a player pays for each unit on a meter.
    fn rate(&self, meter: Meter, Hold { count, crowd, .. }: Hold) -> isize {
        let times = match meter {
            Meter::WrittenRows => count,
            _ => count.min(1),
        };
        (times as usize * crowd.map_or(PARTS, |text| self.crowds.parts(text))) as isize
    }

    /// In whole rows.
    fn add_up(&self) -> ByPlayer<isize> {
        let mut used = self.period.own.clone();
        for (&meter, &reading) in &self.period.readings {
            for (player, hold) in self.holders(meter) {
                *used.entry(player).or_default() += self.rate(meter, hold) * reading as isize;
            }
        }
        used.values_mut().for_each(|used| *used /= PARTS as isize);
        used
    }

    /// Stops those who have used all that they can, without waiting for the end of the period.
    #[cold]
    fn add_up_early(&mut self) -> bool {
        let (share, count) = (self.period.share, self.overdrawn.len());
        let mut slack = share + self.least_reserve();
        for (player, used) in self.add_up() {
            let (used, limit) = (used.max(0) as usize, share + self.reserve_of(player));
            if used > limit {
                self.draw(player, used);
                self.adjust(player, -((used * PARTS) as isize));
            } else {
                slack = slack.min(limit - used);
            }
        }
        self.period.safe = self.period.total + slack;
        self.overdrawn.len() > count
    }

    /// As the period began, so that it does not matter when it is asked.
    fn reserve_of(&self, player: Identity) -> usize {
        let start = Moment(self.period.number * PERIOD_MICROS);
        let reserve = self.reserves.get(&player);
        let owed = reserve.map_or(Duration::ZERO, |it| it.allowance.full_at().since(start));
        let owed = owed.as_nanos() / (TIME_PER_ROW * LONG_HOLD_SHARE).as_nanos();
        self.reserve.saturating_sub(owed as usize)
    }

    fn least_reserve(&self) -> usize {
        let reserves = self.reserves.keys().map(|&player| self.reserve_of(player));
        reserves.min().unwrap_or(self.reserve)
    }

    #[cold]
    fn end_period(&mut self) {
        let (now, share) = (self.now, self.period.share);
        self.reserves.retain(|_, it| !it.allowance.is_full(now));
        if self.period.metered + self.period.own_max as usize / PARTS > share {
            for (player, used) in self.add_up() {
                if used > share as isize {
                    self.draw(player, used as usize);
                }
            }
        }
        let rates = self
            .holders(Meter::WrittenRows)
            .map(|(_, hold)| hold.count as usize);
        self.rate_max = rates.max().unwrap_or(0);
    }

    fn begin_period(&mut self, number: u64) {
        self.crowds.recount(Moment(number * PERIOD_MICROS));
        let period = &mut self.period;
        period.readings.clear();
        period.own.clear();
        (period.number, period.own_max, period.metered, period.total) = (number, 0, 0, 0);
        period.share = BRIEF_WORK;
        self.period.safe = BRIEF_WORK + self.least_reserve();
    }

    fn bill_of(&self, player: Identity, total: usize) -> Bill {
        let by_meter = self
            .period
            .readings
            .iter()
            .filter_map(|(&meter, &reading)| {
                let rate = self.rate(meter, *self.holds.get(&(meter, player))?);
                Some((meter, rate as usize * reading / PARTS))
            });
        Bill {
            total,
            period: self.period(),
            costliest: Cell::new(None),
            by_meter: HashMap::from_iter(by_meter),
        }
    }

    /// Takes from a player's reserve what it has `used` beyond its share.
    fn draw(&mut self, player: Identity, used: usize) {
        let work = used - self.period.share;
        let is_overdrawn = work > self.reserve_of(player);
        let reserve = self.reserves.entry(player).or_insert(Reserve {
            allowance: Allowance::new(time_of(self.reserve), LONG_HOLD_SHARE),
            is_barred: false,
            second_chance: SecondChance::Unused,
        });
        reserve.allowance.spend(self.now, time_of(work));
        if is_overdrawn {
            reserve.is_barred = true;
            if reserve.second_chance == SecondChance::Taken {
                reserve.second_chance = SecondChance::Lost;
            }
            self.overdrawn.insert(player, self.bill_of(player, used));
        }
    }
}
