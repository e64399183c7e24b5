//! Whose read comes next, and how much of this node one identity may take on all its connections.
//!
//! Identities take turns. One that has lately had more than its share of the time goes after the others,
//! but is never kept waiting while the thread has nothing else to do.
//!
//! One commit can leave thousands behind. So those who have only to catch up have a line of their own,
//! which gets every other turn.

use super::logins::Login;
use crate::messages::{CallWindow, DownloadTicket, Greeting, Read};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use worldkeep_protocol::QueryId;
use worldkeep_schema::{Allowance, Identity, Moment, Offset, Principal};
use worldkeep_views::{ConnectionId, TIME_SHARE};

const SHARE: Allowance = Allowance::new(Duration::from_millis(25), TIME_SHARE);
/// However much a player has had, it goes before those who ask this much later.
const SET_BACK_MAX: Duration = Duration::from_secs(1);
/// A connection costs a commit, and a new stream is kept for an hour.
pub(super) const LOGINS_AT_ONCE: u32 = 1024;
pub(super) const LOGINS_PER_SECOND: u32 = 200;
const LOGIN_SPACING: Duration = Duration::from_millis(1000 / LOGINS_PER_SECOND as u64);
/// Each one multiplies what the player's subscriptions cost the session threads.
pub(super) const WATCHING_MAX: u32 = 16;

pub(super) type PlayerKey = (Identity, bool);
/// Whether a turn is only for catching up, when it counts as asked for, and when it really was.
type TurnOrder = (bool, Moment, u64);

pub(super) struct Players {
    paced: bool,
    /// Those with connections or debts.
    players: BTreeMap<PlayerKey, Player>,
    /// Those without connections or debts are forgotten once there are so many.
    sweep_at: usize,
    /// Those with tasks.
    agenda: BTreeMap<TurnOrder, PlayerKey>,
    scheduled: u64,
    is_turn_to_catch_up: bool,
}

struct Player {
    connections: u32,
    watching: u32,
    window: CallWindow,
    ticket: DownloadTicket,
    queue: VecDeque<(ConnectionId, Task)>,
    share: Allowance,
    logins: Allowance,
    due: Option<TurnOrder>,
}

impl Default for Player {
    fn default() -> Self {
        Player {
            connections: 0,
            watching: 0,
            window: CallWindow::default(),
            ticket: DownloadTicket::default(),
            queue: VecDeque::new(),
            share: SHARE,
            // The last one overdraws it.
            logins: Allowance::new(LOGIN_SPACING * (LOGINS_AT_ONCE - 1), 1),
            due: None,
        }
    }
}

impl Player {
    fn only_catches_up(&self) -> bool {
        self.queue.iter().all(|it| matches!(it.1, Task::Advance))
    }
}

pub(super) fn key(principal: Principal) -> PlayerKey {
    (principal.identity, principal.admin)
}

impl Players {
    pub fn new(paced: bool) -> Players {
        Players {
            paced,
            players: BTreeMap::new(),
            sweep_at: 0,
            agenda: BTreeMap::new(),
            scheduled: 0,
            is_turn_to_catch_up: false,
        }
    }

    /// Counts a new connection, unless the player has made too many of late.
    pub fn admit(&mut self, now: Moment, greeting: &Greeting) -> bool {
        let (principal, hello) = (greeting.principal, &greeting.hello);
        // Each HTTP request takes its stream over, to pass the connect hook. That costs what a call does.
        let is_check = hello.resume.is_some() && !hello.presence && hello.queries.is_empty();
        let is_paced = self.paced && !principal.admin && !is_check;
        if self.players.len() >= self.sweep_at {
            let is_clear = |it: &Player| it.share.is_full(now) && it.logins.is_full(now);
            self.players
                .retain(|_, it| it.connections > 0 || !is_clear(it));
            self.sweep_at = 2 * self.players.len() + 64;
        }
        let player = self.players.entry(key(principal)).or_default();
        if is_paced && !player.logins.try_spend(now, LOGIN_SPACING) {
            return false;
        }
        player.connections += 1;
        true
    }

