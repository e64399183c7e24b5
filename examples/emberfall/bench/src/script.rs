//! Chooses the calls, by the workload's mix and each player's rate.

use crate::seed::{admin_call, stream_of};
use crate::stage::{ROUND, Stage, write_call};
use anyhow::{Result, ensure};
use bytes::Bytes;
use emberfall::plan::{GUILD_BANK, MARKET_PRICE, MOVES_PER_HEADING, NODE_AMOUNT, Plan};
use emberfall::workload::CallKind;
use emberfall_module::*;
use fastrand::Rng;
use std::collections::BTreeMap;
use std::time::Duration;
use worldkeep_schema::{Call, Codec, Row, StreamId, Timestamp};
use worldkeep_state::{Table, World};

pub const CALLS_PER_ROUND: u64 = 300;
/// The chance that a call is the last of its piece.
const PIECE_ENDS: f64 = 0.2;
const TIMERS_PER_SECOND: f64 = 10_000.0;
/// The positions of `cell` and `owner` among their tables' indexes, and of an offer's `buyer`.
pub const FIRST_INDEX: usize = 0;
const BY_BUYER: usize = 1;

pub struct Script {
    /// The first only starts the timers.
    pub rounds: Vec<Vec<Bytes>>,
    pub calls: u64,
    pub rejected: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Style {
    /// Each step goes in a random direction. Timers of one row follow the clock.
    Wandering,
    /// Players keep their headings as bots do, and so change cells more often. Calls start the
    /// workload's ticks, so that there are as many for each call at any pace.
    AsPlayed,
}

/// Plays `seconds` on the stage, which keeps its log.
pub fn rehearse(plan: &Plan, stage: &mut Stage, seconds: u32, style: Style) -> Result<Script> {
    let (mut rng, duration) = (
        plan.random("writer", 0),
        Duration::from_secs(seconds.into()),
    );
    let rates = running_sums(plan.players.iter().map(|player| player.rate));
    let kinds = plan.workload.mix.weights();
    let weights = running_sums(kinds.iter().map(|(_, weight)| *weight));
    stage.keep_log();

    let first = match style {
        Style::Wandering => vec![start_timers(stage.world(), stage.world().time(), duration)],
        Style::AsPlayed => Vec::new(),
    };
    let mut headings = vec![None; plan.players.len()];
    stage.play(&first)?;
    let (mut rounds, mut inputs) = (vec![first], Vec::new());
    for number in 0..(duration.as_millis() / ROUND.as_millis()) as u64 {
        let (mut unsent, mut round) = (BTreeMap::new(), Vec::new());
        if style == Style::AsPlayed {
            round.extend(ticks_in_round(plan, stage.world(), number));
        }
        ensure!(
            round.len() < CALLS_PER_ROUND as usize,
            "the workload has more ticks than calls"
        );
        for call in 1 + round.len() as u64..=CALLS_PER_ROUND {
            let (me, kind) = (
                draw(&rates, &mut rng) as u32,
                kinds[draw(&weights, &mut rng)].0,
            );
            let ahead = *unsent
                .entry(me)
                .and_modify(|count| *count += 1)
                .or_insert(0);
            let mut turn = Turn {
                plan,
                stage,
                rng: &mut rng,
                me,
                stream: stream_of(stage.world(), me),
                ahead,
                heading: (style == Style::AsPlayed).then(|| &mut headings[me as usize]),
                inputs: &mut inputs,
            };
            turn.choose(kind)
                .or_else(|| turn.walk())
                .expect("anyone can walk");
            if call == CALLS_PER_ROUND || rng.f64() < PIECE_ENDS {
                round.push(Bytes::from(std::mem::take(&mut inputs)));
            }
        }
        stage.play(&round)?;
        rounds.push(round);
    }
    Ok(Script {
        calls: rounds[0].len() as u64 + (rounds.len() as u64 - 1) * CALLS_PER_ROUND,
        rounds,
        rejected: stage.stats().rejected,
    })
}

pub fn start_timers(world: &World, from: Timestamp, lasts: Duration) -> Bytes {
    let patrol = Patrol {
        from,
        until: from + lasts,
        per_second: TIMERS_PER_SECOND,
        monsters: 1,
    };
    admin_call(world, 0, &StartRoaming { patrol })
}

/// A call for each tick that the workload's first phase has among this round's calls.
fn ticks_in_round(plan: &Plan, world: &World, round: u64) -> Vec<Bytes> {
    let round_seconds = CALLS_PER_ROUND as f64 / calls_per_second(plan);
    let sizes = plan.workload.phases[0].timers.iter().flat_map(|timers| {
        let before = |round: u64| (round as f64 * round_seconds * timers.per_s) as usize;
        std::iter::repeat_n(timers.rows, before(round + 1) - before(round))
    });
    let start = |(ahead, monsters)| {
        let (from, until) = (world.time(), world.time() + ROUND);
        let patrol = Patrol {
            from,
            until,
            per_second: 1.0,
            monsters,
        };
        admin_call(world, ahead, &StartRoaming { patrol })
    };
    (0..).zip(sizes).map(start).collect()
}

pub fn calls_per_second(plan: &Plan) -> f64 {
    f64::from(plan.workload.players) * plan.workload.calls_per_player
}

fn running_sums(weights: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut sum = 0.0;
    weights
        .map(|weight| {
            sum += weight;
            sum
        })
        .collect()
}

fn draw(sums: &[f64], rng: &mut Rng) -> usize {
    let point = rng.f64() * sums[sums.len() - 1];
    sums.partition_point(|&sum| sum < point)
}

/// One player's choice of one call. Each method gives `None` if the player cannot make its call.
struct Turn<'a> {
    plan: &'a Plan,
    stage: &'a Stage,
    rng: &'a mut Rng,
    me: u32,
    stream: StreamId,
    ahead: u64,
    /// The player's last step, if headings are kept.
    heading: Option<&'a mut Option<Stride>>,
    inputs: &'a mut Vec<u8>,
}

