//! The adapter with a stopped clock, and a link that the commands work.

use crate::commands::{configure, described, obey, text};
use crate::report::Reporter;
use anyhow::{Context, Result};
use serde_json::{Value as Json, json};
use std::sync::mpsc;
use std::time::Duration;
use worldkeep_client::{Client, Effect, Event, Status};
use worldkeep_schema::Moment;

const NOW: Moment = Moment(1);

pub fn run() -> Result<()> {
    let mut program = None;
    for line in std::io::stdin().lines() {
        let command: Json = serde_json::from_str(&line?)?;
        if command["do"] == "start" {
            let (asked, token_requests) = mpsc::channel();
            let mut config = configure(&command, asked)?;
            config.retry_delay_max = Duration::ZERO;
            program = Some((
                Client::new(config),
                command.clone(),
                token_requests,
                Reporter {
                    described: described(&command["described"])?,
                    ..Reporter::default()
                },
            ));
        }
        let (client, options, token_requests, reporter) = program.as_mut().context("no start")?;
        match text(&command["do"])? {
            "start" => {}
            "open" => client.connected(NOW),
            "frame" => client.received(
                NOW,
                &hex::decode(text(&command["bytes"])?)?,
                &mut handler(reporter),
            ),
            "cut" => client.disconnected(NOW, "cut", &mut handler(reporter)),
            _ => obey(
                &command,
                Some(false),
                client,
                options,
                token_requests,
                reporter,
            )?,
        }
        // A retry waits for a moment, even with no delay set.
        let now = |client: &Client| {
            (client
                .next_wake()
                .filter(|_| client.status() == Status::Offline))
            .map_or(NOW, |it| it.max(NOW))
        };
        while let Some(effect) = client.poll(now(client), &mut handler(reporter)) {
            let line = match effect {
                Effect::Connect { .. } => json!({"event": "dialled"}),
                Effect::Send(bytes) => json!({"event": "sent", "bytes": hex::encode(bytes)}),
                Effect::Disconnect => continue,
            };
            println!("{line}");
        }
        println!("{}", json!({"event": "done"}));
    }
    Ok(())
}

fn handler(reporter: &mut Reporter) -> impl FnMut(&mut Client, Event<'_>) {
    |client, event| reporter.event(client, &event)
}
