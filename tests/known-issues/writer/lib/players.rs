//! Connects one Rust client for each token. Arguments: URLs joined by commas, a file of tokens, then queries.
//! Each line on standard input names a table, and is answered by one line of JSON with an entry for each client.
use serde_json::json;
use std::{sync::mpsc, time::Duration};
use worldkeep_client::{Client, Config, Event, Pool, SocketOptions};

#[derive(Default)]
struct Seen {
    events: Vec<String>,
    lacks_events: u32,
    notes: Vec<String>,
}

fn main() {
    let words = Vec::from_iter(std::env::args());
    let (config, mut pool, mut clients) = (
        Config::new(words[1].split(',')),
        Pool::new().unwrap(),
        Vec::new(),
    );
    for token in std::fs::read_to_string(&words[2])
        .unwrap()
        .split_whitespace()
    {
        let mut client = Client::new(config.clone().token(token));
        words[3..]
            .iter()
            .for_each(|query| _ = client.subscribe(&query[..]).unwrap());
        clients.push((
            pool.add(client, SocketOptions::default()).unwrap(),
            Seen::default(),
        ));
    }
    let (send, lines) = mpsc::channel();
    std::thread::spawn(move || {
        std::io::stdin()
            .lines()
            .for_each(|line| send.send(line.unwrap()).unwrap());
        std::process::exit(0);
    });
    loop {
        pool.poll(Duration::from_millis(10), |id, _, event| {
            let seen = &mut clients.iter_mut().find(|it| it.0 == id).unwrap().1;
            match event {
                Event::Update(update) => {
                    seen.events.extend(
                        update
                            .changes
                            .dynamic_events()
                            .iter()
                            .map(|it| it.table().to_owned()),
                    );
                    seen.lacks_events += u32::from(update.lacks_events);
                }
                Event::Stopped(_) | Event::Disconnected { .. } | Event::QueryRefused { .. } => {
                    seen.notes.push(format!("{event:?}"))
                }
                _ => {}
            }
        })
        .unwrap();
        if let Ok(table) = lines.try_recv() {
            println!("{}", json!(Vec::from_iter(clients.iter().map(|(id, seen)| {
                let client = pool.client(*id);
                let rows = client.cache().dynamic(&table).map(|it| it.to_value()).map(|(value, ty)| value.to_json(&ty));
                json!({"synced": client.is_synced(), "offset": client.cache().offset().0, "rows": Vec::from_iter(rows),
                       "events": seen.events, "lacks_events": seen.lacks_events, "notes": seen.notes})
            }))));
        }
    }
}
