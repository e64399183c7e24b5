//! Commands that use a world: publish, call, query, and the tokens for them.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Args;
use serde_json::Value;
use worldkeep_admin::{Api, Fleet};
use worldkeep_auth::{Scope, Service, Signer, player_identity};
use worldkeep_schema::Identity;

use crate::consent::{Consent, ask_at_terminal};
use crate::target::{DEFAULT_KEYS, Target, ready_node};
use crate::terminal::{print_table, printable, printable_line, progress};
use crate::{call, files, outcome};

/// A `.wasm` file as it is, or a game's directory once built.
pub fn read_module(path: &Path) -> Result<Vec<u8>> {
    if path.is_dir() {
        return Ok(worldkeep_devtools::build_module(path)?);
    }
    files::read(path).with_context(|| format!("cannot read {}", files::input_name(path)))
}

#[derive(Args)]
pub struct Publish {
    /// A .wasm file, - for standard input, or a game's directory to build
    #[arg(default_value = ".")]
    module: PathBuf,
    #[command(flatten)]
    publishing: Publishing,
}

#[derive(Args)]
pub struct Publishing {
    /// Only show what the migration would do
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    pub consent: Consent,
    #[command(flatten)]
    pub target: Target,
}

impl Publish {
    pub fn run(self) -> Result<()> {
        let (fleet, module) = (self.publishing.target.fleet()?, read_module(&self.module)?);
        let advice = "see by a dry run what is left to do";
        self.publishing
            .send(&ready_node(fleet)?, &module, None, advice)
    }
}

impl Publishing {
    /// `after` is as in [`Api::publish_after`]. `advice` is shown if the outcome is unknown.
    pub fn send(&self, node: &Api, module: &[u8], after: Option<u64>, advice: &str) -> Result<()> {
        if worldkeep_logic::has_faulty_engine(module) {
            show!("{}", worldkeep_admin::Status::FAULTY_ENGINE);
        }
        progress(&format!(
            "sending {} bytes to {}, for the voters to compile",
            module.len(),
            node.url()
        ));
        let agree = |plan: &str, _: &[String]| self.consent.is_bare() && ask_at_terminal(plan);
        let send = |options| node.publish_after(after, module, options);
        let answer = (self.consent).publish(send, self.dry_run, agree);
        if self.dry_run {
            show!("{}", printable(answer?.trim_end()));
            return Ok(());
        }
        outcome::show_done(printable(outcome::of(answer, advice)?.trim_end()))
    }
}

#[derive(Args)]
struct Asker {
    /// Act as this player instead of as an administrator: an identity, or else a token's subject
    #[arg(long = "as", value_name = "PLAYER", conflicts_with = "token")]
    player: Option<String>,
    /// The same, for a subject that looks like an identity
    #[arg(long, value_name = "SUBJECT", conflicts_with_all = ["token", "player"])]
    as_subject: Option<String>,
    /// Print the node's whole answer
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

impl Asker {
    fn node(&self) -> Result<Api> {
        ready_node(self.fleet()?)
    }

    fn identity(&self) -> Option<Identity> {
        match &self.player {
            Some(player) => Some(identity_named(player)),
            None => self.as_subject.as_deref().map(player_identity),
        }
    }

    fn fleet(&self) -> Result<Fleet> {
        let Some(player) = self.player.as_ref().or(self.as_subject.as_ref()) else {
            return self.target.fleet();
        };
        let signer = match self.as_subject.is_none() && player.parse::<Identity>().is_ok() {
            true => Signer::for_stand_ins(&self.target.keys),
            false => Signer::for_players(&self.target.keys),
        };
        let token = signer?.sign(player, Duration::from_secs(300));
        self.target.fleet_as(Some(&token))
    }
}

/// An identity as the history prints it, or else the subject of a player's token.
pub fn identity_named(player: &str) -> Identity {
    player.parse().unwrap_or_else(|_| player_identity(player))
}

pub fn parse_json(text: &str) -> Result<Value> {
    worldkeep_admin::read_json(text.as_bytes()).with_context(|| format!("`{text}` is not JSON"))
}

#[derive(Args)]
pub struct Call {
    name: String,
    /// JSON: an object by name, or an array in order
    #[arg(default_value = "{}")]
    arguments: String,
    /// Repeat a call whose outcome was unknown, without the risk that it runs twice
    #[arg(long, value_name = "ID")]
    request_id: Option<String>,
    #[command(flatten)]
    asker: Asker,
}

impl Call {
    pub fn run(self) -> Result<()> {
        let arguments = parse_json(&self.arguments)?;
        let answer = call::settle(self.asker.fleet()?, self.request_id, &self.name, &arguments)?;
        let committed = answer["outcome"] == "committed";
        let show = |json: &Value| outcome::show_done(printable_line(&json.to_string()));
        let mut written = Ok(());
        if self.asker.json {
            written = show(&answer);
        } else if committed {
            progress(&format!("committed at offset {}", answer["offset"]));
            match answer.get("value") {
                Some(value) => written = show(value),
                None => progress("its value cannot be shown, since the call's types have changed"),
            }
        }
        let message = answer["message"].as_str().unwrap_or_default();
        if answer["outcome"] == "gone" {
            return Err(outcome::in_doubt(message));
        }
        if !committed {
            bail!(printable_line(message));
        }
        written
    }
}

#[derive(Args)]
pub struct Query {
    sql: String,
    /// JSON: an object with a value for each :name
    #[arg(default_value = "{}")]
    parameters: String,
    /// Read at this offset or a later one, such as that of a call just made
    #[arg(long, value_name = "OFFSET", default_value_t = 0)]
    min_offset: u64,
    #[command(flatten)]
    asker: Asker,
}

impl Query {
    pub fn run(self) -> Result<()> {
        let parameters = parse_json(&self.parameters)?;
        self.ask(parameters)
    }

