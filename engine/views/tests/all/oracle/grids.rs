//! Views by position must have the rows of a plain scan, wherever those lie, whatever grids publishes add,
//! change or drop, and under any rule.

use super::{Tally, limits, seeds};
use crate::cache::{Cache, Rows};
use crate::row;
use crate::stage::{Stage, Writes, identity};
use crate::tables::{encode, schema, table};
use fastrand::Rng;
use std::collections::BTreeMap;
use worldkeep_protocol::{Query, QueryId};
use worldkeep_schema::{Codec, Offset, Reader, Schema, TableId, Type, Value};
use worldkeep_state::Migration;
use worldkeep_views::Limits;

const CLIENTS: std::ops::Range<u32> = 10..14;
const TABLES: [&str; 3] = ["unit", "hero", "boom"];
const UNIT: usize = 0;
const HERO: usize = 1;
const BOOM: usize = 2;
const AXES: [&str; 3] = ["x", "y", "z"];
const RULES: [&str; 7] = [
    "owner = :viewer",
    "hp > 0",
    "owner <> :viewer",
    "owner = :viewer OR hp > 0",
    "zone IN (SELECT zone FROM hero WHERE owner = :viewer)",
    "EXISTS (SELECT 1 FROM hero h WHERE h.owner = :viewer AND NEAR((unit.x, unit.y), (h.x, h.y), 9))",
    "EXISTS (SELECT 1 FROM hero h WHERE h.owner = :viewer AND unit.hp >= h.hp) REVEALING x, y, z",
];

#[derive(Clone, Copy, Debug)]
struct Body {
    zone: u32,
    at: [f64; 3],
    hp: u32,
    owner: u32,
}

#[derive(Clone, Copy, Debug)]
struct Grid {
    axes: usize,
    size: f64,
    is_per_zone: bool,
}

#[derive(Clone, Copy, Debug)]
struct Ask {
    table: usize,
    axes: usize,
    radius: f64,
    /// Without it, the query follows the client's hero.
    centre: Option<[f64; 3]>,
    is_box: bool,
    is_negated: bool,
    is_per_zone: bool,
    wants_living: bool,
}

#[derive(Debug)]
struct Game {
    rng: Rng,
    ty: Type,
    corner: f64,
    grids: [Option<Grid>; 2],
    rule: Option<usize>,
    /// The events are those of the latest commit.
    bodies: [BTreeMap<u32, Body>; 3],
}

/// As queries sort numbers.
fn is_at_most(low: f64, high: f64) -> bool {
    high.is_nan() || low <= high
}

fn is_in_box(at: f64, centre: f64, radius: f64) -> bool {
    is_at_most(centre - radius, at) && is_at_most(at, centre + radius)
}

impl Ask {
    fn query(&self, client: u32) -> Query {
        let names =
            |form: fn(&str) -> String| Vec::from_iter(AXES[..self.axes].iter().map(|it| form(it)));
        let own = names(|it| format!("t.{it}"));
        let centre = match self.centre {
            Some(_) => names(|it| format!(":{it}")),
            None => names(|it| format!("me.{it}")),
        };
        let between = |(own, centre)| format!("{own} BETWEEN {centre} - :r AND {centre} + :r");
        let area = match self.is_box {
            true => Vec::from_iter(own.iter().zip(&centre).map(between)).join(" AND "),
            false => format!("NEAR(({}), ({}), :r)", own.join(", "), centre.join(", ")),
        };
        let (join, zone) = match self.centre {
            Some(_) => ("", "1"),
            None => ("JOIN hero me ON me.id = :me", "me.zone"),
        };
        let not = if self.is_negated { "NOT " } else { "" };
        let mut text = format!(
            "SELECT t.* FROM {} t {join} WHERE {not}({area})",
            TABLES[self.table]
        );
        text.extend(self.is_per_zone.then(|| format!(" AND t.zone = {zone}")));
        text.extend(self.wants_living.then_some(" AND t.hp > 0"));
        let query = Query::new(text).bind("r", self.radius).bind("me", client);
        let centre = AXES.iter().zip(self.centre.into_iter().flatten());
        centre.fold(query, |query, (name, at)| query.bind(*name, at))
    }
}

