//! Times what a squad's bots receive, and knows how far the world has got.

use crate::tally::{Class, Classes, Counts, Tally};
use crate::timeline::Timeline;
use crate::wire::PlayResults;
use emberfall_module::{Avatar, Market, Monster, Node, Stamp};
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_client::{Change, Changes};
use worldkeep_schema::{Offset, Timestamp};

/// A cache is live when it is within this of the newest commit.
const LIVE_WITHIN: Duration = Duration::from_millis(50);
/// A later delivery is one that a player notices.
pub const STALL: Duration = Duration::from_millis(250);
/// For so long after a fault, the players whom it did not hit are also scored by themselves.
const AFTERMATH: Duration = Duration::from_secs(3);
/// Longer than any link's round trip.
const MARKS_KEPT: Duration = Duration::from_secs(61);
const NEVER: Timestamp = Timestamp(i64::MAX);

pub struct Scorer {
    pub results: PlayResults,
    /// `None` until the start is known. Nothing is scored before.
    pub timeline: Option<Timeline>,
    pub now: Timestamp,
    /// The phase that the squad is playing. If the squad is late, that is not the one that `now` is in.
    pub playing: Option<usize>,
    /// When something that was due during the run last arrived.
    pub last_scored: Timestamp,
    /// The latest that any of the squad's bots has seen.
    newest: Mark,
    marks: VecDeque<Mark>,
    /// The times with no primary. Calls due in them are scored apart.
    outages: Vec<(Timestamp, Timestamp)>,
    /// The time of the current fault, and for each node when it first delivered a later call.
    hit_at: Timestamp,
    pub resumed: Vec<Option<Duration>>,
    /// The aftermath of the current fault.
    pub others: Tally,
    /// When each node last delivered anything.
    pub last_heard: Vec<Timestamp>,
}

/// Which scores a player counts in.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum Standing {
    Unhealthy,
    /// Healthy again, after the current fault hit its node.
    Recovered,
    /// Healthy, and not hit by the current fault.
    Spared,
}

#[derive(Clone, Copy, Default)]
struct Mark {
    at: Timestamp,
    offset: Offset,
    due: Timestamp,
}

impl Scorer {
    pub fn new(phases: usize, nodes: usize) -> Self {
        Self {
            results: PlayResults {
                phases: vec![Tally::default(); phases],
                ..PlayResults::default()
            },
            timeline: None,
            now: Timestamp(0),
            playing: None,
            last_scored: Timestamp(0),
            newest: Mark::default(),
            marks: VecDeque::new(),
            outages: Vec::new(),
            hit_at: NEVER,
            resumed: vec![None; nodes],
            others: Tally::default(),
            last_heard: vec![Timestamp(0); nodes],
        }
    }

    #[inline]
    pub fn tally_at(&mut self, time: Timestamp) -> Option<&mut Tally> {
        let phase = self.timeline.as_ref()?.phase_at(time)?;
        Some(&mut self.results.phases[phase])
    }

    /// The tally of the phase that `time` is in, and which of its seconds that is.
    #[inline]
    pub fn second_at(&mut self, time: Timestamp) -> Option<(&mut Tally, usize)> {
        let (phase, second) = self.timeline.as_ref()?.second_at(time)?;
        Some((&mut self.results.phases[phase], second))
    }

    /// The tally of the current fault's aftermath, if `time` is in it.
    #[inline]
    pub fn aftermath_at(&mut self, time: Timestamp) -> Option<&mut Tally> {
        (time >= self.hit_at && time.since(self.hit_at) < AFTERMATH).then_some(&mut self.others)
    }

    /// The latest that any of the squad's bots has seen.
    pub fn newest_offset(&self) -> Offset {
        self.newest.offset
    }

    /// Counts something that has just happened.
    pub fn count(&mut self, counter: fn(&mut Counts) -> &mut u64) {
        if let Some(tally) = self.tally_at(self.now) {
            *counter(&mut tally.counts) += 1;
        }
    }

    /// Whether a call counts in the score, as far as its caller and the cluster go.
    #[inline]
    pub fn is_fair(&self, stamp: Stamp, due: Timestamp) -> bool {
        let mut outages = self.outages.iter().rev();
        let latest = outages.find(|(start, _)| *start <= due);
        stamp.healthy() && latest.is_none_or(|(_, end)| due > *end)
    }

