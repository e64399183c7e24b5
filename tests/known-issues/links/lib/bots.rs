//! Guests on the shipped Rust SDK, which check all that they hear. Usage: bots COUNT ROOMS URL,URL...  (one list of URLs for each argument, dealt out in turn)
//! Each line of input is settings such as `rate=100 blob=2000`, and gets a line of JSON with the counts since the last.
mod bindings;
use bindings::*;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant};
use worldkeep_client::*;

fn noise(mut state: u64, bytes: usize) -> Vec<u8> {
    let mut out = Vec::with_capacity(bytes + 8);
    while out.len() < bytes {
        state = state
            .wrapping_mul(6364136223846793005)
            .wrapping_add(1442695040888963407);
        out.extend_from_slice(&state.to_le_bytes());
    }
    out.truncate(bytes);
    out
}

#[derive(Default)]
struct Bot {
    room: u32,
    n: u64,
    offset: u64,
    calls: u64,
    made: VecDeque<Instant>,
    asked: bool,
}

fn main() {
    let words = Vec::from_iter(std::env::args());
    let (count, rooms) = (
        words[1].parse::<usize>().unwrap(),
        words[2].parse::<usize>().unwrap(),
    );
    let configs = Vec::from_iter(
        words[3..]
            .iter()
            .map(|list| with_tables(Config::new(list.split(',')))),
    );
    let (sender, lines) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        std::io::stdin()
            .lines()
            .for_each(|line| _ = sender.send(line.unwrap()));
        std::process::exit(0)
    });
    let (mut pool, mut bots, mut ids) = (Pool::new().unwrap(), HashMap::new(), vec![]);
    let plain: usize = std::env::var("WEBSOCKET_EVERY").map_or(0, |it| it.parse().unwrap());
    for at in 0..count {
        let (mut client, room) = (
            Client::new(configs[at % configs.len()].clone()),
            (at / configs.len() % rooms) as u32,
        );
        client
            .subscribe(format!("SELECT * FROM head WHERE id = {room}").as_str())
            .unwrap();
        client
            .subscribe(format!("SELECT * FROM shout WHERE room = {room}").as_str())
            .unwrap();
        ids.push(
            pool.add(
                client,
                SocketOptions {
                    websocket_only: plain > 0 && at % plain == 0,
                    ..SocketOptions::default()
                },
            )
            .unwrap(),
        );
        bots.insert(
            ids[at],
            Bot {
                room,
                ..Bot::default()
            },
        );
    }
    let (mut set, mut counts, mut bad) = (
        HashMap::<String, f64>::new(),
        BTreeMap::<String, u64>::new(),
        Vec::<String>::new(),
    );
    let (mut hashes, mut slowest, mut state, mut owed, mut last) = (
        HashMap::new(),
        Duration::ZERO,
        88172645463325252u64,
        0.0,
        Instant::now(),
    );
    let mut random = move || {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        (state >> 11) as f64 / (1u64 << 53) as f64
    };
    let end = Instant::now() + Duration::from_secs(1500);
    while Instant::now() < end {
        pool.poll(
            Duration::from_millis(2),
            |id, client: &mut Client, event: Event<'_>| {
                let bot: &mut Bot = bots.get_mut(&id).unwrap();
                let mut count = |name: &str| match counts.get_mut(name) {
                    Some(it) => *it += 1,
                    None => _ = counts.insert(name.into(), 1),
                };
                match event {
                    Event::Connected { .. } if !bot.asked => {
                        bot.asked = true;
                        client
                            .subscribe(
                                Query::new("SELECT * FROM player WHERE who = :me")
                                    .bind("me", client.identity().unwrap()),
                            )
                            .unwrap();
                    }
                    Event::Update(update) => {
                        let (n, hash) = client
                            .cache()
                            .table::<Head>()
                            .get(&bot.room)
                            .map_or((0, 0), |it| (it.n, it.hash));
                        let is_one = update.cause == Cause::Transaction;
                        if update.offset.0 < bot.offset || n < bot.n || (is_one && n != bot.n + 1) {
                            bad.push(format!(
                                "{:?}: {} at {} became {n} at {}",
                                update.cause, bot.n, bot.offset, update.offset.0
                            ))
                        }
                        if *hashes.entry((bot.room, n)).or_insert(hash) != hash {
                            bad.push(format!("two histories at {n}"))
                        }
                        if update
                            .changes
                            .events::<Shout>()
                            .iter()
                            .any(|it| it.room != bot.room || it.text != noise(it.n, it.text.len()))
                        {
                            bad.push("a wrong shout".into())
                        }
                        if update
                            .changes
                            .of::<Player>()
                            .iter()
                            .filter_map(|it| it.after())
                            .any(|it| {
                                Some(it.who) != client.identity()
                                    || it.echo != noise(it.calls, it.echo.len())
                            })
                        {
                            bad.push("a wrong row".into())
                        }
                        (bot.n, bot.offset) = (n, update.offset.0);
                        count(if is_one {
                            "transactions"
                        } else if update.cause == Cause::Snapshot {
                            "snapshots"
                        } else {
                            "queries"
                        });
                    }
                    Event::Finished(call) => {
                        slowest = slowest.max(bot.made.pop_front().unwrap().elapsed());
                        match call.result::<Put>() {
                            Ok(calls) => {
                                if calls != bot.calls + 1 {
                                    bad.push(format!("call {} returned {calls}", bot.calls + 1))
                                }
                                bot.calls = calls;
                                count("committed")
                            }
                            Err(CallError::Refused(why)) => count(&format!("refused {why:?}")),
                            Err(CallError::Failed(_)) => count("failed"),
                            Err(other) => bad.push(format!("{other:?}")),
                        }
                    }
                    Event::Disconnected { reason, .. } => count(&format!("lost: {reason}")),
                    Event::Stopped(reason) => bad.push(format!("stopped: {reason}")),
                    Event::QueryRefused { error, .. } => count(&format!("query: {error}")),
                    _ => {}
                }
            },
        )
        .unwrap();
        let get = |name: &str, usual: f64| set.get(name).copied().unwrap_or(usual);
        let passed = std::mem::replace(&mut last, Instant::now())
            .elapsed()
            .as_secs_f64()
            .min(0.05);
        owed += passed * get("rate", 0.0);
        while owed >= 1.0 {
            owed -= 1.0;
            let id = ids[(random() * count as f64) as usize];
            let (client, bot) = (pool.client_mut(id), bots.get_mut(&id).unwrap());
            if client.pending_calls() as f64 >= get("depth", 4.0)
                || client.stop_reason().is_some()
                || !bot.asked
            {
                continue;
            }
            let [blob_bytes, echo_bytes, shout_bytes, pad] = ["blob", "echo", "shout", "pad"]
                .map(|name| (get(name, 0.0) * random().powf(get("skew", 0.0))) as u32);
            client
                .call(&Put {
                    room: bot.room,
                    blob: (random() * get("blobs", 100.0)) as u32,
                    blob_bytes,
                    echo_bytes,
                    shout_bytes,
                    pad: vec![7; pad as usize],
                })
                .unwrap();
            bot.made.push_back(Instant::now());
        }
        if random() < passed * get("churn", 0.0) {
            pool.client_mut(ids[(random() * count as f64) as usize])
                .reconnect()
        }
        let Ok(line) = lines.try_recv() else { continue };
        set.extend(
            line.split_whitespace()
                .filter_map(|it| it.split_once('='))
                .map(|(name, value)| (name.to_string(), value.parse().unwrap())),
        );
        let oldest = bots
            .values()
            .filter_map(|it| it.made.front())
            .map(|it| it.elapsed())
            .max()
            .unwrap_or_default();
        bad.truncate(5);
        println!(
            r#"{{"bad":{:?},"synced":{},"udp":{},"slowest":{:.2},"oldest":{:.2},"counts":{:?}}}"#,
            std::mem::take(&mut bad),
            ids.iter()
                .filter(|&&id| pool.client(id).is_synced())
                .count(),
            ids.iter().filter(|&&id| pool.uses_datagrams(id)).count(),
            std::mem::take(&mut slowest).as_secs_f64(),
            oldest.as_secs_f64(),
            std::mem::take(&mut counts)
        );
    }
}
