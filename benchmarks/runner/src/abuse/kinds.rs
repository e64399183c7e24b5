//! The ways to misbehave. Each stays just within the limits for one client.

use super::UNITS;
use super::crowd::MOVERS;
use fastrand::Rng;
use worldkeep_bench_module::{Ponder, SetScore, Unit};
use worldkeep_client::schema::Value;
use worldkeep_client::{Client, Error, Query, Ticket};

/// Every unit that the crowd moves scores less.
const MOVING_SCORES: i32 = MOVERS as i32 * Unit::SPACING;
/// Takes between 1 and 2 ms, which is too brief to draw on the writer's reserve.
const MIDDLING: u32 = 1_200_000;

pub struct Kind {
    pub name: &'static str,
    /// What each connection subscribes to.
    pub standing: fn(&mut Rng) -> Vec<Query>,
    pub misdeed: Misdeed,
    /// Whether one of the ordinary players keeps moving a slow view.
    pub has_slow_view: bool,
}

#[derive(Clone, Copy)]
pub enum Misdeed {
    None,
    Ask(fn(&mut Rng) -> Query),
    Replace(fn(&mut Rng) -> Query),
    Call(fn(&mut Client, &mut Rng) -> Result<Ticket, Error>),
    LogInAnew,
    Reconnect,
    StopReading,
}

pub const KINDS: [Kind; 23] = [
    doing("small-queries", Misdeed::Ask(|_| lowest(1_000))),
    doing("large-queries", Misdeed::Ask(|_| lowest(290_000))),
    doing("scans", Misdeed::Ask(scan)),
    doing(
        "sorts",
        Misdeed::Ask(|_| "SELECT * FROM unit ORDER BY y DESC LIMIT 10".into()),
    ),
    doing("churn-of-keys", Misdeed::Replace(many_keys)),
    doing("churn-of-texts", Misdeed::Replace(new_text)),
    watching("everything", everything),
    watching("overlaps", overlaps),
    watching("forms", forms),
    watching("followers", followers),
    watching("rankings", rankings),
    watching("pages", pages),
    watching("counts", counts),
    watching("wide-joins", wide_joins),
    Kind {
        misdeed: Misdeed::LogInAnew,
        ..watching("logins", everything)
    },
    Kind {
        misdeed: Misdeed::Reconnect,
        ..watching("reconnects", everything)
    },
    Kind {
        misdeed: Misdeed::StopReading,
        ..watching("not-reading", everything)
    },
    doing("call-flood", Misdeed::Call(cheap_call)),
    doing(
        "middling-calls",
        Misdeed::Call(|client, _| client.call(&Ponder { rounds: MIDDLING })),
    ),
    doing(
        "slow-calls",
        Misdeed::Call(|client, _| client.call(&Ponder { rounds: u32::MAX })),
    ),
    beside_slow_view(doing("slow-view-alone", Misdeed::None)),
    beside_slow_view(doing("slow-view-and-scans", Misdeed::Ask(scan))),
    beside_slow_view(watching("slow-view-and-followers", followers)),
];

const fn doing(name: &'static str, misdeed: Misdeed) -> Kind {
    Kind {
        name,
        standing: |_| Vec::new(),
        misdeed,
        has_slow_view: false,
    }
}

const fn watching(name: &'static str, standing: fn(&mut Rng) -> Vec<Query>) -> Kind {
    Kind {
        name,
        standing,
        misdeed: Misdeed::None,
        has_slow_view: false,
    }
}

const fn beside_slow_view(kind: Kind) -> Kind {
    Kind {
        has_slow_view: true,
        ..kind
    }
}

fn scan(_: &mut Rng) -> Query {
    "SELECT * FROM unit WHERE y = -1".into()
}

fn lowest(units: i32) -> Query {
    Query::new("SELECT * FROM unit WHERE score < :score").bind("score", units * Unit::SPACING)
}

fn cheap_call(client: &mut Client, rng: &mut Rng) -> Result<Ticket, Error> {
    let id = rng.u32(UNITS / 2..UNITS);
    let score = id as i32 * Unit::SPACING + rng.i32(0..Unit::SPACING);
    client.call(&SetScore { id, score })
}

