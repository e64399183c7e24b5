//! Guests on the shipped Rust SDK. Usage: client MODE NUMBER URL...  All start at the first URL.
use std::collections::HashMap;
use std::time::{Duration, Instant};
use worldkeep_client::schema::{CallDef, Codec, Outcome};
use worldkeep_client::*;

fn step(client: &mut Client, micros: u32, label: u64, patience: Option<Duration>) -> Ticket {
    let call: CallDef = client
        .schema()
        .unwrap()
        .calls
        .iter()
        .find(|it| it.name == "step")
        .unwrap()
        .clone();
    client
        .call_described(&call.into(), micros.to_bytes(), label, patience)
        .unwrap()
}

fn shown(outcome: &Option<Outcome>) -> String {
    match outcome {
        Some(Outcome::Committed { .. }) => "committed".into(),
        Some(Outcome::Refused(why)) if why.is_expired() => "expired".into(),
        Some(Outcome::Refused(why)) => format!("{why:?}"),
        other => format!("{other:?}"),
    }
}

#[derive(Default)]
struct Heard {
    events: usize,
    snapshots: usize,
    marked: usize,
    losses: usize,
    why: String,
    last: Option<Instant>,
    silence: Duration,
}

/// So many clients listen to the news, or else keep 20 calls of 2 ms each on their way. Each line of input gets a summary.
fn crowd(config: Config, count: usize, floods: bool) {
    let (sender, lines) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        std::io::stdin()
            .lines()
            .for_each(|line| _ = sender.send(line))
    });
    let (mut pool, mut all) = (Pool::new().unwrap(), HashMap::new());
    for _ in 0..count {
        let mut client = Client::new(config.clone());
        client.subscribe("SELECT * FROM news").unwrap();
        all.insert(
            pool.add(client, SocketOptions::default()).unwrap(),
            Heard::default(),
        );
    }
    let end = Instant::now() + Duration::from_secs(170);
    while Instant::now() < end {
        pool.poll(
            Duration::from_millis(5),
            |id, _: &mut Client, event: Event<'_>| {
                let heard: &mut Heard = all.get_mut(&id).unwrap();
                if matches!(event, Event::Update(_) | Event::Connected { .. })
                    && let Some(last) = heard.last.replace(Instant::now())
                {
                    heard.silence = heard.silence.max(last.elapsed())
                }
                match event {
                    Event::Update(update) => {
                        heard.events += update.changes.dynamic_events().len();
                        heard.snapshots += usize::from(update.cause == Cause::Snapshot);
                        heard.marked += usize::from(update.lacks_events);
                    }
                    Event::Disconnected { reason, .. } => {
                        heard.losses += 1;
                        heard.why = reason.to_string()
                    }
                    _ => {}
                }
            },
        )
        .unwrap();
        for &id in all.keys().filter(|_| floods) {
            let client = pool.client_mut(id);
            if client.is_synced() && client.pending_calls() < 20 {
                step(client, 2000, 0, None);
            }
        }
        let Ok(line) = lines.try_recv() else { continue };
        let with = |of: fn(&Heard) -> usize| all.values().filter(|it| of(it) > 0).count();
        println!(
            r#"{{"synced":{},"on_first":{},"events":{:?},"snapshots":{},"marked":{},"disconnected":{},"why":{:?},"silence":{:.1}}}"#,
            all.keys()
                .filter(|&&id| pool.client(id).is_synced())
                .count(),
            all.keys()
                .filter(|&&id| pool.client(id).node() == 0)
                .count(),
            Vec::from_iter(all.values().map(|it| it.events)),
            with(|it| it.snapshots),
            with(|it| it.marked),
            with(|it| it.losses),
            all.values().map(|it| &it.why).max().unwrap(),
            all.values()
                .map(|it| it.silence)
                .max()
                .unwrap()
                .as_secs_f64()
        );
        if line.unwrap() == "reset" {
            all.values_mut().for_each(|it| {
                *it = Heard {
                    last: Some(Instant::now()),
                    ..Heard::default()
                }
            })
        }
    }
}

