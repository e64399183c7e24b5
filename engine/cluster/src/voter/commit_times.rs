//! How long a commit would take with this voter as the primary, and with each of the others.
//!
//! Every running voter times its disk and its bulk connections, and tells the other two. So a standby
//! has a figure without leading, and the primary's own is made in the same way.
//!
//! A voter that stands still at times pings only while it runs, so its stalls show in the others' round
//! trips and not in its own. They are therefore taken out of all times, and each machine's are added once.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use worldkeep_schema::Moment;

use super::store::VoterStore;
use crate::context::{Context, SLOWNESS_WINDOW};
use crate::roster::Seat;
use crate::wire::{Checkup, Gain, MachineTimes, Message, Payload};
use crate::{VOTERS, VoterId};

pub(super) const PERIOD: Duration = Duration::from_millis(100);
/// A checkup counts for this long.
const CHECKUP_AGE_MAX: Duration = Duration::from_millis(350);
/// Means are taken over about this many periods.
pub(super) const MEAN_PERIODS: u32 = 10;
/// A call waits for the primary's machine when it arrives, when it has run, and when it is synced.
pub(super) const STALLS_PER_COMMIT: u32 = 3;
/// A round trip that is this much longer than the link has waited in a queue.
const QUEUE_MIN: Duration = Duration::from_millis(5);
/// A link is tested once the primary's queue has stood for so many periods, with a second of its load
/// at its rate in those. So a link that is as narrow as the primary's is kept busy for no longer.
const RATE_PERIODS: u32 = 4;
const TEST_BYTES_MAX: u64 = 256 << 10;
/// How long the result of a link's test counts.
const TEST_AGE_MAX: Duration = Duration::from_secs(3);
/// A primary sends the log twice. The rest is a margin, so that equal links never pass.
const TEST_MARGIN: f64 = 8.0;

/// What a commit would wait for, with one voter as the primary.
#[derive(Clone, Copy, Default)]
pub(super) struct Figures {
    /// Its own disk, or its quicker standby's link, machine and disk if those take longer.
    pub disks_and_links: Duration,
    /// Its own machine.
    pub stalls: Duration,
    /// Its own disk alone.
    pub sync: Duration,
}

impl Figures {
    pub fn commit(self) -> Duration {
        self.disks_and_links + self.stalls
    }

    /// The part that no standby could change.
    pub fn machine(self) -> Duration {
        self.sync + self.stalls
    }

    fn join(self, other: Self, join: impl Fn(Duration, Duration) -> Duration) -> Self {
        Self {
            disks_and_links: join(self.disks_and_links, other.disks_and_links),
            stalls: join(self.stalls, other.stalls),
            sync: join(self.sync, other.sync),
        }
    }

    pub fn min(self, other: Self) -> Self {
        self.join(other, Duration::min)
    }

    pub fn max(self, other: Self) -> Self {
        self.join(other, Duration::max)
    }

    pub fn mean(all: impl ExactSizeIterator<Item = Self>) -> Self {
        let count = all.len() as u32;
        all.fold(Self::default(), |mean, it| {
            mean.join(it, |mean, it| mean + it / count)
        })
    }
}

#[derive(Default)]
pub(super) struct CommitTimes {
    links: [VoterTimes; VOTERS],
    next_round: Moment,
    /// The latest figure, and the mean of the recent ones. `None` while no other voter is heard.
    own: Option<(Duration, Duration)>,
    machine: MachineTimes,
    /// The least that the disk has kept an entry waiting in this round.
    quickest_sync: Duration,
    is_queued: bool,
    /// The total of the log's and the inputs' bytes in each of the last rounds.
    load_bytes: VecDeque<u64>,
    /// The first of those when the present queue began, and how many rounds ago that one was.
    load_before_queue: Option<(u64, u32)>,
}

