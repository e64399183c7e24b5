//! Inputs that were set aside, in one queue for each sender, and the accounts that say whose turn it is.
//!
//! A sender's account is an allowance of the writer's time. Of those who wait, the one whose
//! allowance is fullest goes next.

mod accounts;

use crate::payer::Payer;
use crate::shares::SHARE_CLOCK_SCALE;
use crate::stopwatch::nanos;
use accounts::Accounts;
use hashbrown::HashMap;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use worldkeep_schema::Moment;

/// While the writer has room, every account fills by one part in this many of the time.
const SHARE_WITH_ROOM: u32 = 10;
/// Whoever uses less than the others can fall behind them by an equal share of this time,
const MEMORY: Duration = Duration::from_secs(16);
/// and by this much at most.
const LAG_MAX: Duration = Duration::from_millis(25);
/// What a weight adds ahead of a turn must stay under [`LAG_MAX`]. Otherwise the mean cost of others'
/// long calls would put a sender of short ones behind them, and keep that mean high.
const PRESUMED_COST_MAX: Duration = Duration::from_millis(1);
/// Senders who keep their usual rate often have a weight up to this.
const WEIGHT_BY_CHANCE_MAX: u32 = 3;

#[derive(Default)]
pub(crate) struct SenderQueues {
    accounts: Accounts,
    /// From then on no account is overdrawn, and an input needs no look at its sender's.
    overdrawn_until: Moment,
    /// What the allowances fill by.
    clock: Moment,
    queues: HashMap<Payer, Queue>,
    order: BTreeMap<QueueOrder, Payer>,
    places_taken: u64,
    /// Each queue by a time on the load clock, from which it takes the shorter patience to be late.
    watch: BTreeMap<Due, Payer>,
    count: u32,
    size_bytes: usize,
    /// What an input is taken to cost before it has run.
    pub(crate) expected_cost: Duration,
}

/// When the sender's allowance is full, with its queue's weight, and then the order of arrival.
type QueueOrder = (Moment, u64);

/// A time, and then the order in which queues began.
type Due = (Duration, u64);

struct Queue {
    due: Due,
    place: QueueOrder,
    inputs: VecDeque<SetAside>,
    /// That of the latest input. What it adds to a cost counts ahead of the turn, since at the start
    /// of a surge nobody has used anything.
    weight: u32,
    /// The time that this queue's own inputs have taken.
    own_time: Duration,
}

pub(crate) struct SetAside {
    pub(crate) input: Box<[u8]>,
    /// The load clock when it came.
    pub(crate) since: Duration,
    own_time_before: Duration,
}

/// How long an input may wait.
#[derive(Clone, Copy)]
pub(crate) struct Patience {
    pub(crate) calm: Duration,
    /// If its sender calls more than usual. It is no longer.
    pub(crate) surging: Duration,
}

impl Queue {
    fn is_calm(&self) -> bool {
        self.weight <= WEIGHT_BY_CHANCE_MAX
    }

    /// For how long the first input has waited for anything but its sender's earlier ones.
    fn wait(&self, load_clock: Duration) -> Duration {
        self.inputs.front().map_or(Duration::ZERO, |first| {
            load_clock.saturating_sub(first.since + (self.own_time - first.own_time_before))
        })
    }
}

impl SenderQueues {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// The time that one input of each waiting sender takes.
    pub(crate) fn round(&self) -> Duration {
        self.expected_cost * self.order.len() as u32
    }

    /// How many senders wait.
    pub(crate) fn senders(&self) -> usize {
        self.order.len()
    }

    pub(crate) fn count(&self) -> u32 {
        self.count
    }

