//! A crowd on the Rust SDK. It takes tab-separated commands on its input, and prints JSON totals four times a second.
//!   add URLS PREFERRED|- DATAGRAMS TOKEN QUERY...    call RATE NAME ARGUMENT...    query RATE TEXT    swap RATE TEXT
//!   view TEXT    read 0|1    link RTT_MS KBIT BLACK_HOLE    drop    close    vanish
//! In texts and arguments, {n} is the client's number and {r} a random one below 1000. An argument `bN` is N bytes.
use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant, SystemTime};
use worldkeep_client::schema::{Codec, Outcome, Row, Value};
use worldkeep_client::{Cause, Client, Conditions, Config, Event, Pool, SocketOptions, Status};

#[derive(Clone, Codec, Row)]
#[row(table = "market")]
struct Market {
    #[key]
    id: u32,
    price: u64,
}

fn main() {
    let (sender, commands) = std::sync::mpsc::channel::<Vec<String>>();
    std::thread::spawn(move || {
        std::io::stdin().lines().for_each(|line| {
            sender
                .send(line.unwrap().split('\t').map(Into::into).collect())
                .unwrap()
        });
        std::process::exit(0)
    });
    let (mut pool, mut ids, mut configs, mut firsts) =
        (Pool::new().unwrap(), vec![], HashMap::new(), HashMap::new());
    let (mut made, mut counts, mut offsets) = (
        HashMap::new(),
        BTreeMap::<String, u64>::new(),
        HashMap::new(),
    );
    let mut loads = BTreeMap::<String, (f64, f64, Vec<String>)>::new();
    let (mut printed, mut last, mut slowest, mut busiest, mut stalest) =
        (Instant::now(), Instant::now(), 0f64, 0f64, 0f64);
    let (mut turn, mut state) = (0, 88172645463325252u64);
    let mut random = move || {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        state
    };
    loop {
        let gap = last.elapsed().as_secs_f64();
        (busiest, last) = (busiest.max(gap), Instant::now());
        for words in commands.try_iter().take(5000) {
            let number = |at: usize| words[at].parse::<u64>().unwrap();
            match &*words[0] {
                "add" => {
                    let config = configs
                        .entry(words[1].clone())
                        .or_insert_with(|| Config::new(words[1].split(',')).table::<Market>());
                    let mut config = config.clone().token(&words[4]);
                    config.preferred_node = words[2].parse().ok();
                    let mut client = Client::new(config);
                    let queries = Vec::from_iter(words[5..].iter().map(|query| {
                        client
                            .subscribe(query.replace("{n}", &ids.len().to_string()).as_str())
                            .unwrap()
                    }));
                    ids.push(
                        pool.add(
                            client,
                            SocketOptions {
                                websocket_only: number(3) == 0,
                                ..Default::default()
                            },
                        )
                        .unwrap(),
                    );
                    if let Some(first) = queries.first() {
                        firsts.insert(ids[ids.len() - 1], first.0);
                    }
                }
                "call" | "query" | "swap" => {
                    _ = loads.insert(
                        words[0].clone(),
                        (words[1].parse().unwrap(), 0.0, words[2..].to_vec()),
                    )
                }
                "view" => {
                    for (n, &id) in ids.iter().enumerate() {
                        let ticket = pool
                            .client_mut(id)
                            .replace_query(
                                firsts[&id],
                                words[1].replace("{n}", &n.to_string()).as_str(),
                            )
                            .unwrap();
                        made.insert((id, ticket), Instant::now());
                    }
                }
                "read" => ids
                    .iter()
                    .for_each(|&id| pool.set_reading(id, number(1) == 1)),
                "link" => ids.iter().for_each(|&id| {
                    pool.set_conditions(
                        id,
                        Conditions {
                            round_trip: Duration::from_millis(number(1)),
                            kbit_per_second: Some(number(2)).filter(|it| *it > 0),
                            black_hole: number(3) == 1,
                        },
                    )
                }),
                "drop" => ids.iter().for_each(|&id| pool.client_mut(id).reconnect()),
                "close" => ids.iter().for_each(|&id| pool.client_mut(id).close()),
                "vanish" => {
                    ids.drain(..).for_each(|id| pool.remove(id));
                    made.clear();
                    offsets.clear()
                }
                other => panic!("{other}"),
            }
        }
        for (kind, (rate, due, words)) in &mut loads {
            *due += gap.min(0.2) * *rate;
            while *due >= 1.0 {
                *due -= 1.0;
                if ids.is_empty() {
                    continue;
                }
                turn = (turn + 7919) % ids.len();
                let (id, draw) = (ids[turn], random() % 1000);
                let fill = |text: &String| {
                    text.replace("{n}", &turn.to_string())
                        .replace("{r}", &draw.to_string())
                };
                let client = pool.client_mut(id);
                if client.status() != Status::Live {
                    continue;
                }
                let ticket = match &**kind {
                    "call" => client.call_dynamic(
                        &words[0],
                        words[1..]
                            .iter()
                            .map(|word| match word.strip_prefix('b') {
                                Some(bytes) => Value::Bytes(
                                    (0..bytes.parse::<usize>().unwrap() / 8)
                                        .flat_map(|_| random().to_le_bytes())
                                        .collect(),
                                ),
                                None => Value::Unsigned(fill(word).parse().unwrap()),
                            })
                            .collect(),
                    ),
                    "query" => client.query(fill(&words[0]).as_str()),
                    _ => client.replace_query(firsts[&id], fill(&words[0]).as_str()),
                };
                match ticket {
                    Ok(ticket) => _ = made.insert((id, ticket), Instant::now()),
                    Err(error) => *counts.entry(format!("not made: {error}")).or_default() += 1,
                }
            }
        }
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        pool.poll(Duration::from_millis(2), |id, _, event| {
            let mut note =
                |name: String| *counts.entry(name.chars().take(130).collect()).or_default() += 1;
            let mut done = |ticket| {
                if let Some(at) = made.remove(&(id, ticket)) {
                    slowest = slowest.max(at.elapsed().as_secs_f64())
                }
            };
            match event {
                Event::Update(update) => {
                    if offsets
                        .insert(id, update.offset)
                        .is_some_and(|last| last > update.offset)
                    {
                        note("WRONG: an offset went back".into())
                    }
                    if update.lacks_events {
                        note("lacks events".into())
                    }
                    match update.cause {
                        Cause::Snapshot => note("snapshots".into()),
                        Cause::Queries(ticket) => done(ticket),
                        Cause::Restored(_) => note("restored".into()),
                        Cause::Transaction => {
                            stalest = stalest.max(wall - update.time.0 as f64 / 1e6);
                            for change in update.changes.of::<Market>() {
                                if let (Some(before), Some(after)) =
                                    (change.before(), change.after())
                                    && after.price != before.price + 1
                                {
                                    note("WRONG: a price was skipped".into())
                                }
                            }
                        }
                    }
                }
                Event::Resumed => note("resumes".into()),
                Event::Rows { ticket, rows } => {
                    done(ticket);
                    note(rows.as_ref().map_or_else(
                        |error| format!("answer refused: {error}"),
                        |_| "answers".into(),
                    ))
                }
                Event::QueryRefused { error, ticket } => {
                    ticket.map(done);
                    note(format!(
                        "{}: {error}",
                        if ticket.is_some() {
                            "query refused"
                        } else {
                            "suspended"
                        }
                    ))
                }
                Event::Disconnected { reason, .. } => note(format!("disconnected: {reason}")),
                Event::Stopped(reason) => note(format!("stopped: {reason}")),
                Event::Finished(call) => {
                    done(call.ticket);
                    note(match &call.outcome {
                        Some(Outcome::Committed { .. }) => "committed".into(),
                        other => format!("outcome: {other:?}").chars().take(50).collect(),
                    })
                }
                _ => {}
            }
        })
        .unwrap();
        if printed.elapsed() > Duration::from_millis(250) {
            printed = Instant::now();
            let mut nodes = vec![0; 6];
            ids.iter()
                .map(|&id| pool.client(id))
                .filter(|it| it.status() == Status::Live)
                .for_each(|it| nodes[it.node()] += 1);
            let oldest = made
                .values()
                .map(|at| at.elapsed().as_secs_f64())
                .fold(0.0, f64::max);
            let counts = Vec::from_iter(
                counts
                    .iter()
                    .map(|(name, count)| format!("{:?}: {count}", name.replace('\'', ""))),
            )
            .join(", ");
            println!(
                "{{\"at\": {wall:.2}, \"live\": {}, \"nodes\": {nodes:?}, \"pending\": {}, \"oldest\": {oldest:.2}, \"slowest\": {slowest:.2}, \"stalest\": {stalest:.2}, \"own_delay\": {busiest:.2}, \"counts\": {{{counts}}}}}",
                nodes.iter().sum::<usize>(),
                made.len()
            );
            (slowest, busiest, stalest) = (0.0, 0.0, 0.0);
        }
    }
}