    /// A connection has ended, and its work with it.
    pub fn leave(&mut self, connection: ConnectionId, login: &Login) {
        let player = self.player(login.principal);
        player.connections -= 1;
        player.watching -= u32::from(login.has_queries);
        player.queue.retain(|(other, _)| *other != connection);
        if player.queue.is_empty() {
            self.schedule(Moment(0), login.principal);
        }
    }

    /// `None` for an administrator.
    pub fn window(&mut self, principal: Principal) -> Option<CallWindow> {
        (!principal.admin).then(|| self.player(principal).window.clone())
    }

    pub fn ticket(&self, player: PlayerKey) -> DownloadTicket {
        self.players[&player].ticket.clone()
    }

    pub fn has_download(&self, player: PlayerKey) -> bool {
        DownloadTicket::strong_count(&self.players[&player].ticket) > 1
    }

    pub fn may_watch_on_another(&mut self, principal: Principal) -> bool {
        principal.admin || self.player(principal).watching < WATCHING_MAX
    }

    pub fn set_has_queries(&mut self, login: &mut Login, has_queries: bool) {
        let player = self.player(login.principal);
        player.watching = player.watching + u32::from(has_queries) - u32::from(login.has_queries);
        login.has_queries = has_queries;
    }

    pub fn push(
        &mut self,
        now: Moment,
        principal: Principal,
        connection: ConnectionId,
        task: Task,
    ) {
        let player = self.player(principal);
        player.queue.push_back((connection, task));
        if player.queue.len() == 1
            || player
                .due
                .is_some_and(|it| it.0 != player.only_catches_up())
        {
            self.schedule(now, principal);
        }
    }

    /// How many have tasks.
    pub fn waiting(&self) -> usize {
        self.agenda.len()
    }

    pub fn has_share(&mut self, now: Moment, principal: Principal) -> bool {
        !self.player(principal).share.is_overdrawn(now)
    }

    /// A [`Players::charge`] must follow.
    pub fn next(&mut self) -> Option<(ConnectionId, Task)> {
        let line = self
            .agenda
            .range((self.is_turn_to_catch_up, Moment(0), 0)..)
            .next();
        let (&due, &key) = line.or(self.agenda.first_key_value())?;
        self.agenda.remove(&due);
        self.is_turn_to_catch_up = !due.0;
        let player = self.players.get_mut(&key).expect("a scheduled player");
        player.due = None;
        let task = player.queue.pop_front();
        if player.queue.is_empty() {
            player.queue = VecDeque::new();
        }
        task
    }

    /// Counts a first try, and sends the player to the back.
    pub fn charge(&mut self, now: Moment, principal: Principal, time: Duration) {
        self.spend(now, principal, time);
        self.schedule(now, principal);
    }

    pub fn spend(&mut self, now: Moment, principal: Principal, time: Duration) {
        let share = &mut self.player(principal).share;
        if share.overdrawn_until() <= now + SET_BACK_MAX {
            share.spend(now, time);
        }
    }

    /// Sends the player to the front, as far as its share allows.
    pub fn hurry(&mut self, principal: Principal) {
        self.schedule(Moment(0), principal);
    }

    fn schedule(&mut self, now: Moment, principal: Principal) {
        self.scheduled += 1;
        let (place, player) = (self.scheduled, self.player(principal));
        let due = (
            player.only_catches_up(),
            player.share.overdrawn_until().max(now),
            place,
        );
        let due = (!player.queue.is_empty()).then_some(due);
        if let Some(earlier) = std::mem::replace(&mut player.due, due) {
            self.agenda.remove(&earlier);
        }
        self.agenda.extend(due.map(|due| (due, key(principal))));
    }

    fn player(&mut self, principal: Principal) -> &mut Player {
        (self.players.get_mut(&key(principal))).expect("a player outlives its connections")
    }
}

pub(super) enum Task {
    /// With the last offset before its login.
    Welcome(Box<Greeting>, Offset),
    Read(Read),
    Restore(QueryId),
    /// Whatever its cache needs.
    Advance,
}