#[derive(Default)]
struct VoterTimes {
    checkup: Option<(Checkup, Moment)>,
    /// How long its last two syncs took, the later first. A checkup shows that only for a moment.
    last_syncs_micros: [u32; 2],
    /// When it first and last said that it has a queue.
    queued: Option<(Moment, Moment)>,
    /// When the last ping that has come back was sent, and how long it took.
    last_pong: Option<(Moment, Duration)>,
    /// When the padded ping was sent that has not come back, and how long it may take to send.
    test: Option<(Moment, Duration)>,
    next_test: Moment,
    passed_test_at: Option<Moment>,
}

impl VoterTimes {
    fn checkup(&self, cx: &Context) -> Option<Checkup> {
        let (checkup, at) = self.checkup?;
        cx.is_recent(Some(at), CHECKUP_AGE_MAX).then_some(checkup)
    }

    /// The next ping's wait counts as soon as it is the longer.
    fn round_trip(&self, cx: &Context) -> Option<Duration> {
        let (sent_at, took) = self.last_pong?;
        Some(took.max(cx.now.since(sent_at + PERIOD)))
    }
}

fn beyond_length(cx: &Context, store: &VoterStore, seat: Seat, round_trip: Duration) -> Duration {
    let voter = store.roster().and_then(|roster| roster.voter(seat));
    let length = voter.and_then(|voter| cx.peers.round_trip(voter));
    round_trip.saturating_sub(length.unwrap_or_default())
}

impl Checkup {
    /// A voter of an earlier release does not know its stalls.
    fn machine(&self) -> MachineTimes {
        self.machine.0.unwrap_or(MachineTimes {
            sync: Duration::from_micros(self.sync_micros.into()),
            ..MachineTimes::default()
        })
    }
}

impl CommitTimes {
    pub fn hear_checkup(&mut self, cx: &Context, from: Seat, checkup: Checkup) {
        let link = &mut self.links[from.0];
        if link.checkup(cx).is_none() {
            // No pings were sent meanwhile, so their absence is no delay.
            link.last_pong = None;
        }
        if let Some((before, _)) = link.checkup.replace((checkup, cx.now))
            && before.sync_micros > checkup.sync_micros
        {
            link.last_syncs_micros = [before.sync_micros, link.last_syncs_micros[0]];
        }
        (link.queued).take_if(|(_, last)| !cx.is_recent(Some(*last), TEST_AGE_MAX));
        if checkup.is_queued {
            link.queued = Some((link.queued.map_or(cx.now, |(first, _)| first), cx.now));
        }
    }

    pub fn hear_pong(&mut self, cx: &Context, store: &VoterStore, from: Seat, sent_at: Moment) {
        let took = cx.now.since(sent_at);
        let link = &mut self.links[from.0];
        if let Some((_, allowed)) = link.test.take_if(|(test, _)| *test == sent_at) {
            let theirs = link.checkup(cx).map(|it| it.machine().longest_stall);
            let stalls = self.machine.longest_stall + theirs.unwrap_or_default();
            let has_passed = beyond_length(cx, store, from, took) <= allowed + stalls.min(allowed);
            link.passed_test_at = has_passed.then_some(cx.now);
            // Tests use a tenth of a narrow link at most.
            link.next_test = cx.now + (9 * took).max(5 * PERIOD);
        } else if link.last_pong.is_none_or(|(last, _)| last < sent_at) {
            link.last_pong = Some((sent_at, took));
        }
    }

    /// A link is idle until its voter leads, so its round trip alone would flatter it.
    fn test_link(&mut self, cx: &mut Context, voter: VoterId, seat: Seat, third: Seat) {
        let is_needed = self.links[third.0].queued.is_some_and(|(first, last)| {
            cx.is_recent(Some(last), CHECKUP_AGE_MAX) && last.since(first) >= RATE_PERIODS * PERIOD
        });
        let load_bytes = (self.links[third.0].checkup(cx)).map_or(0, |checkup| checkup.load_bytes);
        let link = &mut self.links[seat.0];
        if !is_needed || cx.now < link.next_test {
            return;
        }
        let rate = (load_bytes as f64 / (RATE_PERIODS * PERIOD).as_secs_f64()).max(1.0);
        let bytes = (rate as u64).min(TEST_BYTES_MAX);
        let allowed = Duration::from_secs_f64(bytes as f64 / rate / TEST_MARGIN);
        // Its time tells it from the plain ping.
        let sent_at = Moment(cx.now.0.saturating_sub(1));
        (link.test, link.next_test) = (Some((sent_at, allowed)), cx.now + 3 * TEST_AGE_MAX);
        let padding = [Bytes::from(vec![0; bytes as usize])];
        cx.send_with(
            voter,
            Message::BulkPing(sent_at.0),
            Payload::Joined(&padding),
        );
    }

