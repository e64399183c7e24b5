//! An auction house's searches, lists and counts, in a small market and in a large one.

use crate::tables::{schema, table};
use crate::{Bench, Times, connection, numbered, row};
use fastrand::Rng;
use worldkeep_protocol::Query;
use worldkeep_schema::{Field, Type, Value};

const PRICES: u32 = 20;
const SUBSCRIBERS: u32 = 1000;
const COMMITS: usize = 20_000;

/// Each with how many watch it. `:n` is a random lot, and `:price` and `:name` start as that one's do.
#[rustfmt::skip]
const QUERIES: [(&str, u32, &str); 7] = [
    ("page", SUBSCRIBERS, "SELECT name FROM lot WHERE (price, id) > (:price, :n) ORDER BY price LIMIT 20"),
    ("prefix", SUBSCRIBERS, "SELECT * FROM lot WHERE name LIKE :name || '%' ORDER BY name LIMIT 20"),
    ("field", SUBSCRIBERS, "SELECT * FROM lot WHERE seller = :n / 100 AND stats.level > 80"),
    ("substring", 5, "SELECT * FROM lot WHERE name LIKE '%' || :name || '%'"),
    ("count", SUBSCRIBERS, "SELECT COUNT(*) FROM lot WHERE price > :price"),
    ("rank", SUBSCRIBERS, "SELECT COUNT(*) FROM lot WHERE name > :name"),
    ("unindexed-count", 5, "SELECT COUNT(*) FROM lot WHERE stats.level > :price"),
];

fn lot(n: u32, price: u32) -> (&'static str, Vec<Value>) {
    (
        "lot",
        row![
            n,
            price,
            format!("lot {n:07}"),
            n / 100,
            Value::Struct(row![n % 100])
        ],
    )
}

pub fn run() {
    let stats = Type::structure("Stats", vec![Field::new("level", Type::U32)]);
    let columns = [
        ("id", Type::U32),
        ("price", Type::U32),
        ("name", Type::String),
        ("seller", Type::U32),
        ("stats", stats),
    ];
    for count in [10_000, 1_000_000] {
        let lots = table("lot", &columns)
            .ordered("price")
            .ordered("name")
            .hashed("seller");
        let mut bench = Bench::new(schema([lots]), (0..count).map(|n| lot(n, n % PRICES)));
        let mut rng = Rng::with_seed(1);
        for (name, subscribers, text) in QUERIES {
            let subscribe = |slot| {
                let n = rng.u32(..count);
                let query = Query::list(text).bind("n", n).bind("price", n % PRICES);
                bench.subscribe(
                    slot,
                    numbered([query.bind("name", format!("lot {:06}", n / 10))]),
                )
            };
            Times((0..subscribers).map(subscribe).collect())
                .report(&format!("market/{name}/{count}/subscribe"));
            let new_prices = (0..COMMITS).map(|_| lot(rng.u32(..count), rng.u32(..PRICES)));
            Times(bench.commit(new_prices)).report(&format!("market/{name}/{count}/commit"));
            for slot in 0..subscribers {
                let steps = bench.views.remove(connection(slot).0, &mut bench.deltas);
                bench.fan_out(&[steps]);
            }
        }
    }
}