    /// The time that all the inputs take.
    pub(crate) fn total(&self) -> Duration {
        self.expected_cost * self.count
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub(crate) fn has_queue(&self, sender: Payer) -> bool {
        self.queues.contains_key(&sender)
    }

    /// Counts time in which the writer had room.
    pub(crate) fn fill(&mut self, passed: Duration) {
        self.clock = self.clock + passed * (SHARE_CLOCK_SCALE / SHARE_WITH_ROOM);
    }

    #[inline]
    pub(crate) fn is_overdrawn(&self, sender: Payer) -> bool {
        self.clock < self.overdrawn_until
            && self.accounts.get(sender.number()).is_overdrawn(self.clock)
    }

    /// Whether an input may run as it comes: its sender is not overdrawn, and has used less than
    /// all who wait.
    #[inline]
    pub(crate) fn is_prompt(&self, sender: Payer) -> bool {
        !self.is_overdrawn(sender)
            && (self.order.first_key_value())
                .is_none_or(|(&(first, _), _)| self.rank(sender, 1) < first)
    }

    #[inline]
    pub(crate) fn charge(&mut self, sender: Payer, cost: Duration) {
        let allowance = self.accounts.charge(sender.number(), self.clock, cost);
        self.overdrawn_until = (self.overdrawn_until).max(allowance.overdrawn_until());
    }

    pub(crate) fn push(&mut self, sender: Payer, input: &[u8], weight: u32, since: Duration) {
        if !self.has_queue(sender) {
            let place = self.take_place(sender, weight);
            self.watch.insert((since, place.1), sender);
            let queue = Queue {
                due: (since, place.1),
                place,
                inputs: VecDeque::new(),
                weight,
                own_time: Duration::ZERO,
            };
            self.queues.insert(sender, queue);
        }
        let queue = self.queues.get_mut(&sender).expect("a queue was made");
        self.count += 1;
        self.size_bytes += input.len();
        queue.inputs.push_back(SetAside {
            input: input.into(),
            since,
            own_time_before: queue.own_time,
        });
        if std::mem::replace(&mut queue.weight, weight) != weight {
            self.end_turn(sender, Duration::ZERO);
        }
    }

    /// Begins the turn of the sender who has used least.
    pub(crate) fn first(&mut self) -> Option<Payer> {
        let (&(full_at, _), &sender) = self.order.first_key_value()?;
        let senders = u32::try_from(self.accounts.count().max(1)).unwrap_or(u32::MAX);
        let lag = LAG_MAX.min(MEMORY / senders);
        self.clock = self.clock.max(full_at - lag * SHARE_CLOCK_SCALE);
        Some(sender)
    }

    /// Zero if the sender has no queue.
    pub(crate) fn wait(&self, sender: Payer, load_clock: Duration) -> Duration {
        (self.queues.get(&sender)).map_or(Duration::ZERO, |queue| queue.wait(load_clock))
    }

    /// Whether the sender who is first among the queues keeps its usual rate.
    pub(crate) fn is_first_calm(&self) -> bool {
        (self.order.first_key_value()).is_some_and(|(_, sender)| self.queues[sender].is_calm())
    }

    /// A sender whose first input is late. Each comes once before any comes twice.
    pub(crate) fn next_late(&mut self, patience: Patience, load_clock: Duration) -> Option<Payer> {
        let due_before = load_clock.checked_sub(patience.surging)?;
        loop {
            let sender = (self.watch.first_entry())
                .filter(|first| first.key().0 < due_before)?
                .remove();
            let queue = self
                .queues
                .get_mut(&sender)
                .expect("only queues are watched");
            let limit = match queue.is_calm() {
                true => patience.calm,
                false => patience.surging,
            };
            let left = limit.checked_sub(queue.wait(load_clock));
            // Its weight may rise meanwhile, and its patience fall.
            queue.due.0 = left.map_or(due_before - Duration::from_nanos(1), |left| {
                due_before + left.min(patience.calm / 4)
            });
            self.watch.insert(queue.due, sender);
            if left.is_none() {
                return Some(sender);
            }
        }
    }

    /// Takes a sender's first input. [`SenderQueues::end_turn`] must follow.
    pub(crate) fn take(&mut self, sender: Payer) -> Option<SetAside> {
        let taken = self.queues.get_mut(&sender)?.inputs.pop_front()?;
        self.count -= 1;
        self.size_bytes -= taken.input.len();
        Some(taken)
    }

    /// Moves the sender to the place that its account now gives it.
    pub(crate) fn end_turn(&mut self, sender: Payer, took: Duration) {
        let queue = self.queues.get_mut(&sender).expect("its turn had begun");
        self.order.remove(&queue.place);
        if queue.inputs.is_empty() {
            self.watch.remove(&queue.due);
            self.queues.remove(&sender);
            return;
        }
        queue.own_time += took;
        let weight = queue.weight;
        let place = self.take_place(sender, weight);
        self.queues.get_mut(&sender).expect("it has inputs").place = place;
    }

    fn take_place(&mut self, sender: Payer, weight: u32) -> QueueOrder {
        self.places_taken += 1;
        let place = (self.rank(sender, weight), self.places_taken);
        self.order.insert(place, sender);
        place
    }

    /// The lower it is, the better the sender's claim to the next turn.
    #[inline]
    pub(crate) fn rank(&self, sender: Payer, weight: u32) -> Moment {
        let full_at = self.accounts.get(sender.number()).full_at();
        // A sifted call comes here, and arithmetic on a `Duration` is several times as slow.
        let presumed = nanos(self.expected_cost.min(PRESUMED_COST_MAX));
        let ahead = presumed * u64::from(weight.saturating_sub(1) * SHARE_CLOCK_SCALE) / 1000;
        Moment(full_at.max(self.clock).0.saturating_add(ahead))
    }

    #[inline]
    pub(crate) fn prefetch_account(&self, sender: Payer) {
        self.accounts.prefetch(sender.number());
    }
}
