//! The ordinary players. They act on a schedule, and each wait counts from when it was due.

use crate::figures::report;
use crate::world::World;
use anyhow::{Result, ensure};
use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};
use worldkeep_bench_module::{Shift, Unit};
use worldkeep_client::{Client, ClientId, Event, Pool, Query, SocketOptions};

/// Each moves the unit of its own number, and watches that unit's zone.
pub const MOVERS: u32 = 1_000;
/// These only drop their connections and come back.
const RETURNERS: u32 = 100;
/// Each of its steps makes its view pass over 40,000 rows twice.
const SLOW_VIEWER: u32 = MOVERS + RETURNERS;
const SLOW_VIEW: &str = "SELECT u.* FROM unit u JOIN unit me \
    ON u.score BETWEEN me.score + 9000000 AND me.score + 13000000 WHERE me.id = :id AND u.zone < u.x";
const PLAY: Duration = Duration::from_secs(5);
/// What has no answer this long after the end is infinitely late, as is anything refused.
const GRACE: Duration = Duration::from_secs(2);
const INFINITELY_LATE_MS: f64 = 1e9;
const RECOVERY_MAX: Duration = Duration::from_secs(3);
/// Shorter than any timeout of the pool's own.
const NAP: Duration = Duration::from_micros(50);

#[derive(Clone, Copy, Eq, Hash, PartialEq)]
enum Act {
    Call,
    Query,
    Reconnect,
    SlowMove,
}

/// Each with its name, and how many are due in a second.
const ACTS: [(Act, &str, u32); 4] = [
    (Act::Call, "calls", 5_000),
    (Act::Query, "queries", 500),
    (Act::Reconnect, "reconnects", 100),
    (Act::SlowMove, "slow-view", 10),
];

pub struct Crowd {
    pool: Pool,
    players: Vec<ClientId>,
    /// Units step to and fro, so every case finds them where the first did.
    next_steps: Vec<i32>,
    /// When each unanswered act was due. A client's answers come in order.
    unanswered: HashMap<(ClientId, Act), VecDeque<Instant>>,
    waits: [Vec<Duration>; ACTS.len()],
}

/// Of the acts that succeeded.
pub struct Waits(Vec<Vec<Duration>>);

fn zone_of(player: u32) -> Query {
    Query::new("SELECT * FROM unit WHERE zone = :zone").bind("zone", player / Unit::PER_ZONE)
}

fn due_in_all(per_second: u32) -> u32 {
    per_second * PLAY.as_secs() as u32
}

impl Crowd {
    pub fn new(world: &World) -> Result<Crowd> {
        let (mut pool, mut players) = (Pool::new()?, Vec::new());
        for player in 0..=SLOW_VIEWER {
            let mut client = Client::new(world.player(&format!("player {player}")).table::<Unit>());
            client.subscribe(match player {
                SLOW_VIEWER => Query::new(SLOW_VIEW).bind("id", player),
                _ => zone_of(player % MOVERS),
            })?;
            players.push(pool.add(client, SocketOptions::default())?);
        }
        let mut crowd = Crowd {
            pool,
            players,
            next_steps: vec![1; SLOW_VIEWER as usize + 1],
            unanswered: HashMap::new(),
            waits: Default::default(),
        };
        ensure!(crowd.recovers()?, "the players could not log in");
        Ok(crowd)
    }

    pub fn play(&mut self, has_slow_view: bool) -> Result<Waits> {
        let (started, mut done) = (Instant::now(), [0; ACTS.len()]);
        let acts = ACTS.len() - usize::from(!has_slow_view);
        self.waits = Default::default();
        loop {
            let now = Instant::now();
            for ((act, _, per_second), done) in ACTS.into_iter().zip(&mut done[..acts]) {
                while *done < due_in_all(per_second)
                    && let due = started + Duration::from_secs(1) * *done / per_second
                    && due <= now
                {
                    self.act(act, *done, due)?;
                    *done += 1;
                }
            }
            if now > started + PLAY + GRACE || now > started + PLAY && self.is_calm() {
                return Ok(Waits(self.waits[..acts].to_vec()));
            }
            self.poll()?;
        }
    }

    /// Whether a round of calls gets through soon, so that the last case cannot spoil the next.
    pub fn recovers(&mut self) -> Result<bool> {
        let started = Instant::now();
        (0..MOVERS).try_for_each(|number| self.act(Act::Call, number, started))?;
        while !self.is_calm() && started.elapsed() < RECOVERY_MAX {
            self.poll()?;
        }
        Ok(self.is_calm())
    }

    fn is_calm(&self) -> bool {
        self.unanswered.values().all(VecDeque::is_empty)
            && (self.players.iter()).all(|&id| self.pool.client(id).is_synced())
    }

    fn act(&mut self, act: Act, number: u32, due: Instant) -> Result<()> {
        let player = match act {
            Act::Call | Act::Query => number % MOVERS,
            Act::Reconnect => MOVERS + number % RETURNERS,
            Act::SlowMove => SLOW_VIEWER,
        };
        let id = self.players[player as usize];
        let client = self.pool.client_mut(id);
        match act {
            Act::Call | Act::SlowMove => {
                let by = self.next_steps[player as usize];
                self.next_steps[player as usize] = -by;
                client.call(&Shift { id: player, by })?;
            }
            Act::Query => _ = client.query(zone_of(player))?,
            Act::Reconnect => client.reconnect(),
        }
        self.unanswered.entry((id, act)).or_default().push_back(due);
        Ok(())
    }

    fn poll(&mut self) -> Result<()> {
        self.pool.poll(Duration::ZERO, |id, _, event| {
            let (act, succeeded) = match event {
                Event::Finished(finished) if id == self.players[SLOW_VIEWER as usize] => {
                    (Act::SlowMove, finished.offset().is_some())
                }
                Event::Finished(finished) => (Act::Call, finished.offset().is_some()),
                Event::Rows { rows, .. } => (Act::Query, rows.is_ok()),
                Event::Connected { .. } => (Act::Reconnect, true),
                _ => return,
            };
            let dues = self.unanswered.entry((id, act)).or_default();
            // One connection answers all the reconnects that were due before it.
            let answered = if act == Act::Reconnect { dues.len() } else { 1 };
            let waits = dues.drain(..answered).map(|due| due.elapsed());
            self.waits[act as usize].extend(waits.filter(|_| succeeded));
        })?;
        std::thread::sleep(NAP);
        Ok(())
    }
}

impl Waits {
    pub fn report(self, case: &str) {
        for ((_, name, per_second), mut waits) in ACTS.into_iter().zip(self.0) {
            waits.sort_unstable();
            let due = due_in_all(per_second) as usize;
            for (figure, rank) in [("p99", due * 99 / 100), ("max", due - 1)] {
                let wait = waits.get(rank).map(|wait| wait.as_secs_f64() * 1e3);
                let wait = wait.unwrap_or(INFINITELY_LATE_MS);
                report(&format!("{case}/{name}/{figure}"), wait, "ms");
            }
        }
    }
}