/// 2,500 ranges that no other query has.
fn many_keys(rng: &mut Rng) -> Query {
    let mut some = || Value::List((0..50).map(|_| rng.i32(1..).into()).collect());
    Query::new("SELECT * FROM unit WHERE x IN (:xs) AND y IN (:ys) AND score > 0")
        .bind("xs", some())
        .bind("ys", some())
}

/// Multiplies out into nearly as many conditions as a query may have.
fn new_text(rng: &mut Rng) -> Query {
    let either = |_| format!("(x > {} OR y > {}) AND ", rng.u16(..), rng.u16(..));
    let branches: String = (0..7).map(either).collect();
    Query::new(format!("SELECT * FROM unit WHERE {branches}id = 0"))
}

/// Gets every commit.
fn everything(_: &mut Rng) -> Vec<Query> {
    vec![lowest(MOVERS as i32)]
}

/// Every third commit is in each of these ranges.
fn overlaps(rng: &mut Rng) -> Vec<Query> {
    let range = |_| {
        Query::new("SELECT * FROM unit WHERE score BETWEEN :low AND :high")
            .bind("low", -rng.i32(1..))
            .bind("high", MOVING_SCORES / 3)
    };
    (0..480).map(range).collect()
}

/// Each compares the columns in another way, and so has an index of its own.
fn forms(rng: &mut Rng) -> Vec<Query> {
    const WAYS: [&str; 5] = ["IS NOT NULL", "= 5", "> 5", "< 5", "BETWEEN 5 AND 50000"];
    let absent = rng.u32(UNITS..);
    let form = |number: usize| {
        let [x, y, score, zone] = [1, 5, 25, 125].map(|place| WAYS[number / place % 5]);
        let conditions = format!("x {x} AND y {y} AND score {score} AND zone {zone}");
        Query::new(format!(
            "SELECT * FROM unit WHERE id = :id AND {conditions}"
        ))
        .bind("id", absent)
    };
    (0..500).map(form).collect()
}

/// Each step of a followed unit reads 40,000 rows twice.
fn followers(rng: &mut Rng) -> Vec<Query> {
    const AROUND: &str = "SELECT u.* FROM unit u JOIN unit me \
        ON u.score BETWEEN me.score + :from AND me.score + :from + 4000000 WHERE me.id = :id";
    let follow = |_| {
        Query::new(AROUND)
            .bind("from", MOVING_SCORES)
            .bind("id", rng.u32(..MOVERS))
    };
    (0..4).map(follow).collect()
}

/// No index has this order, so each unit that crosses a boundary has 20,000 sorted.
fn rankings(rng: &mut Rng) -> Vec<Query> {
    let top = |_| {
        Query::new("SELECT * FROM unit WHERE score < 2000000 ORDER BY y, x LIMIT :limit")
            .bind("limit", rng.u32(300..700))
    };
    (0..2).map(top).collect()
}

/// Each starts at another of the units that move.
fn pages(rng: &mut Rng) -> Vec<Query> {
    const PAGE: &str = "SELECT * FROM unit WHERE (score, id) > (:score, 0) ORDER BY score LIMIT 20";
    let page = |_| Query::list(PAGE).bind("score", rng.i32(0..MOVING_SCORES));
    (0..480).map(page).collect()
}

/// No index applies all their conditions, so each reads 2,000 rows, and is tried on every commit.
fn counts(rng: &mut Rng) -> Vec<Query> {
    const COUNT: &str = "SELECT COUNT(*) FROM unit WHERE score BETWEEN :low AND :high AND x > y";
    let count = |_| {
        Query::list(COUNT)
            .bind("low", -rng.i32(1..))
            .bind("high", 2 * MOVING_SCORES)
    };
    (0..480).map(count).collect()
}

/// Each commit is joined to a whole column of the map.
fn wide_joins(rng: &mut Rng) -> Vec<Query> {
    const JOIN: &str =
        "SELECT a.* FROM unit a JOIN unit b ON a.x = b.x WHERE b.score < :score AND a.zone > :zone";
    let join = Query::new(JOIN).bind("score", MOVING_SCORES / 3);
    vec![join.bind("zone", rng.u32(UNITS..))]
}
