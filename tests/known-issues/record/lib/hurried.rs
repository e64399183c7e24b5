//! A guest on the shipped Rust SDK, with its default options. Each line of input makes a call that expires after so many ms.
use std::time::Duration;
use worldkeep_client::schema::{CallDef, Codec, Outcome};
use worldkeep_client::*;

fn main() {
    let (sender, lines) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        std::io::stdin()
            .lines()
            .for_each(|line| _ = sender.send(line))
    });
    let mut world = Connection::connect(Config::new(std::env::args().skip(1))).unwrap();
    println!("\"ready\"");
    loop {
        if let Ok(Ok(line)) = lines.try_recv() {
            let call: CallDef = world
                .client()
                .schema()
                .unwrap()
                .calls
                .iter()
                .find(|it| it.name == "buy")
                .unwrap()
                .clone();
            world
                .client_mut()
                .call_described(
                    &call.into(),
                    7u32.to_bytes(),
                    0,
                    Some(Duration::from_millis(line.parse().unwrap())),
                )
                .unwrap();
        }
        world
            .poll(Duration::from_millis(2), |_, event| {
                if let Event::Finished(call) = event {
                    println!(
                        "{:?}",
                        match &call.outcome {
                            Some(Outcome::Committed { .. }) => "committed".into(),
                            Some(Outcome::Refused(why)) if why.is_expired() => "expired".into(),
                            other => format!("{other:?}"),
                        }
                    )
                }
            })
            .unwrap();
    }
}
