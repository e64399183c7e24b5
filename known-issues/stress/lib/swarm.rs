//! Many players on the Rust SDK, on one thread. Its settings are `name=value` arguments, and its input has one token a line.
//! It prints one JSON line of totals twice a second.
use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant, SystemTime};
use worldkeep_client::schema::{Outcome, Value};
use worldkeep_client::{Cause, Client, Conditions, Config, Event, Pool, SocketOptions, Status};

fn main() {
    let settings: HashMap<String, String> = std::env::args()
        .skip(1)
        .map(|word| {
            word.split_once('=')
                .map(|(a, b)| (a.into(), b.into()))
                .unwrap()
        })
        .collect();
    let text = |name: &str| settings.get(name).cloned().unwrap_or_default();
    let number = |name: &str| {
        settings
            .get(name)
            .map_or(0.0, |value| value.parse::<f64>().unwrap())
    };
    let tokens: Vec<String> = std::io::stdin().lines().map(Result::unwrap).collect();
    let (urls, queries, call) = (text("nodes"), text("queries"), text("call"));
    let urls: Vec<&str> = urls.split(',').collect();
    let kbit = number("kbit") as u64;
    let options = SocketOptions {
        websocket_only: number("datagrams") == 0.0,
        receive_buffer_bytes: Some(number("buffer") as usize).filter(|&bytes| bytes > 0),
        conditions: Conditions {
            round_trip: Duration::from_millis(number("rtt") as u64),
            kbit_per_second: Some(kbit).filter(|&kbit| kbit > 0),
            black_hole: false,
        },
        ..Default::default()
    };
    let (mut pool, began) = (Pool::new().unwrap(), Instant::now());
    let (mut ids, mut made, mut counts) = (vec![], HashMap::new(), BTreeMap::<String, u64>::new());
    let (mut printed, mut calls_due, mut slowest, mut busiest, mut is_stalled) =
        (Instant::now(), 0.0, 0f64, 0f64, false);
    let (mut last, mut turn) = (Instant::now(), 0);
    loop {
        let (now, gap) = (began.elapsed().as_secs_f64(), last.elapsed().as_secs_f64());
        (busiest, last) = (busiest.max(gap), Instant::now());
        let wanted = if number("ramp") > 0.0 {
            (tokens.len() as f64 * now / number("ramp")) as usize
        } else {
            tokens.len()
        };
        for _ in 0..200 {
            if ids.len() >= wanted.min(tokens.len()) {
                break;
            }
            let mut config = Config::new(&urls).token(&tokens[ids.len()]);
            config.preferred_node = (number("spread") == 0.0).then_some(0);
            if number("silence") > 0.0 {
                config.silence_max = Duration::from_secs_f64(number("silence"))
            }
            let mut client = Client::new(config);
            for query in queries.split(';').filter(|query| !query.is_empty()) {
                client
                    .subscribe(query.replace("{n}", &ids.len().to_string()).as_str())
                    .unwrap();
            }
            ids.push(pool.add(client, options.clone()).unwrap());
        }
        if number("stall") > 0.0 {
            let should = now > number("stall_from")
                && now < number("stall_until")
                && (now - number("stall_from")) % (number("stall") + 2.0) < number("stall");
            if should != is_stalled {
                is_stalled = should;
                ids.iter().for_each(|&id| pool.set_reading(id, !should))
            }
        }
        let is_surging = now > number("surge_from") && now < number("surge_until");
        calls_due += gap.min(0.2)
            * if is_surging {
                number("surge")
            } else {
                number("rate")
            };
        while calls_due >= 1.0 && !ids.is_empty() {
            (calls_due, turn) = (calls_due - 1.0, (turn + 7919) % ids.len());
            let client = pool.client_mut(ids[turn]);
            let arguments = vec![
                Value::Unsigned(number("a") as u64),
                Value::Unsigned(number("b") as u64),
                Value::String("x".repeat(number("pad") as usize)),
            ];
            if client.status() == Status::Live
                && let Ok(ticket) = client.call_dynamic(&call, arguments)
            {
                made.insert((ids[turn], ticket), Instant::now());
            }
        }
        pool.poll(Duration::from_millis(2), |id, _, event| {
            let name = match event {
                Event::Update(update) if update.cause == Cause::Transaction => {
                    *counts.get_mut("transactions").unwrap() += 1;
                    return;
                }
                Event::Update(update) if update.cause == Cause::Snapshot => "snapshots".into(),
                Event::Connected { .. } => "connects".into(),
                Event::Resumed => "resumes".into(),
                Event::QueryRefused { error, .. } => format!("query refused: {error:?}"),
                Event::Disconnected { reason, .. } => format!("disconnected: {reason}"),
                Event::Stopped(reason) => format!("stopped: {reason}"),
                Event::Finished(call) => {
                    slowest = slowest.max(
                        made.remove(&(id, call.ticket))
                            .unwrap()
                            .elapsed()
                            .as_secs_f64(),
                    );
                    match &call.outcome {
                        Some(Outcome::Committed { .. }) => "committed".into(),
                        other => format!("outcome: {other:?}"),
                    }
                }
                _ => {
                    counts.entry("transactions".into()).or_default();
                    return;
                }
            };
            counts.entry("transactions".into()).or_default();
            *counts.entry(name).or_default() += 1;
        })
        .unwrap();
        if printed.elapsed() > Duration::from_millis(500) {
            printed = Instant::now();
            let live = ids
                .iter()
                .filter(|&&id| {
                    pool.client(id).status() == Status::Live && pool.client(id).is_synced()
                })
                .count();
            let oldest = made
                .values()
                .map(|at| at.elapsed().as_secs_f64())
                .fold(0.0, f64::max);
            let counts: String = counts
                .iter()
                .map(|(name, count)| format!(", {name:?}: {count}"))
                .collect();
            println!(
                "{{\"at\": {:.2}, \"started\": {}, \"live\": {live}, \"pending\": {}, \"oldest\": {oldest:.2}, \"slowest\": {slowest:.3}, \"own_delay\": {busiest:.2}{counts}}}",
                SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64(),
                ids.len(),
                made.len()
            );
            (slowest, busiest) = (0.0, 0.0);
        }
    }
}
