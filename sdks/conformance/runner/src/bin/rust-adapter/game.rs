//! What an adapter does with commands and events, however it drives its client.

use crate::commands::{configure, described, obey, text};
use crate::report::{self, Reporter};
use anyhow::Result;
use serde_json::Value as Json;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc::{self, Receiver};
use worldkeep_client::{Client, Config, Event, Ticket, TokenRequest, Waker};

/// What a handler panics with on purpose.
struct Slip;

pub struct Game {
    pub options: Json,
    token_requests: Receiver<TokenRequest>,
    pub reporter: Reporter,
}

impl Game {
    /// Reads the first line.
    pub fn connect() -> Result<(Game, Config)> {
        let mut line = String::new();
        std::io::stdin().read_line(&mut line)?;
        let options: Json = serde_json::from_str(&line)?;
        let (asked, token_requests) = mpsc::channel();
        let (config, mut reporter) = (configure(&options, asked)?, Reporter::default());
        reporter.described = described(&options["described"])?;
        let saved_calls = options["saved_calls"].as_array().into_iter().flatten();
        for (name, ticket) in saved_calls.zip(1..) {
            reporter.names.insert(Ticket(ticket), text(name)?.into());
        }
        Ok((
            Game {
                options,
                token_requests,
                reporter,
            },
            config,
        ))
    }

    pub fn obey(
        &mut self,
        line: &str,
        uses_datagrams: Option<bool>,
        client: &mut Client,
    ) -> Result<()> {
        let Game {
            options,
            token_requests,
            reporter,
        } = self;
        obey(
            &serde_json::from_str(line)?,
            uses_datagrams,
            client,
            options,
            token_requests,
            reporter,
        )
    }

    pub fn handle(&mut self, client: &mut Client, event: &Event<'_>) {
        let slips = matches!(event, Event::Update(_) | Event::Finished(_));
        let is_own = matches!(event, Event::Update(update) if update.call.is_some());
        let saves = match event {
            Event::Finished(_) => self.options["save_on"] == "finished",
            Event::Connected { .. } => self.options["save_on"] == "connected",
            _ => false,
        };
        self.reporter.event(client, event);
        if saves {
            report::saved(client);
        }
        if is_own && self.options["save_in_updates"] == true {
            report::saved(client);
            client.acknowledge();
        }
        if slips && self.options["throwing_handler"] == true {
            resume_unwind(Box::new(Slip));
        }
    }
}

/// The lines after the first.
pub fn read_commands(waker: Waker) -> Receiver<String> {
    let (sender, lines) = mpsc::channel();
    std::thread::spawn(move || {
        for line in std::io::stdin().lines().map_while(Result::ok) {
            let _ = (sender.send(line), waker.wake());
        }
    });
    lines
}

/// Returns `None` if [`Game::handle`] has panicked on purpose.
pub fn catch_slip<T>(run: impl FnOnce() -> T) -> Option<T> {
    match catch_unwind(AssertUnwindSafe(run)) {
        Ok(result) => return Some(result),
        Err(panic) if panic.is::<Slip>() => println!(r#"{{"event": "thrown"}}"#),
        Err(panic) => resume_unwind(panic),
    }
    None
}