impl Game {
    fn redefine(&mut self) -> Schema {
        let rng = &mut self.rng;
        for grid in &mut self.grids {
            let new = Grid {
                axes: rng.choice([2, 2, 3]).unwrap(),
                size: rng.choice([8.0, 8.0, 8.0, 4.0, 2.5]).unwrap(),
                is_per_zone: rng.u8(..4) == 0,
            };
            *grid = rng
                .choice([None, *grid, *grid, Some(new), Some(new)])
                .unwrap();
        }
        if rng.u8(..3) == 0 {
            self.rule = Some(rng.usize(..2 * RULES.len())).filter(|&it| it < RULES.len());
        }
        let numbers = ["id", "zone", "hp"].map(|it| (it, Type::U32));
        let axes = AXES.map(|it| (it, self.ty.clone()));
        let columns = [&numbers[..], &axes, &[("owner", Type::Identity)]].concat();
        let [mut unit, hero] = [UNIT, HERO].map(|at| {
            let mut made = table(TABLES[at], &columns).hashed("owner");
            if let Some(Grid {
                axes,
                size,
                is_per_zone,
            }) = self.grids[at]
            {
                let zone = if is_per_zone { "zone " } else { "" };
                made = made.grid(
                    &format!("{zone}{}", AXES[..axes].join(" ")),
                    axes as u8,
                    size,
                );
            }
            if rng.u8(..5) == 0 {
                made.ordered("x")
            } else {
                made
            }
        });
        if let Some(rule) = self.rule {
            unit = unit.rule(RULES[rule]);
        }
        schema([unit, hero, table(TABLES[BOOM], &columns).events()])
    }

    /// One that the game's type holds.
    fn coordinate(&mut self, near: Option<f64>) -> f64 {
        let rng = &mut self.rng;
        let odd = [
            f64::NAN,
            f64::INFINITY,
            f64::NEG_INFINITY,
            1e30,
            -1e30,
            -0.0,
            1e-30,
        ];
        let at = match near {
            _ if rng.u8(..40) == 0 => rng.choice(odd).unwrap(),
            Some(near) if (near - self.corner).abs() < 40.0 => {
                near + f64::from(rng.i8(-6..=6)) / 2.0
            }
            _ => self.corner + f64::from(rng.i8(-40..40)) / 2.0,
        };
        match self.ty {
            Type::F32 => (at as f32).into(),
            Type::I32 => (at as i32).into(),
            Type::U16 => (at as u16).into(),
            _ => at,
        }
    }

    fn values(&self, id: u32, body: &Body) -> Vec<Value> {
        let [x, y, z] = body.at.map(|at| match self.ty {
            Type::F32 | Type::F64 => Value::from(at),
            _ => Value::from(at as i64),
        });
        row![id, body.zone, body.hp, x, y, z, identity(body.owner)]
    }

    fn write(&mut self, writes: &mut Writes, count: usize) {
        self.bodies[BOOM].clear();
        for _ in 0..count {
            let table = self
                .rng
                .choice([UNIT, UNIT, UNIT, HERO, HERO, BOOM])
                .unwrap();
            let id = [
                self.rng.u32(..80),
                self.rng.u32(CLIENTS),
                self.bodies[BOOM].len() as u32,
            ][table];
            let old = self.bodies[table].remove(&id);
            if old.is_some() && self.rng.u8(..20) == 0 {
                writes.delete(TABLES[table], id);
                continue;
            }
            let old = old.filter(|_| self.rng.u8(..4) > 0);
            let at = [0, 1, 2].map(|axis| self.coordinate(old.map(|it| it.at[axis])));
            let new = Body {
                zone: self.rng.u32(1..3),
                at,
                hp: self.rng.u32(..3),
                owner: if table == HERO {
                    id
                } else {
                    self.rng.u32(CLIENTS)
                },
            };
            let body = Body {
                at,
                ..old.unwrap_or(new)
            };
            writes.put(TABLES[table], self.values(id, &body));
            self.bodies[table].insert(id, body);
        }
    }

    fn ask(&mut self, tables: &[usize]) -> Ask {
        let centre = [(); 3].map(|()| self.coordinate(None));
        let rng = &mut self.rng;
        let table = *rng.choice(tables).unwrap();
        let grid = self.grids[table.min(HERO)].filter(|_| rng.u8(..5) > 0);
        let ask = Ask {
            table,
            axes: grid.map_or(2, |it| it.axes),
            radius: rng
                .choice([0.0, 3.0, 8.0, 8.0, 8.0, 9.5, 1e9, -1.0])
                .unwrap(),
            centre: (rng.u8(..5) == 0).then_some(centre),
            is_box: rng.u8(..4) == 0,
            is_negated: rng.u8(..12) == 0,
            is_per_zone: grid.map_or(rng.bool(), |it| it.is_per_zone),
            wants_living: rng.u8(..6) == 0,
        };
        let is_negated = ask.is_negated && ask.radius >= 0.0;
        Ask { is_negated, ..ask }
    }

