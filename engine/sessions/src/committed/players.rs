//! Whose read comes next, and how much of this node one identity may take on all its connections.
//!
//! Reads share one thread with everyone's live traffic, so identities take turns, and each has a
//! share of the time. A brief read or a slice delays nobody noticeably. Binding a query can take
//! longer, so that comes out of a reserve that fills very slowly; without it, only brief reads go on.
//! Administrators take turns too, but have no limits.

use super::members::Member;
use super::turns::Task;
use crate::messages::{CallWindow, Greeting};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use worldkeep_schema::{Allowance, Identity, Moment, Principal};
use worldkeep_views::{BRIEF_HOLD, LONG_HOLD_SHARE, TIME_SHARE, Viewer};

/// How much of the thread's time a player may take ahead of each share.
const AHEAD_OF_SHARE: Duration = Duration::from_millis(25);
/// The part of the node's own time for slow replays that one player may take at once.
const REPLAYS_AT_ONCE: Duration = Duration::from_secs(2);
const RESERVE: Duration = Duration::from_millis(5);
/// A read is tried briefly, and then bound for its slices.
const ATTEMPT_MAX: Duration = BRIEF_HOLD.saturating_mul(2);
/// A connection costs a commit, and a new stream is kept for an hour.
pub(super) const LOGINS_AT_ONCE: u32 = 1024;
pub(super) const LOGINS_PER_SECOND: u32 = 200;
const LOGIN_SPACING: Duration = Duration::from_millis(1000 / LOGINS_PER_SECOND as u64);
/// Each one multiplies what the player's subscriptions cost the session threads.
pub(super) const WATCHING_MAX: u32 = 16;

type Key = (Identity, bool);
/// When a turn is due, and its place among those due together.
type Due = (Moment, u64);

pub(super) struct Players {
    paced: bool,
    /// Those with connections or debts.
    players: BTreeMap<Key, Player>,
    /// Those with work to do, or only debts to outlive.
    agenda: BTreeMap<Due, Key>,
    scheduled: u64,
    /// The node's own time for slow replays. At its player's pace one could lose ground to the world for good.
    replays: Allowance,
}

#[derive(Default)]
struct Player {
    connections: u32,
    watching: u32,
    window: CallWindow,
    queue: VecDeque<(Viewer, Task)>,
    /// Reads that turned out not to be brief, and wait for the reserve.
    long: VecDeque<(Viewer, Task)>,
    /// Whether one of them is being read in slices.
    is_reading: bool,
    /// Whether a read was hurried since the last charge.
    has_hurried: bool,
    account: Account,
    due: Option<Due>,
}

struct Account {
    share: Allowance,
    reserve: Allowance,
    replays: Allowance,
    logins: Allowance,
}

impl Default for Account {
    fn default() -> Self {
        Account {
            share: Allowance::new(AHEAD_OF_SHARE, TIME_SHARE),
            reserve: Allowance::new(RESERVE, LONG_HOLD_SHARE),
            replays: Allowance::new(REPLAYS_AT_ONCE, TIME_SHARE),
            // The last one overdraws it.
            logins: Allowance::new(LOGIN_SPACING * (LOGINS_AT_ONCE - 1), 1),
        }
    }
}

fn key(principal: Principal) -> Key {
    (principal.identity, principal.admin)
}

impl Player {
    fn brief_at(&self) -> Moment {
        self.account.share.overdrawn_until()
    }

    fn long_at(&self) -> Moment {
        self.account.reserve.overdrawn_until()
    }

    fn may_be_long(&self, now: Moment) -> bool {
        !self.is_reading && self.brief_at().max(self.long_at()) <= now
    }

    fn next_turn(&self) -> Option<Moment> {
        match (self.queue.is_empty(), self.long.is_empty()) {
            (false, _) => Some(self.brief_at()),
            (true, false) => (!self.is_reading).then(|| self.brief_at().max(self.long_at())),
            (true, true) => {
                let Account {
                    share,
                    reserve,
                    replays,
                    logins,
                } = &self.account;
                let full_at = [share, reserve, replays, logins].map(Allowance::full_at);
                full_at.into_iter().max().filter(|_| self.connections == 0)
            }
        }
    }
}

impl Players {
    pub fn new(paced: bool) -> Players {
        Players {
            paced,
            players: BTreeMap::new(),
            agenda: BTreeMap::new(),
            scheduled: 0,
            replays: Allowance::new(Duration::from_millis(200), 2),
        }
    }

    /// Counts a new connection, unless the player has made too many of late.
    pub fn admit(&mut self, now: Moment, greeting: &Greeting) -> bool {
        let (principal, hello) = (greeting.principal, &greeting.hello);
        // Each HTTP request takes its stream over, to pass the connect hook. That costs what a call does.
        let is_check = hello.resume.is_some() && !hello.presence && hello.queries.is_empty();
        let is_paced = self.paced && !principal.admin && !is_check;
        let player = self.players.entry(key(principal)).or_default();
        if is_paced && !player.account.logins.try_spend(now, LOGIN_SPACING) {
            return false;
        }
        player.connections += 1;
        true
    }

    /// A connection has ended, and its work with it.
    pub fn leave(&mut self, viewer: Viewer, member: &Member) {
        let player = self.player(member.principal);
        player.connections -= 1;
        player.watching -= u32::from(member.has_queries);
        for queue in [&mut player.queue, &mut player.long] {
            queue.retain(|(other, _)| *other != viewer);
        }
        if player.connections == 0 {
            self.schedule(Moment(0), member.principal);
        }
    }