    /// Returns whether a round was due, and so whether there are new figures.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        store: &VoterStore,
        load_bytes: u64,
        asks: Gain,
    ) -> bool {
        let Some(own) = store.seat() else {
            return false;
        };
        self.quickest_sync = self.quickest_sync.min(store.sync_time(cx));
        if !cx.tick(&mut self.next_round, PERIOD) {
            return false;
        }
        self.measure(cx, store, own);
        let load_bytes = self.recent_load(load_bytes);
        for seat in own.others() {
            let Some(voter) = store.roster().and_then(|roster| roster.voter(seat)) else {
                continue;
            };
            let third = own.third(seat);
            let highest = self.own.map(|(latest, mean)| latest.max(mean));
            let checkup = Checkup {
                sync_micros: store.sync_time(cx).as_micros() as u32,
                commit_micros: highest.map(|time| time.as_micros().min(u32::MAX.into()) as u32),
                is_queued: self.is_queued,
                load_bytes,
                has_wide_link: cx.is_recent(self.links[third.0].passed_test_at, TEST_AGE_MAX),
                asks,
                machine: self.machine.into(),
            };
            cx.send(voter, Message::Checkup(checkup));
            if self.links[seat.0].checkup(cx).is_none() {
                continue;
            }
            cx.send(voter, Message::BulkPing(cx.now.0));
            self.test_link(cx, voter, seat, third);
        }
        true
    }

    /// A large entry adds to the `total` once, but is a load for as long as its queue stands.
    fn recent_load(&mut self, total: u64) -> u64 {
        self.load_bytes.push_back(total);
        if self.load_bytes.len() > RATE_PERIODS as usize + 1 {
            self.load_bytes.pop_front();
        }
        let (before, rounds) = match self.load_before_queue.filter(|_| self.is_queued) {
            Some((before, rounds)) => (before, rounds.saturating_add(1)),
            None => (self.load_bytes[0], RATE_PERIODS),
        };
        self.load_before_queue = self.is_queued.then_some((before, rounds));
        let mean = total.saturating_sub(before) * u64::from(RATE_PERIODS) / u64::from(rounds);
        mean.max(total.saturating_sub(self.load_bytes[0]))
    }

    fn measure(&mut self, cx: &Context, store: &VoterStore, own: Seat) {
        let (sync, longest_stall) = (store.sync_time(cx), cx.stalls.longest(SLOWNESS_WINDOW));
        let quickest_sync = std::mem::replace(&mut self.quickest_sync, sync);
        let own_sync = sync.saturating_sub(longest_stall).max(quickest_sync);
        self.machine = MachineTimes {
            mean_wait: cx.stalls.mean_wait(SLOWNESS_WINDOW),
            longest_stall,
            sync: own_sync,
        };
        let with_standby = |seat: Seat| {
            let link = &self.links[seat.0];
            let (checkup, round_trip) = link.checkup(cx).zip(link.round_trip(cx))?;
            let (machine, delay) = (
                checkup.machine(),
                beyond_length(cx, store, seat, round_trip),
            );
            let stalled = delay.min(longest_stall + machine.longest_stall);
            let theirs = round_trip - stalled + machine.mean_wait + machine.sync;
            Some((theirs, delay - stalled))
        };
        let best = own.others().filter_map(with_standby).min();
        self.is_queued = best.is_some_and(|(theirs, queue)| queue > QUEUE_MIN && theirs > own_sync);
        self.own = best.map(|(theirs, _)| {
            let latest = theirs.max(own_sync);
            let mean = self.own.map_or(latest, |(_, mean)| mean);
            (latest, (mean * (MEAN_PERIODS - 1) + latest) / MEAN_PERIODS)
        });
    }

    /// How long a commit would take under this voter, for its status.
    pub fn own(&self, cx: &Context) -> Option<Duration> {
        (self.own).map(|(latest, mean)| latest.min(mean) + STALLS_PER_COMMIT * cx.slowness())
    }

    /// Those of the last round.
    pub fn own_figures(&self) -> Option<Figures> {
        Some(Figures {
            disks_and_links: self.own?.0,
            stalls: STALLS_PER_COMMIT * self.machine.mean_wait,
            sync: self.machine.sync,
        })
    }

    /// One of an earlier release does not, and may stall as much as this one.
    pub fn tells_stalls(&self, cx: &Context, seat: Seat) -> bool {
        (self.links[seat.0].checkup(cx)).is_some_and(|it| it.machine.0.is_some())
    }

    pub fn figures_of(&self, cx: &Context, seat: Seat) -> Option<Figures> {
        let machine = self.links[seat.0].checkup(cx)?.machine();
        Some(Figures {
            disks_and_links: self.of(cx, seat)?,
            stalls: STALLS_PER_COMMIT * machine.mean_wait,
            sync: machine.sync,
        })
    }

    /// `None` if that voter is not heard, or has no standby.
    pub fn of(&self, cx: &Context, seat: Seat) -> Option<Duration> {
        let micros = self.links[seat.0].checkup(cx)?.commit_micros?;
        Some(Duration::from_micros(micros.into()))
    }

    /// Whether this disk has stalled for much longer than the one in `seat` takes to sync. A disk that
    /// is only as slow as the others has not failed: whoever took its place would do no better.
    pub fn is_stalled_beside(&self, cx: &Context, store: &VoterStore, seat: Seat) -> bool {
        let link = &self.links[seat.0];
        link.checkup(cx).is_some_and(|checkup| {
            // A job may wait for two syncs, and equal disks vary by as much as a third one. A multiple
            // of the last would take a single stall for a pace.
            let [last, before] = link.last_syncs_micros.map(u64::from);
            let other = before.max(checkup.sync_micros.into());
            let theirs = Duration::from_micros(last + other + last.min(other));
            store.waited(cx) > cx.tuning.disk_stall_max + theirs
        })
    }

    /// How long that voter's last sync took, or the one under way if that is longer.
    pub fn sync_time(&self, cx: &Context, seat: Seat) -> Option<Duration> {
        let link = &self.links[seat.0];
        let micros = link.checkup(cx)?.sync_micros.max(link.last_syncs_micros[0]);
        Some(Duration::from_micros(micros.into()))
    }

    /// The wait for the quicker disk of the voters that are heard. Zero if one of them is idle.
    pub fn quicker_peer_sync(&self, cx: &Context) -> Duration {
        let checkups = self.links.iter().filter_map(|link| link.checkup(cx));
        let micros = checkups.map(|checkup| checkup.sync_micros).min();
        Duration::from_micros(micros.unwrap_or(0).into())
    }

    /// In line with entries and calls. `None` if that voter is not heard.
    pub fn round_trip(&self, cx: &Context, seat: Seat) -> Option<Duration> {
        let link = &self.links[seat.0];
        link.checkup(cx).and(link.round_trip(cx))
    }

    /// The least gain for which that voter would take over.
    pub fn gain_asked_by(&self, cx: &Context, seat: Seat) -> Option<Gain> {
        Some(self.links[seat.0].checkup(cx)?.asks)
    }

    /// Whether that voter's figure would hold under this one's load.
    pub fn would_hold(&self, cx: &Context, seat: Seat) -> bool {
        let checkup = self.links[seat.0].checkup(cx);
        !self.is_queued || checkup.is_some_and(|checkup| checkup.has_wide_link)
    }
}
