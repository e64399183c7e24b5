//! When a voter stands for election. Nothing here bears on safety, only on how soon a primary is
//! replaced and how seldom without need.

use std::time::Duration;

use worldkeep_schema::Moment;

use super::store::VoterStore;
use crate::VOTERS;
use crate::context::Context;
use crate::roster::Seat;

pub(super) struct ElectionTimer {
    seat: Seat,
    deadline: Moment,
    /// A primary that gave up because it was slow may have the longest log, and would win again.
    held_back_until: Moment,
    /// The primary that was last heard, and until when requests to replace it are ignored.
    primary: Option<Seat>,
    lease_until: Moment,
    /// Elections that this voter has stood in since it last knew a primary.
    attempts: u32,
    /// Only once, or a rival that can send but not hear would hold this voter back for ever.
    has_given_way: bool,
    /// Whether it has voted for another since it last knew a primary.
    has_voted: bool,
    /// A voter that would take long to start leading lets the other go first.
    handicap: Duration,
}

impl ElectionTimer {
    pub fn new(cx: &mut Context, seat: Seat) -> Self {
        let mut timer = Self {
            seat,
            deadline: cx.now,
            held_back_until: cx.now,
            primary: None,
            lease_until: cx.now,
            attempts: 0,
            has_given_way: false,
            has_voted: false,
            handicap: Duration::ZERO,
        };
        timer.restart(cx);
        timer
    }

    pub fn restart(&mut self, cx: &mut Context) {
        self.deadline = cx.now + cx.tuning.election_timeout + cx.jitter(cx.tuning.election_timeout);
    }

    pub fn hold_back(&mut self, cx: &Context, time: Duration) {
        self.held_back_until = self.held_back_until.max(cx.now + time);
    }

    /// 0 for the standby that stands first when `primary` fails, and 1 for the other.
    fn rank(&self, primary: Seat) -> u32 {
        ((self.seat.0 + VOTERS - primary.0 - 1) % VOTERS) as u32
    }

    pub fn lease_holds(&self, cx: &Context) -> bool {
        cx.now < self.lease_until
    }

    pub fn heard_primary(&mut self, cx: &mut Context, primary: Seat, fit: bool) {
        let timeout = cx.tuning.election_timeout;
        self.primary = Some(primary);
        // A heartbeat shorter, since the other standby may have missed the last one.
        self.lease_until = cx.now + (timeout - cx.tuning.heartbeat);
        self.handicap = if fit { Duration::ZERO } else { timeout };
        self.deadline = cx.now
            + timeout
            + timeout / 2 * self.rank(primary)
            + cx.jitter(timeout / 4)
            + self.handicap;
        self.settled();
    }

    /// A primary exists, so the next election starts afresh.
    pub fn settled(&mut self) {
        self.attempts = 0;
        self.has_voted = false;
        self.has_given_way = false;
    }

    /// A broken link usually means a dead process. If it does not, the pre-vote fails.
    pub fn link_down(&mut self, cx: &Context, peer: Seat) {
        if self.primary == Some(peer) && self.lease_holds(cx) {
            self.lease_until = cx.now;
            let turn = cx.tuning.heartbeat / 5 + cx.tuning.heartbeat / 2 * self.rank(peer);
            self.deadline = self.deadline.min(cx.now + turn + self.handicap);
        }
    }

    pub fn voted(&mut self, cx: &mut Context) {
        self.has_voted = true;
        self.restart(cx);
    }

    /// A rival was refused for its shorter log, so this voter is the one that can win. It does not
    /// hurry while an election is under way, whose winner it would depose.
    pub fn outranked_rival(&mut self, cx: &Context) {
        if self.attempts == 0 && !self.has_voted && !self.lease_holds(cx) {
            self.deadline = self.deadline.min(cx.now);
        }
    }

    /// Waits for a rival whose pre-vote was granted, so that the vote does not split.
    pub fn give_way(&mut self, cx: &mut Context) -> bool {
        let gives_way = !std::mem::replace(&mut self.has_given_way, true);
        if gives_way {
            self.restart(cx);
        }
        gives_way
    }

    /// A vote takes a sync on the other voter, so slow disks and lost rounds both earn more time.
    pub fn stood(&mut self, cx: &mut Context, store: &VoterStore) {
        cx.counters.elections += 1;
        self.attempts += 1;
        self.has_given_way = false;
        let timeout = cx.tuning.election_timeout * (1 << self.attempts.saturating_sub(2).min(3));
        self.deadline = cx.now
            + timeout
            + cx.jitter(timeout)
            + 2 * store.last_sync_took().min(cx.tuning.sync_allowance_max());
    }

    /// Whether to ask for pre-votes now. They disturb nobody, so they are repeated briskly.
    ///
    /// A candidate that asks gives up the votes on their way. So it waits while the others sync, as
    /// they have for `vote_time` now.
    pub fn is_due(&mut self, cx: &mut Context, store: &VoterStore, vote_time: Duration) -> bool {
        if !store.is_vote_synced() {
            // The election that this vote belongs to has not begun for the others yet.
            let allowance = cx.tuning.election_timeout
                + 2 * store.last_sync_took().min(cx.tuning.sync_allowance_max());
            self.deadline = self.deadline.max(cx.now + allowance);
        }
        if vote_time > cx.tuning.heartbeat {
            let allowance =
                (cx.tuning.election_timeout + vote_time).min(cx.tuning.sync_allowance_max());
            self.deadline = self.deadline.max(cx.now + allowance);
        }
        let retry = cx.tuning.heartbeat + cx.jitter(cx.tuning.heartbeat);
        !store.is_stalled(cx)
            && cx.is_due(self.held_back_until)
            && cx.tick(&mut self.deadline, retry)
    }
}