    /// Returns its due time if it counts in the score and came so late as to be a stall.
    #[inline]
    pub fn delivery(
        &mut self,
        offset: Offset,
        stamp: Option<Stamp>,
        classes: Classes,
        standing: Standing,
        node: usize,
    ) -> Option<Timestamp> {
        self.newest.offset = self.newest.offset.max(offset);
        self.last_heard[node] = self.now;
        let Some(stamp) = stamp else {
            self.count(|counts| &mut counts.deliveries);
            return None;
        };
        let (now, due) = (self.now, stamp.due(self.now));
        self.newest.due = self.newest.due.max(due);
        if due > self.hit_at && self.resumed[node].is_none() {
            self.note_resumed(node);
        }
        if let Some(others) = self.aftermath_at(due)
            && standing == Standing::Spared
            && stamp.healthy()
        {
            for class in classes.iter() {
                others.record(class, true, 0, now.since(due));
            }
        }
        let healthy = standing != Standing::Unhealthy && self.is_fair(stamp, due);
        let (tally, second) = self.second_at(due)?;
        tally.counts.deliveries += 1;
        for class in classes.iter() {
            tally.record(class, healthy, second, now.since(due));
        }
        self.last_scored = now;
        (healthy && now.since(due) > STALL).then_some(due)
    }

    #[cold]
    fn note_resumed(&mut self, node: usize) {
        self.resumed[node] = Some(self.now.since(self.hit_at));
        if let Some((_, end)) = self.outages.last_mut() {
            *end = self.now.min(*end);
        }
    }

    pub fn expect_fault(&mut self) {
        self.hit_at = NEVER;
        self.resumed.fill(None);
        self.others = Tally::default();
    }

    /// Starts to time a recovery from `at`, unless it does so already.
    pub fn suspect_fault(&mut self, at: Timestamp) {
        if at != self.hit_at {
            self.expect_fault();
            self.fault_struck(at);
        }
    }

    pub fn start_outage(&mut self, at: Timestamp) {
        self.outages.push((at, NEVER));
    }

    pub fn fault_struck(&mut self, at: Timestamp) {
        self.hit_at = at;
    }

    /// Call this every few milliseconds.
    pub fn mark(&mut self) {
        self.marks.push_back(Mark {
            at: self.now,
            ..self.newest
        });
        self.marks
            .pop_front_if(|mark| self.now.since(mark.at) > MARKS_KEPT);
    }

    /// Whether a cache at `offset` is close behind the newest commit. That must be one that was
    /// due after `since`: until then the squad's own idea of the newest may be stale.
    pub fn is_live(&self, offset: Offset, since: Timestamp, link_delay: Duration) -> bool {
        // Little is due after the run's end, so a trouble that lasts until then counts from earlier.
        let last_calls = self
            .timeline
            .as_ref()
            .map(|timeline| timeline.end() - LIVE_WITHIN);
        let since = since.min(last_calls.unwrap_or(since));
        let recent = self.now - (LIVE_WITHIN + link_delay);
        let first_recent = self
            .marks
            .partition_point(|mark| mark.at < recent || mark.due <= since);
        self.marks
            .get(first_recent)
            .is_some_and(|mark| offset >= mark.offset)
    }
}

/// The classes of a delivery. The caller's own is timed as `own` when its result comes, so only
/// the rows that it brings into view count here.
#[inline]
pub fn classify(changes: &Changes, own: bool) -> Classes {
    #[inline]
    fn on_map<R>(changes: &[Change<R>], classes: &mut Classes) -> usize {
        if changes
            .iter()
            .any(|change| matches!(change, Change::Insert(_)))
        {
            classes.insert(Class::View);
        }
        changes.len()
    }
    let (mut classes, all) = (Classes::default(), changes.len());
    let mut nearby = on_map(changes.of::<Avatar>(), &mut classes);
    if nearby < all {
        nearby += on_map(changes.of::<Monster>(), &mut classes)
            + on_map(changes.of::<Node>(), &mut classes);
    }
    let market = if nearby < all {
        changes.of::<Market>().len()
    } else {
        0
    };
    for (class, rows) in [
        (Class::Nearby, nearby),
        (Class::Market, market),
        (Class::Social, all - nearby - market),
    ] {
        if rows > 0 && !own {
            classes.insert(class);
        }
    }
    classes
}

#[test]
fn a_fault_that_is_known_only_later_is_timed_from_when_it_struck() {
    let ms = |count: i64| Timestamp(1_000_000_000 + 1000 * count);
    let mut scorer = Scorer::new(1, 2);
    let deliver = |scorer: &mut Scorer, due, now, standing| {
        let mut classes = Classes::default();
        classes.insert(Class::Nearby);
        scorer.now = ms(now);
        scorer.delivery(
            Offset(1),
            Some(Stamp::new(ms(due), true)),
            classes,
            standing,
            0,
        );
    };
    scorer.suspect_fault(ms(0));
    deliver(&mut scorer, 10, 90, Standing::Spared);
    scorer.suspect_fault(ms(100));
    deliver(&mut scorer, 105, 110, Standing::Spared);
    scorer.suspect_fault(ms(100));
    scorer.fault_struck(ms(100));
    deliver(&mut scorer, 200, 900, Standing::Recovered);
    deliver(&mut scorer, 3200, 3900, Standing::Spared);
    assert_eq!(scorer.resumed, [Some(Duration::from_millis(10)), None]);
    let others = scorer.others.latencies(Class::Nearby, true).summary();
    assert!(others.count == 1 && others.max < 6.0, "{others:?}");
}