    fn may_see(&self, client: u32, body: &Body) -> bool {
        let hero = self.bodies[HERO].get(&client);
        match self.rule {
            None => true,
            Some(0) => body.owner == client,
            Some(1) => body.hp > 0,
            Some(2) => body.owner != client,
            Some(3) => body.owner == client || body.hp > 0,
            Some(4) => hero.is_some_and(|it| it.zone == body.zone),
            Some(5) => hero.is_some_and(|it| (0..2).all(|n| is_in_box(body.at[n], it.at[n], 9.0))),
            Some(_) => hero.is_some_and(|it| body.hp >= it.hp),
        }
    }

    /// Along one axis.
    fn is_near(&self, ask: &Ask, at: f64, centre: f64) -> bool {
        let grid_of = |table| {
            (self.grids.get(table).copied().flatten()).filter(|it: &Grid| it.axes == ask.axes)
        };
        let (own, followed) = (
            grid_of(ask.table),
            grid_of(HERO).filter(|_| ask.centre.is_none()),
        );
        let Some(Grid { size, .. }) = own.or(followed).filter(|_| !ask.is_box) else {
            return is_in_box(at, centre, ask.radius);
        };
        let cell = |at: f64| match at.is_nan() {
            true => 32767.0,
            false => (at / size).floor().clamp(-32768.0, 32767.0),
        };
        let is_near = ask.radius >= 0.0
            && (cell(at) - cell(centre)).abs() <= (ask.radius / size).ceil()
            && (own.is_some() || at < f64::INFINITY);
        let is_owed = at.is_finite() && (at - centre).abs() <= ask.radius;
        assert!(is_near || !is_owed, "{at} is within {ask:?} of {centre}");
        is_near
    }

    fn scan(&self, schema: &Schema, client: u32, asks: &[Ask], of_events: bool) -> Rows {
        let (mut rows, hero) = (Rows::new(), self.bodies[HERO].get(&client));
        for ask in asks.iter().filter(|it| (it.table == BOOM) == of_events) {
            let Some((centre, zone)) =
                (ask.centre.map(|it| (it, 1))).or(hero.map(|it| (it.at, it.zone)))
            else {
                continue;
            };
            let found = self.bodies[ask.table].iter().filter(|(_, it)| {
                (0..ask.axes).all(|n| self.is_near(ask, it.at[n], centre[n])) != ask.is_negated
                    && (!ask.is_per_zone || it.zone == zone)
                    && (!ask.wants_living || it.hp > 0)
                    && (ask.table != UNIT || self.may_see(client, it))
            });
            let def = &schema.tables[ask.table];
            rows.extend(found.map(|(&id, body)| (def.id, encode(def, &self.values(id, body)))));
        }
        rows
    }
}

fn queries(client: u32, asks: &[Ask]) -> Vec<(QueryId, Query)> {
    Vec::from_iter(
        (0..)
            .map(QueryId)
            .zip(asks.iter().map(|it| it.query(client))),
    )
}

fn ids(rows: impl Iterator<Item = (TableId, Vec<u8>)>) -> Vec<(u16, u32)> {
    Vec::from_iter(rows.map(|it| (it.0.0, u32::decode(&mut Reader::new(&it.1)).unwrap())))
}