    /// `None` for an administrator.
    pub fn window(&mut self, principal: Principal) -> Option<CallWindow> {
        (!principal.admin).then(|| self.player(principal).window.clone())
    }

    pub fn may_watch_on_another(&mut self, principal: Principal) -> bool {
        principal.admin || self.player(principal).watching < WATCHING_MAX
    }

    pub fn set_has_queries(&mut self, member: &mut Member, has_queries: bool) {
        let player = self.player(member.principal);
        player.watching = player.watching + u32::from(has_queries) - u32::from(member.has_queries);
        member.has_queries = has_queries;
    }

    pub fn push(
        &mut self,
        now: Moment,
        principal: Principal,
        viewer: Viewer,
        work: impl Into<Task>,
    ) {
        let player = self.player(principal);
        player.queue.push_back((viewer, work.into()));
        if player.queue.len() == 1 {
            self.schedule(now, principal);
        }
    }

    /// Puts aside a read that was not brief. A [`Players::charge`] must follow.
    pub fn put_aside(&mut self, principal: Principal, viewer: Viewer, task: Task) {
        self.player(principal).long.push_back((viewer, task));
    }

    pub fn may_be_long(&mut self, now: Moment, principal: Principal) -> bool {
        self.player(principal).may_be_long(now)
    }

    pub fn has_share(&mut self, now: Moment, principal: Principal) -> bool {
        self.player(principal).brief_at() <= now
    }

    pub fn has_reserve(&mut self, now: Moment, principal: Principal) -> bool {
        self.player(principal).long_at() <= now
    }

    pub fn is_reading(&mut self, principal: Principal) -> bool {
        self.player(principal).is_reading
    }

    /// When the player's account is next clear.
    pub fn clear_at(&self, principal: Principal) -> Moment {
        let player = &self.players[&key(principal)];
        player.brief_at().max(player.long_at())
    }

    /// When a slow replay may go on, on the node's time or else on its player's.
    pub fn replay_at(&self, principal: Principal) -> Moment {
        let player = &self.players[&key(principal)];
        let free_at = [self.replays, player.account.replays].map(|it| it.overdrawn_until());
        (free_at[0].max(free_at[1]).min(player.brief_at())).max(player.long_at())
    }

    /// Returns whether the node has paid for this slice of a slow replay.
    pub fn pay_for_replay(&mut self, now: Moment, principal: Principal, cost: Duration) -> bool {
        let is_paid = !self.replays.is_overdrawn(now)
            && self.player(principal).account.replays.try_spend(now, cost);
        if is_paid {
            self.replays.spend(now, cost);
        }
        is_paid
    }

    /// A [`Players::charge`] must follow.
    pub fn set_reading(&mut self, principal: Principal, is_reading: bool) {
        self.player(principal).is_reading = is_reading;
    }

    /// The [`Players::charge`] that must follow then comes out of even an empty reserve.
    pub fn note_hurried(&mut self, principal: Principal) {
        self.player(principal).has_hurried = true;
    }

    /// The next work that may start. A [`Players::charge`] must follow.
    pub fn next(&mut self, now: Moment) -> Option<(Viewer, Task)> {
        while let Some(entry) = self.agenda.first_entry().filter(|e| e.key().0 <= now) {
            let key = entry.remove();
            let player = self.players.get_mut(&key).expect("a scheduled player");
            player.due = None;
            if player.next_turn().is_none_or(|turn| turn > now) {
                self.schedule_key(now, key);
                continue;
            }
            let queue = match player.may_be_long(now) && !player.long.is_empty() {
                true => &mut player.long,
                false => &mut player.queue,
            };
            let Some(turn) = queue.pop_front() else {
                self.players.remove(&key);
                continue;
            };
            if queue.is_empty() {
                *queue = VecDeque::new();
            }
            return Some(turn);
        }
        None
    }

    /// Also sends the player to the back of the line. Of the `cost`, so much was `held` in one go.
    pub fn charge(&mut self, now: Moment, principal: Principal, cost: Duration, held: Duration) {
        if self.paced && !principal.admin {
            let player = self.player(principal);
            let (account, held) = (&mut player.account, held.saturating_sub(ATTEMPT_MAX));
            account.share.spend(now, cost);
            if std::mem::take(&mut player.has_hurried) {
                account.reserve.spend(now, held);
            } else {
                // An empty reserve fills, or a client that kept trying would never be served.
                account.reserve.try_spend(now, held);
            }
        }
        self.schedule(now, principal);
    }

    pub fn next_due(&self) -> Option<Moment> {
        self.agenda.first_key_value().map(|((due, _), _)| *due)
    }

    /// Sends the player to the back of the line.
    pub fn schedule(&mut self, now: Moment, principal: Principal) {
        self.schedule_key(now, key(principal));
    }

    /// Sends the player to the front of the line, as far as its account allows.
    pub fn hurry(&mut self, principal: Principal) {
        self.schedule(Moment(0), principal);
    }

    fn schedule_key(&mut self, now: Moment, key: Key) {
        let player = self.players.get_mut(&key).expect("a known player");
        self.scheduled += 1;
        let due = (player.next_turn()).map(|turn| (turn.max(now), self.scheduled));
        if let Some(earlier) = std::mem::replace(&mut player.due, due) {
            self.agenda.remove(&earlier);
        }
        self.agenda.extend(due.map(|due| (due, key)));
    }

    fn player(&mut self, principal: Principal) -> &mut Player {
        (self.players.get_mut(&key(principal))).expect("a player outlives its connections")
    }
}
