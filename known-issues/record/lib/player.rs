//! One player on the Rust SDK. Usage: player TOKEN PERIOD_MS URL...
//! It makes a small call each period, and for each line `COUNT BYTES` of its input that many calls of that size.
//! The line `close` logs out. It prints one line for each thing that happens, with the seconds since 1970.
use std::collections::HashMap;
use std::time::{Duration, Instant, SystemTime};
use worldkeep_client::schema::{Outcome, Value};
use worldkeep_client::{Client, Config, Event, Pool, SocketOptions, Status};

fn say(text: String) {
    println!(
        "{:.3} {text}",
        SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
    )
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let period = Duration::from_millis(arguments[2].parse().unwrap());
    let mut config = Config::new(&arguments[3..]).token(&arguments[1]);
    config.preferred_node = Some(0);
    let (sender, orders) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        std::io::stdin()
            .lines()
            .for_each(|line| _ = sender.send(line.unwrap()));
        std::process::exit(0)
    });
    let mut pool = Pool::new().unwrap();
    let id = pool
        .add(Client::new(config), SocketOptions::default())
        .unwrap();
    let (mut made, mut last) = (HashMap::new(), Instant::now());
    loop {
        let client = pool.client_mut(id);
        let mut sizes = vec![];
        if client.status() == Status::Live {
            if !period.is_zero() && last.elapsed() >= period && client.pending_calls() == 0 {
                sizes.push(1);
                last = Instant::now()
            }
            while let Ok(order) = orders.try_recv() {
                let Some((count, bytes)) = order.split_once(' ') else {
                    client.close();
                    continue;
                };
                sizes.extend(vec![
                    bytes.parse::<usize>().unwrap();
                    count.parse().unwrap()
                ]);
            }
        }
        for size in sizes {
            made.insert(
                client
                    .call_dynamic("say", vec![Value::String("x".repeat(size))])
                    .unwrap(),
                Instant::now(),
            );
        }
        pool.poll(Duration::from_millis(5), |_, _, event| match event {
            Event::Connected { node } => say(format!("connected {node}")),
            Event::Disconnected { reason, .. } => say(format!("disconnected {reason}")),
            Event::Stopped(reason) => say(format!("stopped {reason}")),
            Event::Finished(call) => {
                let outcome = match &call.outcome {
                    Some(Outcome::Committed { .. }) => "committed".into(),
                    other => format!("{other:?}"),
                };
                say(format!(
                    "finished {:.3} {outcome}",
                    made[&call.ticket].elapsed().as_secs_f64()
                ))
            }
            _ => {}
        })
        .unwrap();
    }
}
