//! `cargo bench -p worldkeep [-- http|clients]` prints one JSON line for each figure.
//!
//! Every figure is of real processes on this machine, with real syncs.

use std::path::Path;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use worldkeep_admin::{Api, LocalCluster, LocalOptions};
use worldkeep_client::{Client, Config, Event, Pool, SocketOptions, Trust};
use worldkeep_config::Encryption;

const PROGRAM: &str = env!("CARGO_BIN_EXE_worldkeep");
const PHASE: Duration = Duration::from_secs(5);
const EDGE: usize = 3;
const CLIENTS: usize = 10_000;
const CLIENT_THREADS: usize = 4;

fn main() {
    let wanted: Vec<_> = std::env::args()
        .skip(1)
        .filter(|name| !name.starts_with('-'))
        .collect();
    let all: [(&str, fn()); 2] = [("http", http), ("clients", clients)];
    for (name, run) in all {
        if wanted.is_empty() || wanted.iter().any(|wanted| wanted == name) {
            run();
        }
    }
}

fn report(name: &str, value: f64, unit: &str) {
    println!(r#"{{"name": "node/{name}", "value": {value:.3}, "unit": "{unit}"}}"#);
}

fn start(options: LocalOptions) -> LocalCluster {
    let module =
        worldkeep_devtools::build_module(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/shop"))
            .unwrap();
    let mut cluster = LocalCluster::start(options).unwrap();
    cluster
        .admin(0)
        .publish(&module, Default::default())
        .unwrap();
    cluster.wait_until_agreed().unwrap();
    cluster
}

/// How long each request took, one after the other for a phase.
fn repeat_for_a_phase(mut request: impl FnMut()) -> Vec<Duration> {
    let start = Instant::now();
    let mut timed = || {
        let sent = Instant::now();
        request();
        sent.elapsed()
    };
    std::iter::from_fn(|| (start.elapsed() < PHASE).then(&mut timed)).collect()
}

/// Returns the request's ID.
fn buy(api: &Api, request_id: Option<&str>) -> String {
    let answer = api.call_as(request_id, "buy", json!(["stall"])).unwrap();
    assert_eq!(answer["outcome"], "committed");
    answer["request_id"].as_str().unwrap().to_owned()
}

fn calls(api: &Api) -> Vec<Duration> {
    repeat_for_a_phase(|| _ = buy(api, None))
}

fn calls_with_ids(api: &Api) -> Vec<Duration> {
    let opened: Value = api.post("/v1/streams", &json!({})).unwrap();
    let (stream, mut sequence) = (opened["stream"].as_str().unwrap(), 0);
    repeat_for_a_phase(|| {
        sequence += 1;
        buy(api, Some(&format!("{stream}-{sequence}")));
    })
}

fn queries(api: &Api) -> Vec<Duration> {
    repeat_for_a_phase(|| {
        let text = "SELECT * FROM till WHERE name = :name";
        let answer = api.query(text, json!({ "name": "stall" })).unwrap();
        assert_eq!(answer["rows"][0]["name"], "stall");
    })
}

fn look_ups(api: &Api) -> Vec<Duration> {
    let path = format!("/v1/requests/{}?call=buy", buy(api, None));
    repeat_for_a_phase(|| assert_eq!(api.get::<Value>(&path).unwrap()["outcome"], "committed"))
}

fn http() {
    let mut cluster = start(LocalOptions::new(PROGRAM).threads(2));
    let primary = cluster.primary().unwrap();
    let url = cluster.admin(primary).url().to_owned();
    let measure = |name: &str, unit: &str, caller: fn(&Api) -> Vec<Duration>| {
        for callers in [1, 64] {
            let threads: Vec<_> = (0..callers)
                .map(|number| cluster.player_token(&format!("caller {number}")))
                .map(|token| Api::new(&url, None).unwrap().with_token(&token))
                .map(|api| std::thread::spawn(move || caller(&api)))
                .collect();
            let times = threads
                .into_iter()
                .flat_map(|thread| thread.join().unwrap());
            report_times(&format!("{name}_{callers}_callers"), unit, times.collect());
        }
    };
    measure("http", "calls/s", calls);
    measure("http_with_ids", "calls/s", calls_with_ids);
    measure("http_queries", "queries/s", queries);
    measure("http_look_ups", "look-ups/s", look_ups);
}

fn report_times(name: &str, unit: &str, mut times: Vec<Duration>) {
    times.sort_unstable();
    report(name, times.len() as f64 / PHASE.as_secs_f64(), unit);
    for percent in [50, 99] {
        let time = times[times.len() * percent / 100];
        report(
            &format!("{name}_p{percent}"),
            time.as_secs_f64() * 1e3,
            "ms",
        );
    }
}

/// The cores that a node uses, and the frames that it writes a second, while `work` runs.
fn load_during(node: &Api, work: impl FnOnce()) -> (f64, f64) {
    let before = node.status().unwrap();
    work();
    let after = node.status().unwrap();
    let seconds = after.uptime_seconds - before.uptime_seconds;
    (
        (after.cpu_seconds - before.cpu_seconds) / seconds,
        (after.frames_sent - before.frames_sent) as f64 / seconds,
    )
}

/// Polls each pool on a thread of its own until `done` says so of the snapshots that it has seen.
fn poll_all(pools: &mut [Pool], done: impl Fn(usize) -> bool + Sync) {
    std::thread::scope(|scope| {
        for pool in pools {
            let (done, mut snapshots) = (&done, 0);
            scope.spawn(move || {
                while !done(snapshots) {
                    let count = |_, _: &mut Client, event: Event<'_>| {
                        snapshots += usize::from(matches!(event, Event::Update(update) if update.cause == worldkeep_client::Cause::Snapshot));
                    };
                    pool.poll(Duration::from_millis(10), count).unwrap();
                }
            });
        }
    });
}

fn poll_for_a_phase(pools: &mut [Pool]) {
    let start = Instant::now();
    poll_all(pools, |_| start.elapsed() > PHASE);
}

fn watchers(cluster: &LocalCluster) -> Vec<Pool> {
    let trust = Trust::from_pem(&std::fs::read(cluster.keys().join("ca.pem")).unwrap()).unwrap();
    let (config, options) = (
        Config::new([&cluster.urls()[EDGE]]),
        SocketOptions {
            trust: Some(trust),
            ..Default::default()
        },
    );
    let mut pools: Vec<_> = (0..CLIENT_THREADS).map(|_| Pool::new().unwrap()).collect();
    for number in 0..CLIENTS {
        let mut client = Client::new(
            config
                .clone()
                .token(cluster.player_token(&format!("watcher {number}"))),
        );
        client.subscribe("SELECT * FROM till").unwrap();
        pools[number % CLIENT_THREADS]
            .add(client, options.clone())
            .unwrap();
    }
    pools
}

fn clients() {
    for (name, tls) in [("plain", Encryption::Off), ("tls", Encryption::On)] {
        let options = LocalOptions::new(PROGRAM).edges(1).threads(4);
        let mut cluster = start(
            options.configure(move |_, config| (config.clients.tls, config.peers.tls) = (tls, tls)),
        );
        let (primary, edge) = (
            cluster.primary().map(|node| cluster.admin(node)).unwrap(),
            cluster.admin(EDGE),
        );
        report(
            &format!("{name}_idle_primary"),
            load_during(&primary, || std::thread::sleep(PHASE)).0,
            "cores",
        );

        let (mut pools, empty, start) = (
            watchers(&cluster),
            edge.status().unwrap().rss_bytes,
            Instant::now(),
        );
        let (cores, _) = load_during(&edge, || {
            poll_all(&mut pools, |snapshots| {
                snapshots >= CLIENTS / CLIENT_THREADS
            })
        });
        report(
            &format!("{name}_cpu_per_login"),
            cores * start.elapsed().as_secs_f64() / CLIENTS as f64 * 1e6,
            "us",
        );
        report(
            &format!("{name}_logins"),
            CLIENTS as f64 / start.elapsed().as_secs_f64(),
            "logins/s",
        );
        report(
            &format!("{name}_edge_with_idle_clients"),
            load_during(&edge, || poll_for_a_phase(&mut pools)).0,
            "cores",
        );
        let grown = edge.status().unwrap().rss_bytes - empty;
        report(
            &format!("{name}_idle_client_memory"),
            grown as f64 / 1024.0 / CLIENTS as f64,
            "KiB",
        );

        let buyer = std::thread::spawn(move || calls(&primary));
        let (cores, frames) = load_during(&edge, || poll_for_a_phase(&mut pools));
        let purchases = buyer.join().unwrap().len();
        report(&format!("{name}_frames"), frames, "frames/s");
        report(
            &format!("{name}_deliveries"),
            (purchases * CLIENTS) as f64 / PHASE.as_secs_f64(),
            "deliveries/s",
        );
        report(&format!("{name}_cpu_per_frame"), cores / frames * 1e6, "us");
    }
}
