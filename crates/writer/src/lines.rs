//! Inputs that were set aside, in one line for each sender, and the accounts that say whose turn it is.
//!
//! A sender's account is an [`Allowance`] of the writer's time. Of those who wait, the one whose
//! allowance is fullest goes next. An allowance that is full is forgotten, so accounts are exact
//! and still few.

use crate::allowance::Allowance;
use crate::shares::{SHARE_CLOCK_SCALE, account};
use hashbrown::HashMap;
use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;
use std::time::Duration;
use worldkeep_schema::Moment;

/// While the writer has room, every account fills by one part in this many of the time.
const SHARE_WITH_ROOM: u32 = 10;
/// Whoever uses less than the others can fall behind them by an equal share of this time,
const MEMORY: Duration = Duration::from_secs(16);
/// and by this much at most.
const LAG_MAX: Duration = Duration::from_millis(25);
/// So many of the inputs behind a sender's first count as if they had run. At the start of a surge,
/// nothing else tells those who ask for much from those who do not.
const FOLLOWERS_COUNTED: usize = 3;
const ACCOUNTS_KEPT_MIN: usize = 256;

pub(crate) struct Lines<K> {
    accounts: HashMap<K, Account>,
    tidy_at: usize,
    /// From then on no account is overdrawn, and an input needs no look at its sender's.
    overdrawn_until: Moment,
    /// What the allowances fill by.
    clock: Moment,
    lines: HashMap<K, Line>,
    order: BTreeMap<Place, K>,
    places_taken: u64,
    size_bytes: usize,
    /// What an input is taken to cost before it has run.
    pub(crate) expected_cost: Duration,
}

struct Account {
    allowance: Allowance,
    /// Since the sender last had a turn.
    refusals: u8,
}

/// When the sender's allowance is full, and then the order of arrival.
type Place = (Moment, u64);

struct Line {
    place: Place,
    inputs: VecDeque<SetAside>,
    /// The time that this line's own inputs have taken.
    own_time: Duration,
}

pub(crate) struct SetAside {
    pub(crate) input: Box<[u8]>,
    /// The load clock when it came.
    pub(crate) since: Duration,
    own_time_before: Duration,
}

impl Line {
    /// For how long the first input has waited for anything but its sender's earlier ones.
    fn wait(&self, load_clock: Duration) -> Duration {
        self.inputs.front().map_or(Duration::ZERO, |first| {
            load_clock.saturating_sub(first.since + (self.own_time - first.own_time_before))
        })
    }
}

impl<K> Default for Lines<K> {
    fn default() -> Self {
        Lines {
            accounts: HashMap::new(),
            tidy_at: ACCOUNTS_KEPT_MIN,
            overdrawn_until: Moment(0),
            clock: Moment(0),
            lines: HashMap::new(),
            order: BTreeMap::new(),
            places_taken: 0,
            size_bytes: 0,
            expected_cost: Duration::ZERO,
        }
    }
}