    /// Only an administrator may ask, so a player is named in a parameter.
    pub fn explain(mut self) -> Result<()> {
        let mut parameters = parse_json(&self.parameters)?;
        if let Some(viewer) = self.asker.identity() {
            (self.asker.player, self.asker.as_subject) = (None, None);
            let named = parameters
                .as_object_mut()
                .context("the parameters must be an object")?;
            named.insert("viewer".to_owned(), viewer.to_string().into());
        }
        self.sql.insert_str(0, "EXPLAIN ");
        self.ask(parameters)
    }

    fn ask(self, parameters: Value) -> Result<()> {
        let answer = self
            .asker
            .node()?
            .query_from(self.min_offset, &self.sql, parameters)?;
        if self.asker.json {
            show!("{}", printable_line(&answer.to_string()));
            return Ok(());
        }
        let list = |key: &str| answer[key].as_array().into_iter().flatten();
        let text = |value: &Value| {
            value
                .as_str()
                .map_or_else(|| value.to_string(), str::to_owned)
        };
        let mut table = vec![list("columns").map(text).collect::<Vec<_>>()];
        for row in list("rows") {
            table.push(table[0].iter().map(|column| text(&row[column])).collect());
        }
        print_table(&table);
        let (count, offset) = (table.len() - 1, &answer["offset"]);
        let noun = if count == 1 { "row" } else { "rows" };
        progress(&format!("{count} {noun} at offset {offset}"));
        Ok(())
    }
}

#[derive(Args)]
pub struct Token {
    /// Whose token it is; the same subject always has the same identity
    #[arg(required_unless_present = "scope", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    subject: Option<String>,
    /// Sign with the administrators' key
    #[arg(long, group = "scope")]
    admin: bool,
    /// The same, but it may only run queries, and read the status, logs and metrics
    #[arg(long, group = "scope")]
    read: bool,
    /// The same, but it may only read /metrics
    #[arg(long, group = "scope")]
    metrics: bool,
    /// The same, but it may only make the calls and read the tables that are named
    #[arg(long, group = "scope", requires = "subject")]
    service: bool,
    /// The calls that a service may make
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', requires = "service", conflicts_with_all = ["admin", "read", "metrics"])]
    calls: Vec<String>,
    /// The tables that a service may query and subscribe to
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', requires = "service", conflicts_with_all = ["admin", "read", "metrics"])]
    tables: Vec<String>,
    /// How long it is valid
    #[arg(long, default_value_t = 24)]
    hours: u32,
    /// A further claim, which the game's hooks can read
    #[arg(long, value_name = "NAME=TEXT")]
    claim: Vec<String>,
    /// The directory of the world's keys
    #[arg(long, value_name = "DIR", env = "WORLDKEEP_KEYS", default_value = DEFAULT_KEYS)]
    keys: PathBuf,
}

impl Token {
    pub fn run(self) -> Result<()> {
        let mut signer = match self {
            Token { admin: true, .. } => Signer::for_admins(&self.keys),
            Token { read: true, .. } => Signer::for_scope(&self.keys, Scope::Read),
            Token { metrics: true, .. } => Signer::for_scope(&self.keys, Scope::Metrics),
            Token {
                service: true,
                calls,
                tables,
                ..
            } => Signer::for_service(&self.keys, Service { calls, tables }),
            _ => Signer::for_players(&self.keys),
        }?;
        for claim in &self.claim {
            signer = (claim
                .split_once('=')
                .and_then(|(name, text)| signer.with_claim(name, text)))
            .context("a claim is NAME=TEXT, and its name is not iss, aud, sub or exp")?;
        }
        let subject = self.subject.as_deref().unwrap_or("admin");
        progress(&format!("identity {}", signer.identity(subject)));
        show!(
            "{}",
            signer.sign(subject, Duration::from_hours(self.hours.into()))
        );
        Ok(())
    }
}