fn play(seed: u64, topics_max: Option<usize>, tally: &mut Tally) {
    let rng = &mut Rng::with_seed(seed);
    let mut count = |what, count: usize| *tally.entry(what).or_default() += count;
    // The codes of cells grow on the way, or the cells come to an end.
    let corners = [0.0, 0.0, 20.0, -512.0, 65_500.0, 262_136.0, -262_144.0];
    let game = &mut Game {
        ty: rng
            .choice([Type::F32, Type::F32, Type::F64, Type::I32, Type::U16])
            .unwrap(),
        corner: rng.choice(corners).unwrap(),
        rng: rng.fork(),
        grids: [None; 2],
        rule: None,
        bodies: Default::default(),
    };
    let limits = Limits {
        paced: false,
        rows_max: Limits::default().rows_max,
        brief_work: rng.choice([50, Limits::default().brief_work]).unwrap(),
        ..limits(rng)
    };
    let topics_max = topics_max.unwrap_or(limits.topics_max);
    let mut stage = Stage::limited(
        game.redefine(),
        Limits {
            topics_max,
            ..limits
        },
    );
    stage.commit(|writes| game.write(writes, 200));
    let mut asks = BTreeMap::new();
    for client in CLIENTS {
        let own = Vec::from_iter((0..rng.u8(1..4)).map(|_| game.ask(&[UNIT, UNIT, HERO, BOOM])));
        stage.connect(client, &queries(client, &own));
        asks.insert(client, own);
    }
    let mut away = BTreeMap::<u32, (Offset, Cache)>::new();
    for turn in 0..120 {
        let (client, writes_count) = (rng.u32(CLIENTS), rng.choice([1, 1, 1, 3, 30]).unwrap());
        let own = asks.get_mut(&client).unwrap();
        match (rng.u8(..20), away.remove(&client)) {
            (0..8, Some((from, mut cache))) => {
                match stage.resume(client, &queries(client, own), from).unwrap() {
                    Some(resumed) => {
                        (resumed.transactions.iter()).for_each(|it| cache.apply(&it.ops));
                        stage.caches.insert(client, cache);
                        count("resumes", 1);
                    }
                    None => _ = stage.connect(client, &queries(client, own)),
                }
            }
            (_, Some(left)) => _ = away.insert(client, left),
            (0, None) => _ = away.insert(client, (stage.world.offset(), stage.disconnect(client))),
            (1 | 2, None) => {
                let id = rng.usize(..own.len());
                own[id] = game.ask(&[UNIT, UNIT, HERO, BOOM]);
                stage.set(client, id as u32, own[id].query(client)).unwrap();
            }
            (3 | 4, None) => {
                let ask = game.ask(&[UNIT, HERO]);
                let answer = stage.rows(client, &ask.query(client)).unwrap();
                let (layout, mut reader) = (answer.shape.layout(), Reader::new(&answer.rows));
                let next = |_| {
                    (
                        answer.shape.table,
                        layout.read_row(&mut reader).unwrap().to_vec(),
                    )
                };
                let mut rows = Vec::from_iter((0..answer.count).map(next));
                rows.sort();
                let expected = game.scan(stage.world.schema(), client, &[ask], false);
                assert!(
                    rows.iter().eq(&expected),
                    "seed {seed}, turn {turn}: {ask:?}"
                );
            }
            _ => {}
        }
        match rng.u8(..15) {
            0 => stage.publish(Migration::new(&game.redefine()), |it| {
                game.write(it, writes_count - 1)
            }),
            _ => stage.commit(|it| game.write(it, writes_count)),
        }
        let behind = Vec::from_iter(
            std::mem::take(&mut stage.evicted)
                .into_iter()
                .map(|it| it.0),
        );
        behind.iter().for_each(|&it| _ = stage.settle(it, |_| {}));
        for (client, cache) in &stage.caches {
            let scan =
                |of_events| game.scan(stage.world.schema(), *client, &asks[client], of_events);
            let (rows, events) = (scan(false), Rows::from_iter(cache.events.clone()));
            assert!(
                cache.rows() == rows && (behind.contains(client) || events == scan(true)),
                "seed {seed}, turn {turn}, client {client}: {:?} differ for {:#?}\n{game:?}",
                ids(cache
                    .rows()
                    .symmetric_difference(&rows)
                    .chain(events.symmetric_difference(&scan(true)))
                    .cloned()),
                asks[client],
            );
            count("rows", rows.len());
            count("events", events.len());
        }
        count(
            "turns with cell tables",
            (stage.views.statistics().cell_table_bytes > 0).into(),
        );
    }
    CLIENTS.for_each(|client| _ = stage.disconnect(client));
    assert_eq!(stage.views.statistics().topics, 0);
}

#[test]
fn views_by_position_have_the_rows_of_a_plain_scan() {
    let mut tally = Tally::new();
    seeds(200).for_each(|seed| play(seed, None, &mut tally));
    assert!(
        tally.values().min() > Some(&seeds(200).count()),
        "{tally:?}"
    );
}

/// The limit has room for three negated boxes under a rule of two branches, and for few cells.
#[test]
fn no_grid_takes_a_client_past_its_limit_on_keys() {
    seeds(200).for_each(|seed| play(seed, Some(64), &mut Tally::new()));
}