fn main() {
    let words = Vec::from_iter(std::env::args());
    let (mut config, number) = (Config::new(&words[3..]), words[2].parse::<usize>().unwrap());
    config.preferred_node = Some(0);
    match &*words[1] {
        "listen" | "flood" => crowd(config, number, words[1] == "flood"),
        // Makes the call that each line of input names.
        "call" => {
            let (sender, lines) = std::sync::mpsc::channel();
            std::thread::spawn(move || {
                std::io::stdin()
                    .lines()
                    .for_each(|line| _ = sender.send(line.unwrap()))
            });
            let (mut world, end) = (
                Connection::connect(config).unwrap(),
                Instant::now() + Duration::from_secs(170),
            );
            println!("\"connected\"");
            while Instant::now() < end {
                if let Ok(name) = lines.try_recv() {
                    world.client_mut().call_dynamic(&name, vec![]).unwrap();
                }
                world
                    .poll(
                        Duration::from_millis(5),
                        |_: &mut Client, event: Event<'_>| {
                            if let Event::Finished(call) = event {
                                println!("{:?}", shown(&call.outcome))
                            }
                        },
                    )
                    .unwrap();
            }
        }
        // For so many seconds, makes purchases in the manual's four steps, between moves, and never cancels or closes.
        "buy" => {
            config.manual_acknowledge = true;
            let (mut world, mut outcomes) = (Connection::connect(config).unwrap(), vec![]);
            let end = Instant::now() + Duration::from_secs(number as u64);
            for frame in 1.. {
                if world.client().pending_calls() < 100 {
                    for _ in 0..20 {
                        step(world.client_mut(), 100, 0, None);
                    }
                    step(world.client_mut(), 0, frame as u64, None);
                    world.client().save().unwrap();
                }
                let known = outcomes.len();
                world
                    .poll(Duration::ZERO, |_: &mut Client, event: Event<'_>| {
                        if let Event::Finished(call) = event
                            && call.label != 0
                        {
                            outcomes.push(shown(&call.outcome))
                        }
                    })
                    .unwrap();
                if outcomes.len() > known {
                    world.client().save().unwrap();
                }
                world.client_mut().acknowledge();
                if Instant::now() > end {
                    break;
                }
                std::thread::sleep(Duration::from_millis(10));
            }
            println!("{outcomes:?}");
        }
        // Connects during a loading screen of 5 s, whose frames take so many ms. Then it plays at 100 frames a second, and steps after 10 s.
        _ => {
            let mut pool = Pool::new().unwrap();
            let id = pool
                .add(Client::new(config), SocketOptions::default())
                .unwrap();
            let frames = |pool: &mut Pool, frame_ms: u64, ms: u64| {
                let (end, mut last) = (Instant::now() + Duration::from_millis(ms), None);
                while Instant::now() < end || pool.client(id).pending_calls() > 0 {
                    pool.poll_within(
                        Duration::from_millis(2),
                        |_, _: &mut Client, event: Event<'_>| {
                            if let Event::Finished(call) = event {
                                last = Some((shown(&call.outcome), Instant::now()))
                            }
                        },
                    )
                    .unwrap();
                    std::thread::sleep(Duration::from_millis(frame_ms));
                }
                last
            };
            frames(&mut pool, number as u64, 5000);
            frames(&mut pool, 10, 10_000);
            let made = Instant::now();
            step(pool.client_mut(id), 0, 0, Some(Duration::from_millis(300)));
            let (outcome, at) = frames(&mut pool, 10, 500).unwrap();
            println!(
                r#"{{"outcome":{outcome:?},"after_ms":{},"round_trip_ms":{}}}"#,
                (at - made).as_millis(),
                pool.client(id).round_trip().unwrap().as_millis()
            );
        }
    }
}
