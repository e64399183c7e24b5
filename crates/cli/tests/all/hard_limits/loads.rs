//! Each load runs on a thread of its own until the stage's end. Whatever it asks for may be refused.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use fastrand::Rng;
use serde_json::json;
use worldkeep_admin::Api;
use worldkeep_schema::Value;

use super::crowd::Crowd;
use super::stage::{Stage, VOTERS, ZONES};

pub type Load = fn(&Stage, &mut Rng);

pub const LOADS: &[(&str, Load)] = &[
    ("slow_readers", slow_readers),
    ("downloads", downloads),
    ("summaries", summaries),
    ("scans", scans),
    ("long_answers", long_answers),
    ("long_bodies", long_bodies),
    ("waiting_calls", waiting_calls),
];

/// These can take all of a node's connections, and so keep the other loads from it.
pub const CROWDS: &[(&str, Load)] = &[("audience", audience), ("long_headers", long_headers)];

/// Thousands of healthy players each get a few datagrams at a time, which their node keeps until they acknowledge them.
fn audience(stage: &Stage, rng: &mut Rng) {
    let node = rng.usize(..VOTERS);
    let watchers = Crowd::on_datagrams(stage, ("watcher", 5000, node), |_, client| {
        (client.subscribe("SELECT * FROM market WHERE id = 3")).unwrap();
    });
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let api = stage.world.cluster.admin((node + 1) % VOTERS);
            while stage.goes_on() {
                _ = api.call("deal", json!([3, 7000]));
                // As in any busy world, the history is full.
                _ = api.call("stock", json!([0, 1000, 1000]));
                std::thread::sleep(Duration::from_millis(150));
            }
        });
        watchers.play(0.0, |_| {});
    });
}

/// Connections whose first request never ends.
fn long_headers(stage: &Stage, rng: &mut Rng) {
    let address = stage.world.cluster.address(rng.usize(..VOTERS));
    let start = format!("GET /health HTTP/1.1\r\ncookie: {}", "a".repeat(50_000));
    while stage.goes_on() {
        let connect = |_| TcpStream::connect_timeout(&address, Duration::from_secs(1)).ok();
        let mut sockets = Vec::from_iter((0..3000).map_while(connect));
        std::thread::sleep(Duration::from_secs(1));
        for socket in &mut sockets {
            socket.set_nonblocking(true).unwrap();
            _ = socket.write(start.as_bytes());
        }
        std::thread::sleep(Duration::from_secs(3));
    }
}

/// They watch a row that changes faster than their links carry.
fn slow_readers(stage: &Stage, rng: &mut Rng) {
    let (node, bytes) = (rng.usize(..VOTERS), rng.choice([900, 8000]).unwrap());
    let readers = Crowd::new(stage, ("reader", 400, node), Some(400), |_, client| {
        (client.subscribe("SELECT * FROM market WHERE id = 1")).unwrap();
    });
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let arguments = [1, bytes].map(Value::Unsigned);
            Crowd::new(stage, ("dealer", 10, node), None, |_, _| {}).play(400.0, |client| {
                _ = client.call_dynamic("deal", arguments.to_vec());
            });
        });
        readers.play(0.0, |_| {});
    });
}

/// Players on slow links log in, each to other rows.
fn downloads(stage: &Stage, rng: &mut Rng) {
    let (node, zones) = (rng.usize(..VOTERS), rng.choice([10, 90, 200]).unwrap());
    let subscribe = |_, client: &mut worldkeep_client::Client| {
        let first = rng.u32(..ZONES - zones);
        let (end, other) = (first + zones, 10 * first + rng.u32(..10));
        let text = format!("SELECT * FROM ware WHERE zone >= {first} AND zone < {end}");
        client
            .subscribe(&*format!("{text} AND id <> {other}"))
            .unwrap();
    };
    Crowd::new(stage, ("newcomer", 300, node), Some(400), subscribe).play(0.0, |_| {});
}

/// Several callers at each voter repeat a request.
fn keep_asking(stage: &Stage, callers: usize, subject: Option<&str>, ask: impl Fn(&Api) + Sync) {
    std::thread::scope(|scope| {
        for node in (0..VOTERS).cycle().take(callers * VOTERS) {
            let world = &stage.world;
            let api =
                subject.map_or_else(|| world.cluster.admin(node), |it| world.player(node, it));
            let (api, ask) = (api.with_timeout(Duration::from_secs(5)), &ask);
            scope.spawn(move || {
                while stage.goes_on() {
                    ask(&api);
                    std::thread::sleep(Duration::from_millis(500));
                }
            });
        }
    });
}

fn summaries(stage: &Stage, rng: &mut Rng) {
    let limit = rng.choice(["LIMIT 10", ""]).unwrap();
    let text = format!(
        "SELECT id, MIN(name) AS a, MAX(name) AS b, MIN(title) AS c, MAX(title) AS d, \
         COUNT(name) AS e, COUNT(title) AS f, COUNT(*) AS g FROM hero GROUP BY id {limit}"
    );
    keep_asking(stage, 6, Some("clerk"), |api| {
        _ = api.query(&text, json!({}))
    });
}

/// An administrator's summaries, which keep long values.
fn scans(stage: &Stage, rng: &mut Rng) {
    let limit = rng.choice(["LIMIT 10", ""]).unwrap();
    let text =
        format!("SELECT id, MIN(data) AS a, MAX(data) AS b FROM ballast GROUP BY id {limit}");
    keep_asking(stage, 1, None, |api| _ = api.query(&text, json!({})));
}

fn long_answers(stage: &Stage, _: &mut Rng) {
    keep_asking(stage, 4, Some("collector"), |api| {
        _ = api.query("SELECT * FROM ware", json!({}))
    });
}

/// Parsed, they take ninety times their length.
fn long_bodies(stage: &Stage, _: &mut Rng) {
    let parameters = json!({ "list": vec![json!({ "": 0 }); 50_000] });
    keep_asking(stage, 4, Some("scribe"), |api| {
        _ = api.query("SELECT * FROM market", parameters.clone())
    });
}

/// Long calls wait for a writer that stands still, as it does in a migration, and their node repeats them.
fn waiting_calls(stage: &Stage, rng: &mut Rng) {
    let savers = Crowd::new(stage, ("saver", 300, rng.usize(..VOTERS)), None, |_, _| {});
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while stage.goes_on() {
                std::thread::sleep(Duration::from_secs(4));
                stage.stall(stage.primary, "writer", Duration::from_secs(rng.u64(4..9)));
            }
        });
        savers.play(150.0, |client| {
            _ = client.call_dynamic("save", vec![Value::Bytes(vec![7; 60_000])]);
        });
    });
}
