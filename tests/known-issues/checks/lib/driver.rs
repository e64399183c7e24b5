//! Players on the Rust SDK, each on a thread of its own. world.py says what they obey and print. driver.mjs is its twin.
use game::{Account, Bump, Buy, Purchase, Step};
use serde_json::{Value as Json, json};
use std::collections::HashMap;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};
use worldkeep_client::schema::Codec;
use worldkeep_client::*;

fn player(name: String, mut o: Json, commands: mpsc::Receiver<Json>) {
    let (mut saved, asked) = (None::<Vec<u8>>, Arc::new(Mutex::new(None::<TokenRequest>)));
    'load: loop {
        let nodes = o["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it.as_str().unwrap());
        let mut config = Config::new(nodes)
            .token(o["token"].as_str().unwrap())
            .table::<Account>()
            .table::<Purchase>();
        let manual = o["manual"] == true;
        (config.manual_acknowledge, config.presence) = (manual, o["presence"] != false);
        config.saved = saved.as_ref().map(|it| Saved::from_bytes(it).unwrap());
        if o["fresh"] == true {
            let (asked, name) = (asked.clone(), name.clone());
            config = config.fresh_token(move |request| {
                *asked.lock().unwrap() = Some(request);
                println!("{}", json!([name, "wants_token"]))
            });
        }
        let mut client = Client::new(config);
        for table in ["account", "purchase", "bell"] {
            client
                .subscribe(format!("SELECT * FROM {table}").as_str())
                .unwrap();
        }
        let top = client
            .subscribe(Query::list(
                "SELECT * FROM account ORDER BY orders DESC LIMIT 3",
            ))
            .unwrap()
            .0;
        let count = client
            .subscribe(Query::list("SELECT COUNT(*) FROM purchase"))
            .unwrap()
            .0;
        let trust = o["ca"]
            .as_str()
            .map(|path| Trust::from_pem(&std::fs::read(path).unwrap()).unwrap());
        let mut pool = Pool::new().unwrap();
        let id = pool
            .add(
                client,
                SocketOptions {
                    websocket_only: o["websocket_only"] == true,
                    trust,
                    ..Default::default()
                },
            )
            .unwrap();
        let mut polled = None::<Instant>;
        loop {
            loop {
                let c = match commands.try_recv() {
                    Ok(c) => c,
                    Err(mpsc::TryRecvError::Empty) => break,
                    Err(_) => return,
                };
                let datagrams = pool.uses_datagrams(id);
                let number = |at: usize| c[at].as_u64().unwrap();
                match c[0].as_str().unwrap() {
                    "call" => {
                        let (client, id, padding, label) = (
                            pool.client_mut(id),
                            number(3) as u32,
                            number(4) as u32,
                            number(5),
                        );
                        let made = match c[2].as_str().unwrap() {
                            "buy" => client.call_labelled(&Buy { id, padding }, label),
                            "step" => client.call_labelled(&Step { id, padding }, label),
                            _ => client.call_labelled(&Bump { id, padding }, label),
                        };
                        if let Err(error) = made {
                            println!(
                                "{}",
                                json!([
                                    name,
                                    "finished",
                                    label,
                                    "not_made",
                                    null,
                                    error.to_string()
                                ])
                            )
                        }
                        if manual && label != 0 {
                            saved = Some(client.save().unwrap().to_bytes())
                        }
                    }
                    "reload" => continue 'load,
                    "set" => o[c[2].as_str().unwrap()] = c[3].clone(),
                    "answer" => {
                        if let Some(request) = asked.lock().unwrap().take() {
                            request.answer(c[2].as_str().unwrap())
                        }
                    }
                    "reconnect" => pool.client_mut(id).reconnect(),
                    "acknowledge" => pool.client_mut(id).acknowledge(),
                    "close" => pool.client_mut(id).close(),
                    _ => {
                        let client = pool.client(id);
                        let (cache, account) = (client.cache(), |it: &Account| {
                            json!([it.who.to_string(), it.orders, it.last, it.online, it.logins])
                        });
                        println!(
                            "{}",
                            json!([name, "state", {
                                "live": client.is_synced(), "status": format!("{:?}", client.status()), "offset": client.offset().0, "pending": client.pending_calls(),
                                "node": client.node(), "datagrams": datagrams, "token": client.token(),
                                "account": cache.table::<Account>().iter().map(account).collect::<Vec<_>>(),
                                "purchase": cache.table::<Purchase>().iter().map(|it| json!([it.id, it.times, it.receipt])).collect::<Vec<_>>(),
                                "top": cache.list(top).map(|it| it.rows::<Account>().unwrap().iter().map(account).collect::<Vec<_>>()),
                                "count": cache.list(count).and_then(|it| it.count()),
                            }])
                        );
                    }
                }
            }
            std::thread::sleep(Duration::from_millis(5));
            if polled.is_some_and(|it| {
                it.elapsed() < Duration::from_millis(o["poll_ms"].as_u64().unwrap_or(0))
            }) {
                continue;
            }
            polled = Some(Instant::now());
            let wait = o["wait_ms"].as_u64().map(Duration::from_millis);
            let mut handler = |_: ClientId, client: &mut Client, event: Event<'_>| {
                if let Event::Update(it) = &event
                    && (it.lacks_events || !it.changes.dynamic_events().is_empty())
                {
                    println!(
                        "{}",
                        json!([
                            name,
                            "bells",
                            it.changes.dynamic_events().len(),
                            it.lacks_events
                        ])
                    );
                }
                let line = match event {
                    Event::Update(it) if it.cause == Cause::Snapshot => {
                        json!([name, "snapshot", it.offset.0, it.lacks_events])
                    }
                    Event::Finished(call) => {
                        let kind = match call.name() {
                            Some("buy") => call.result::<Buy>(),
                            Some("step") => call.result::<Step>(),
                            _ => call.result::<Bump>(),
                        };
                        let (kind, detail) = match kind {
                            Ok(value) => ("committed", json!(value.0)),
                            Err(CallError::Unknown(_)) => ("unknown", Json::Null),
                            Err(CallError::IdTaken(_)) => ("id_taken", Json::Null),
                            Err(CallError::Refused(why)) => {
                                ("refused", json!(format!("{why:?}").split('(').next()))
                            }
                            Err(CallError::Rejected(why)) => ("rejected", json!(why)),
                            Err(other) => ("failed", json!(other.to_string())),
                        };
                        let id = call.label as u32;
                        if o["buys_again"] == true
                            && kind == "unknown"
                            && client.cache().table::<Purchase>().get(&id).is_none()
                        {
                            client
                                .call_labelled(&Buy { id, padding: 0 }, call.label)
                                .unwrap();
                        }
                        if manual && call.label != 0 {
                            saved = Some(client.save().unwrap().to_bytes())
                        }
                        if manual && o["acknowledges"] != false {
                            client.acknowledge()
                        }
                        json!([
                            name,
                            "finished",
                            call.label,
                            kind,
                            call.offset().map(|it| it.0),
                            detail,
                            call.request.to_string()
                        ])
                    }
                    Event::Connected { .. } => {
                        o["token"] = client.token().into();
                        json!([name, "connected", client.identity().unwrap().to_string()])
                    }
                    Event::Resumed => json!([name, "resumed"]),
                    Event::QueryRefused { error, .. } => json!([name, "dropped", error.reason]),
                    Event::Disconnected { reason, .. } => {
                        json!([name, "lost", format!("{reason:?}")])
                    }
                    Event::Stopped(reason) => json!([name, "stopped", format!("{reason:?}")]),
                    _ => return,
                };
                println!("{line}");
            };
            match wait {
                Some(wait) => pool.poll(wait, &mut handler).unwrap(),
                None => {
                    pool.poll_within(Duration::from_millis(200), &mut handler)
                        .unwrap();
                    pool.flush(&mut handler)
                }
            }
        }
    }
}

fn main() {
    let mut players = HashMap::<String, mpsc::Sender<Json>>::new();
    for line in std::io::stdin().lines() {
        let c: Json = serde_json::from_str(&line.unwrap()).unwrap();
        let name = c[1].as_str().unwrap().to_string();
        if c[0] != "new" {
            _ = players[&name].send(c);
            continue;
        }
        let (sender, commands) = mpsc::channel();
        players.insert(name.clone(), sender);
        std::thread::spawn(move || player(name, c[2].clone(), commands));
    }
}
