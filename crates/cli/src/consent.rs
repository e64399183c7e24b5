//! `--allow-data-loss`. A world takes consent only by name, so that it holds for no other plan.

use std::io::{self, IsTerminal};

use clap::Args;
use worldkeep_admin::{ApiError, PublishOptions, consent};

use crate::terminal::{printable, progress};

#[derive(Args)]
pub struct Consent {
    /// Consent to the losses that a plan names. Without names, `publish` asks at a terminal, and
    /// `dev` takes any loss
    #[arg(
        long = "allow-data-loss",
        value_name = "NAMES",
        num_args = 0..=1,
        require_equals = true,
        value_delimiter = ',',
        value_parser = parse_name
    )]
    names: Option<Vec<String>>,
    #[arg(skip)]
    statement: Option<&'static str>,
}

fn parse_name(name: &str) -> Result<String, &'static str> {
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "_.:".contains(c);
    match name.chars().all(is_plain) {
        true => Ok(name.into()),
        false => Err("give the names from the last line of the plan, with commas between them"),
    }
}

impl Consent {
    /// Whether the option was given without names.
    pub fn is_bare(&self) -> bool {
        self.names.as_ref().is_some_and(Vec::is_empty)
    }

    /// Sends one of the [`statements`](worldkeep_schema::statements) that only a command may make.
    pub fn state(&mut self, statement: &'static str) {
        self.statement = Some(statement);
    }

    /// If the world wants further consent, `agree` gets its refusal and the further names.
    pub fn publish(
        &self,
        send: impl Fn(PublishOptions) -> Result<String, ApiError>,
        dry_run: bool,
        agree: impl Fn(&str, &[String]) -> bool,
    ) -> Result<String, ApiError> {
        let mut consent = self.names.clone().unwrap_or_default();
        consent.extend(self.statement.map(String::from));
        let mut options = PublishOptions { consent, dry_run };
        loop {
            let answer = send(options.clone());
            let Err(ApiError::Refused { message, .. }) = &answer else {
                return answer;
            };
            let mut names = consent::requested_in(message).unwrap_or_default();
            names.retain(|name| !options.consent.contains(name));
            if names.is_empty() || !agree(message, &names) {
                return answer;
            }
            options.consent.extend(names);
        }
    }
}

/// A script is not asked, and so gets the refusal with the words to use.
pub fn ask_at_terminal(refusal: &str) -> bool {
    if !io::stdin().is_terminal() || !io::stderr().is_terminal() {
        return false;
    }
    let steps = refusal.lines().filter(|line| line.starts_with('!'));
    steps.for_each(|step| progress(&printable(step)));
    progress("Type \"yes\" to publish with these steps.");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer).is_ok() && answer.trim() == "yes"
}
