//! Which nodes a command talks to, and with which keys.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, FromArgMatches};
use serde_json::Value;
use worldkeep_admin::{Api, ApiError, Fleet, FleetError, LocalCluster};
use worldkeep_auth::{AUTHORITY_CERTIFICATE_FILE, Signer};

pub const DEFAULT_KEYS: &str = ".worldkeep/keys";
/// Beside the keys' directory: the nodes' URLs, one a line.
const NODES_FILE: &str = "nodes";
const DEFAULT_NODE: &str = "127.0.0.1:7400";
const NO_KEY: &str = "no administrators' key; give --keys or --token";

#[derive(Args)]
#[command(next_help_heading = "Which world")]
pub struct Target {
    /// A node's client port; repeat it for more [default: the file `nodes` beside the keys]
    #[arg(
        long = "node",
        value_name = "URL",
        env = "WORLDKEEP_NODES",
        value_delimiter = ','
    )]
    pub nodes: Vec<String>,
    /// The directory of the world's keys
    #[arg(long, value_name = "DIR", env = "WORLDKEEP_KEYS", default_value = DEFAULT_KEYS)]
    pub keys: PathBuf,
    /// Use this token instead of signing one with the administrators' key
    #[arg(long, env = "WORLDKEEP_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Trust this PEM authority, or `public` for those that this machine trusts [default: the world's own]
    #[arg(long, value_name = "FILE", env = "WORLDKEEP_CA")]
    ca: Option<PathBuf>,
}

/// For the commands that join the voters, where the others talk to a node's client port.
#[derive(Args)]
pub struct NodeFile {
    /// Any node's TOML file, for the keys and the voters' addresses [default: a local cluster's]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

impl NodeFile {
    /// For a command that has no other options to choose a world by.
    pub fn path(&self) -> Result<PathBuf> {
        let variables = Target::augment_args(clap::Command::new("")).try_get_matches_from([""])?;
        self.path_for(&Target::from_arg_matches(&variables)?)
    }

    /// Without `--config`, it is a file of the world that other commands would reach, or none.
    pub fn path_for(&self, target: &Target) -> Result<PathBuf> {
        if let Some(config) = &self.config {
            return Ok(config.clone());
        }
        let in_full = |url: &String| Some(Api::new(url, None).ok()?.url().to_owned());
        let listed = Vec::from_iter(target.listed_urls().iter().map(in_full));
        ensure!(
            target.has_local_cluster()
                && target
                    .nodes
                    .iter()
                    .all(|url| listed.contains(&in_full(url))),
            "this command joins the voters, and the chosen world is no local cluster; \
             give --config with the file of any of its nodes"
        );
        // A copy of a game's directory has the files of the original's nodes too.
        let health = |node: &Api| -> Result<Value> {
            let node = node.only_beside(&target.keys)?;
            Ok(node.with_timeout(Duration::from_secs(5)).get("/health")?)
        };
        let answers = target.fleet()?.ask_all(health).into_iter();
        answers.reduce(Result::or).expect("there is a node")?;
        Ok(LocalCluster::node_file_in(&target.keys.with_file_name(".")))
    }
}

impl Target {
    pub fn fleet(&self) -> Result<Fleet> {
        self.fleet_as(self.token.as_deref())
    }

    /// As the administrator of this name, unless a token was given.
    pub fn fleet_of_admin(&self, name: &str) -> Result<Fleet> {
        if self.token.is_some() {
            return self.fleet();
        }
        let signer = Signer::for_admins(&self.keys).context(NO_KEY)?;
        self.fleet_as(Some(&signer.sign(name, Duration::from_hours(24))))
    }

    /// With no token, as an administrator.
    pub fn fleet_as(&self, token: Option<&str>) -> Result<Fleet> {
        let own_authority =
            Some(self.keys.join(AUTHORITY_CERTIFICATE_FILE)).filter(|path| path.exists());
        let authority = self
            .ca
            .clone()
            .or(own_authority)
            .filter(|path| path != Path::new("public"));
        let is_local = self.nodes.is_empty() && self.has_local_cluster();
        let connect = |url: &String| {
            let mut node = Api::new(url, authority.as_deref())?;
            if is_local {
                // A copy of a game's directory has the keys and the addresses of the original's cluster.
                node = node.only_beside(&self.keys)?;
            }
            match token {
                Some(token) => Ok(node.with_token(token)),
                None => node.as_admin(&self.keys).context(NO_KEY),
            }
        };
        Ok(Fleet {
            nodes: self.urls()?.iter().map(connect).collect::<Result<_>>()?,
        })
    }

    fn has_local_cluster(&self) -> bool {
        let directory = self.keys.with_file_name(".");
        LocalCluster::has_run_in(&directory) && LocalCluster::check_directory(&directory).is_ok()
    }

    fn listed_urls(&self) -> Vec<String> {
        let listed =
            std::fs::read_to_string(self.keys.with_file_name(NODES_FILE)).unwrap_or_default();
        listed
            .trim_start_matches('\u{feff}')
            .split_whitespace()
            .map(str::to_owned)
            .collect()
    }

    fn urls(&self) -> Result<Vec<String>> {
        let mut given = [self.nodes.clone(), self.listed_urls()].into_iter();
        // A local cluster lists its nodes only once they serve, and the default port may be another world's.
        let urls = (given.find(|urls| !urls.is_empty()))
            .or_else(|| LocalCluster::urls_in(&self.keys.with_file_name(".")))
            .unwrap_or(vec![DEFAULT_NODE.to_owned()]);
        ensure!(
            !urls.is_empty(),
            "the local cluster has started no node yet"
        );
        Ok(urls)
    }
}

/// Lets later commands with these keys find the nodes by themselves.
pub fn remember_nodes(keys: &Path, urls: &[String]) -> Result<()> {
    let path = keys.with_file_name(NODES_FILE);
    std::fs::write(&path, urls.join("\n") + "\n")
        .with_context(|| format!("cannot write {}", path.display()))
}

/// It asks `/health`, since only administrators may see a node's status.
fn check_one_world(fleet: &Fleet) -> Result<(), FleetError> {
    let world = |node: &Api| {
        let health = node
            .with_timeout(Duration::from_secs(2))
            .get::<Value>("/health");
        Some(health.ok()?["world"].as_str()?.to_owned())
    };
    fleet.check_same(fleet.ask_all(world))
}

/// The first node that commits. With a single node, its own answer to the request says the most.
/// One that commits but cannot run the module comes last: it serves reads, and the publish that mends it.
pub fn ready_node(fleet: Fleet) -> Result<Api> {
    if fleet.nodes.len() > 1 {
        check_one_world(&fleet)?;
    }
    let (mut problems, mut without_module) = (Vec::new(), None);
    for node in &fleet.nodes {
        let probe = || {
            node.with_timeout(Duration::from_secs(5))
                .get::<Value>("/ready")
                .err()
        };
        match (fleet.nodes.len() > 1).then(probe).flatten() {
            None => return Ok(node.clone()),
            Some(ApiError::Refused { body, .. }) if body["commits"] == true => {
                without_module.get_or_insert(node);
            }
            Some(error @ ApiError::NoAnswer { .. }) => problems.push(error.to_string()),
            Some(error) => problems.push(format!("{}: {error}", node.url())),
        }
    }
    (without_module.cloned()).with_context(|| format!("no node is ready:\n{}", problems.join("\n")))
}