impl<'a> Turn<'a> {
    fn choose(&mut self, kind: CallKind) -> Option<()> {
        let stamp = self.stamp();
        match kind {
            CallKind::Move => self.walk(),
            CallKind::Attack => {
                let monster = self.in_view::<Monster>().filter(|_| self.rng.bool());
                let avatar = || {
                    Some(Target::Avatar {
                        id: self.in_view::<Avatar>()?.id,
                    })
                };
                let target = monster
                    .map(|monster| Target::Monster { id: monster.id })
                    .or_else(avatar)?;
                self.send(&Attack {
                    stamp,
                    targets: vec![target],
                })
            }
            CallKind::Gather => {
                let (node, item) = (self.in_view::<Node>()?, Some(self.item()?.id));
                self.send(&Gather {
                    stamp,
                    node: node.id,
                    item,
                    amount: toward(node.amount, NODE_AMOUNT),
                })
            }
            CallKind::Craft => match (self.item()?, self.item()?) {
                (first, second)
                    if first.id != second.id && (first.quantity < 2 || self.rng.bool()) =>
                {
                    self.send(&Combine {
                        stamp,
                        first: first.id,
                        second: second.id,
                    })
                }
                (item, _) => self.send(&Split {
                    stamp,
                    item: item.id,
                }),
            },
            CallKind::Trade => self.trade(),
            CallKind::Market => {
                let (market, item) = (
                    self.plan.draw_market(self.me, self.rng),
                    Some(self.item()?.id),
                );
                let amount = -toward(self.get::<Market>(market)?.price, MARKET_PRICE);
                self.send(&Deal {
                    stamp,
                    market,
                    item,
                    amount,
                })
            }
            CallKind::Guild => {
                let guild = self.get::<Guild>(self.get::<Character>(self.me)?.guild?)?;
                self.send(&Bank {
                    stamp,
                    amount: -i32::from(toward(guild.bank, GUILD_BANK)),
                })
            }
            CallKind::Failing => self.send(&Failing { stamp }),
        }
    }

    fn walk(&mut self) -> Option<()> {
        let (place, home) = (
            self.get::<Avatar>(self.me)?.place(),
            &self.plan.players[self.me as usize].home,
        );
        let choice = self.rng.u64(..24);
        let last = self.heading.as_deref().copied().flatten();
        let kept = last.filter(|_| self.rng.u32(..MOVES_PER_HEADING) != 0);
        let mut strides = kept
            .into_iter()
            .chain((choice..choice + 24).map(Stride::heading));
        let stride =
            strides.find(|&stride| place.after(stride).is_some_and(|to| home.contains(to)));
        if let Some(heading) = &mut self.heading {
            **heading = stride;
        }
        self.send(&Walk {
            stamp: self.stamp(),
            stride: stride.unwrap_or(Stride::heading(choice)),
        })
    }

    fn trade(&mut self) -> Option<()> {
        let (stamp, item) = (self.stamp(), self.item()?.id);
        if let Some(offer) = self.any::<Offer>(BY_BUYER, self.me) {
            return self.send(&Accept {
                stamp,
                offer: offer.id,
                into: Some(item),
            });
        }
        let buyer =
            Some(self.rng.u32(..self.plan.workload.players)).filter(|&buyer| buyer != self.me)?;
        self.send(&Propose {
            stamp,
            buyer,
            item,
            quantity: 1,
            price: 1,
        })
    }

    fn send(&mut self, call: &impl Call) -> Option<()> {
        write_call(
            self.stage.world(),
            self.stream,
            self.ahead,
            call,
            self.inputs,
        );
        Some(())
    }

    fn stamp(&self) -> Stamp {
        Stamp::new(self.stage.world().time(), true)
    }

    fn item(&mut self) -> Option<Item> {
        self.any(FIRST_INDEX, self.me)
    }

    fn in_view<R: Row>(&mut self) -> Option<R> {
        let cells: Vec<Cell> = self
            .plan
            .realm
            .cells_in_view(self.get::<Avatar>(self.me)?.place().cell())
            .collect();
        let first = self.rng.usize(..cells.len());
        cells[first..]
            .iter()
            .chain(&cells[..first])
            .find_map(|&cell| self.any(FIRST_INDEX, cell))
    }

    fn any<R: Row>(&mut self, index: usize, value: impl Codec) -> Option<R> {
        let mut rows = self.table::<R>()?.lookup(index, &value.to_bytes());
        let choice = self.rng.usize(..rows.size_hint().0.max(1));
        R::from_bytes(rows.nth(choice)?).ok()
    }

    fn get<R: Row>(&self, key: u32) -> Option<R> {
        R::from_bytes(self.table::<R>()?.get(&key.to_bytes())?).ok()
    }

    fn table<R: Row>(&self) -> Option<&'a Table> {
        let world = self.stage.world();
        world.table(world.schema().table_named(R::TABLE)?.id)
    }
}

/// The amount to take so that `level` moves toward `rest`.
fn toward<T: Ord>(level: T, rest: T) -> i8 {
    if level > rest { 1 } else { -1 }
}
