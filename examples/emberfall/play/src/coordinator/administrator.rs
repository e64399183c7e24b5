//! The administrator's calls: seeding the world, and starting its timers.

use crate::access;
use crate::clock::Skew;
use crate::plan::Plan;
use crate::timeline::Timeline;
use anyhow::{Result, bail};
use emberfall_module::*;
use std::path::Path;
use std::time::Duration;
use worldkeep_auth::{Signer, player_identity};
use worldkeep_client::{CallError, Config, Connection, Event};
use worldkeep_schema::{Call, Offset, Outcome, Timestamp};

/// Few enough that a call takes well under a millisecond, since on a busy machine any call may
/// take many times longer than it should, and must still meet the writer's deadline.
const ROWS_PER_CALL: usize = 1000;
const CALLS_IN_FLIGHT: usize = 32;
/// A stall of a virtual machine can count as a call's own time. A failed call leaves no trace.
const FAILURES_PER_TABLE_MAX: u32 = 3;
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Administrator {
    connection: Connection,
}

impl Administrator {
    pub fn connect(nodes: &[String], keys: &Path) -> Result<Self> {
        let mut config = Config::new(nodes)
            .token(Signer::for_admins(keys)?.sign("steward", access::TOKEN_LIFETIME));
        config.presence = false;
        let connection = Connection::connect_with(config, access::socket_options(keys)?, PATIENCE)?;
        Ok(Self { connection })
    }

    /// Returns how many rows the game's tables have, once every player is online.
    pub fn seed(&mut self, plan: &Plan) -> Result<u64> {
        self.call(&SeedRealm {
            realm: plan.realm.clone(),
        })?;
        let players = (0..).zip(&plan.players).map(|(character, player)| Player {
            identity: player_identity(&access::subject(character)),
            character,
            left_at: player.start,
        });
        // Each player stands for the avatar that they will have.
        Ok(self.insert(players, |rows| SeedPlayers { rows })?
            + self.insert(plan.characters(), |rows| SeedCharacters { rows })?
            + self.insert(plan.guilds(), |rows| SeedGuilds { rows })?
            + self.insert(plan.markets(), |rows| SeedMarkets { rows })?
            + self.insert(plan.monsters(), |rows| SeedMonsters { rows })?
            + self.insert(plan.nodes(), |rows| SeedNodes { rows })?
            + self.insert(plan.items(), |rows| SeedItems { rows })?)
    }

    fn insert<R, C: Call + 'static>(
        &mut self,
        mut rows: impl Iterator<Item = R>,
        call: fn(Vec<R>) -> C,
    ) -> Result<u64> {
        let (mut count, mut next_label, mut failures) = (0, 0, 0);
        let (mut in_flight, mut again) = (hashbrown::HashMap::new(), Vec::new());
        loop {
            while in_flight.len() < CALLS_IN_FLIGHT {
                let next = again.pop().or_else(|| {
                    let chunk: Vec<R> = rows.by_ref().take(ROWS_PER_CALL).collect();
                    count += chunk.len() as u64;
                    (!chunk.is_empty()).then(|| call(chunk))
                });
                let Some(next) = next else { break };
                next_label += 1;
                self.connection
                    .client_mut()
                    .call_labelled(&next, next_label)?;
                in_flight.insert(next_label, next);
            }
            if in_flight.is_empty() {
                return Ok(count);
            }
            for (label, outcome) in self.next_outcomes()? {
                match (in_flight.remove(&label), outcome) {
                    (_, Some(Outcome::Committed { .. })) => {}
                    (call, Some(Outcome::Refused(refusal))) if refusal.is_temporary() => {
                        again.extend(call)
                    }
                    (call, Some(Outcome::Failed(_))) if failures < FAILURES_PER_TABLE_MAX => {
                        failures += 1;
                        again.extend(call)
                    }
                    (_, outcome) => bail!("{} ended with {outcome:?}", C::NAME),
                }
            }
        }
    }

    fn next_outcomes(&mut self) -> Result<Vec<(u64, Option<Outcome>)>> {
        let (mut outcomes, started) = (Vec::new(), std::time::Instant::now());
        while outcomes.is_empty() {
            anyhow::ensure!(
                started.elapsed() < PATIENCE,
                "no call has ended for {PATIENCE:?}"
            );
            self.connection.poll(PATIENCE, |_, event| {
                if let Event::Finished(finished) = event {
                    outcomes.push((finished.label, finished.outcome.clone()));
                }
            })?;
        }
        Ok(outcomes)
    }

    /// At or after the administrator's last call.
    pub fn offset(&self) -> Offset {
        self.connection.client().offset()
    }

    pub fn read_clock(&mut self) -> Result<Timestamp> {
        self.call(&ReadClock {})
    }

    /// `skew` is that of the primary's clock.
    pub fn start_timers(&mut self, plan: &Plan, timeline: &Timeline, skew: Skew) -> Result<()> {
        self.call(&SetSkew {
            skew_micros: -skew.micros,
        })?;
        for (index, phase) in plan.workload.phases.iter().enumerate() {
            let (from, until) = timeline.span(index);
            let [from, until] = [from, until].map(|time| Timestamp(time.0 + skew.micros));
            for timers in &phase.timers {
                let patrol = Patrol {
                    from,
                    until,
                    per_second: timers.per_s,
                    monsters: timers.rows,
                };
                self.call(&StartRoaming { patrol })?;
            }
        }
        Ok(())
    }

    pub fn call<C: Call<Error = String> + 'static>(&mut self, call: &C) -> Result<C::Value> {
        let started = std::time::Instant::now();
        loop {
            match self.connection.call(call) {
                Err(CallError::Refused(refusal))
                    if refusal.is_temporary() && started.elapsed() < PATIENCE => {}
                Err(error) => bail!("{}: {error}", C::NAME),
                Ok(value) => return Ok(value),
            }
        }
    }
}