impl<K: Copy + Eq + Hash> Lines<K> {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// How many senders wait.
    pub(crate) fn len(&self) -> usize {
        self.order.len()
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub(crate) fn has_line(&self, sender: K) -> bool {
        self.lines.contains_key(&sender)
    }

    /// Counts time in which the writer had room.
    pub(crate) fn fill(&mut self, passed: Duration) {
        self.clock = self.clock + passed * (SHARE_CLOCK_SCALE / SHARE_WITH_ROOM);
    }

    /// Whether an input may run as it comes: its sender is not overdrawn, and has used less than
    /// all who wait.
    #[inline]
    pub(crate) fn is_prompt(&self, sender: K) -> bool {
        if self.order.is_empty() && self.clock >= self.overdrawn_until {
            return true;
        }
        let allowance = self.allowance(sender);
        !allowance.is_some_and(|allowance| allowance.is_overdrawn(self.clock))
            && (self.order.first_key_value())
                .is_none_or(|(&(first, _), _)| self.full_at(allowance) < first)
    }

    #[inline]
    pub(crate) fn charge(&mut self, sender: K, cost: Duration) {
        self.spend(sender, cost).refusals = 0;
    }

    /// Only the second refusal after a turn is charged. One can happen to anyone, and a sender who
    /// was charged for all might never get another turn.
    pub(crate) fn charge_refusal(&mut self, sender: K, cost: Duration) {
        let account = self.spend(sender, Duration::ZERO);
        account.refusals = account.refusals.saturating_add(1);
        if account.refusals == 2 {
            self.spend(sender, cost);
        }
    }

    #[inline]
    fn spend(&mut self, sender: K, cost: Duration) -> &mut Account {
        if self.accounts.len() >= self.tidy_at {
            (self.accounts).retain(|_, account| !account.allowance.is_full(self.clock));
            self.tidy_at = ACCOUNTS_KEPT_MIN.max(2 * self.accounts.len());
        }
        let account = self.accounts.entry(sender).or_insert(Account {
            allowance: account(1),
            refusals: 0,
        });
        account.allowance.spend(self.clock, cost);
        self.overdrawn_until = (self.overdrawn_until).max(account.allowance.overdrawn_until());
        account
    }

    #[inline]
    fn allowance(&self, sender: K) -> Option<&Allowance> {
        self.accounts.get(&sender).map(|account| &account.allowance)
    }

    pub(crate) fn push(&mut self, sender: K, input: &[u8], weight: u32, since: Duration) {
        if !self.has_line(sender) {
            let line = Line {
                place: self.take_place(sender, weight.saturating_sub(1) as usize),
                inputs: VecDeque::new(),
                own_time: Duration::ZERO,
            };
            self.lines.insert(sender, line);
        }
        let line = self.lines.get_mut(&sender).expect("a line was made");
        self.size_bytes += input.len();
        line.inputs.push_back(SetAside {
            input: input.into(),
            since,
            own_time_before: line.own_time,
        });
        if (1..=FOLLOWERS_COUNTED).contains(&(line.inputs.len() - 1)) {
            self.end_turn(sender, Duration::ZERO);
        }
    }

    /// Begins the turn of the sender who has used least.
    pub(crate) fn first(&mut self) -> Option<K> {
        let (&(full_at, _), &sender) = self.order.first_key_value()?;
        let senders = u32::try_from(self.accounts.len().max(1)).unwrap_or(u32::MAX);
        let lag = LAG_MAX.min(MEMORY / senders);
        self.clock = self.clock.max(full_at - lag * SHARE_CLOCK_SCALE);
        Some(sender)
    }

    /// The sender who has used most, unless that is nothing and it asks for one input only.
    pub(crate) fn last(&self) -> Option<K> {
        let (&(full_at, _), &sender) = self.order.last_key_value()?;
        (full_at > self.clock).then_some(sender)
    }

    /// Zero if the sender has no line.
    pub(crate) fn wait(&self, sender: K, load_clock: Duration) -> Duration {
        (self.lines.get(&sender)).map_or(Duration::ZERO, |line| line.wait(load_clock))
    }

    /// In the order of their turns.
    pub(crate) fn waiting_longer_than(&self, limit: Duration, load_clock: Duration) -> Vec<K> {
        let late = (self.lines.iter()).filter(|(_, line)| line.wait(load_clock) > limit);
        let mut late = Vec::from_iter(late.map(|(&sender, line)| (line.place, sender)));
        late.sort_unstable_by_key(|&(place, _)| place);
        late.into_iter().map(|(_, sender)| sender).collect()
    }

    /// Takes a sender's first input. [`Lines::end_turn`] must follow.
    pub(crate) fn take(&mut self, sender: K) -> Option<SetAside> {
        let taken = self.lines.get_mut(&sender)?.inputs.pop_front()?;
        self.size_bytes -= taken.input.len();
        Some(taken)
    }

    /// Moves the sender to the place that its account now gives it.
    pub(crate) fn end_turn(&mut self, sender: K, took: Duration) {
        let mut line = self.lines.remove(&sender).expect("its turn had begun");
        self.order.remove(&line.place);
        if !line.inputs.is_empty() {
            line.place = self.take_place(sender, line.inputs.len() - 1);
            line.own_time += took;
            self.lines.insert(sender, line);
        }
    }

    fn take_place(&mut self, sender: K, followers: usize) -> Place {
        self.places_taken += 1;
        let expected = self.expected_cost * followers.min(FOLLOWERS_COUNTED) as u32;
        let full_at = self.full_at(self.allowance(sender)) + expected * SHARE_CLOCK_SCALE;
        let place = (full_at, self.places_taken);
        self.order.insert(place, sender);
        place
    }

    #[inline]
    fn full_at(&self, allowance: Option<&Allowance>) -> Moment {
        allowance.map_or(self.clock, |allowance| allowance.full_at().max(self.clock))
    }
}
