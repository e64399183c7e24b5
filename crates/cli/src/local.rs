//! `worldkeep cluster`: a whole world on this machine.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use worldkeep_admin::{LocalCluster, LocalError, LocalOptions, PublishOptions, Status};
use worldkeep_config::{OutgoingHost, SecretSource};

use crate::requests::read_module;
use crate::target::remember_nodes;
use crate::terminal::{progress, stop_flag};

const WATCH_PERIOD: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct Cluster {
    /// Where keys, data and logs are kept between runs
    #[arg(long, default_value = ".worldkeep")]
    dir: PathBuf,
    /// Publish this .wasm file or crate at the start
    #[arg(long, value_name = "PATH")]
    module: Option<PathBuf>,
    // Sets `sign_in.guests`, so that players need no token; there is no gain to measure. Off by default,
    // since guests escape the limits for each identity. Use it to try a game out. See journal/floods.md.
    /// Let anyone play as a guest
    #[arg(long)]
    guests: bool,
    #[command(flatten)]
    layout: Layout,
}

#[derive(Args)]
pub struct Layout {
    /// The first node's port, which the others follow; 0 lets the system choose
    #[arg(long, default_value_t = 7400)]
    port: u16,
    /// How many voters a new world gets [default: 1 for `dev`, and 3 for `cluster`]
    #[arg(long, value_parser = PossibleValuesParser::new(["1", "3"]).try_map(|it| it.parse::<usize>()))]
    voters: Option<usize>,
    /// Edges beside the voters
    #[arg(long, default_value_t = 0)]
    edges: u8,
    /// Session threads for each node
    #[arg(long, default_value_t = 2)]
    threads: usize,
    /// Let the game send HTTP requests to this host, with the secrets in these environment variables
    #[arg(long, value_name = "URL[,VARIABLE...]", value_parser = allowed_host)]
    allow_host: Vec<OutgoingHost>,
}

fn allowed_host(text: &str) -> Result<OutgoingHost, std::convert::Infallible> {
    let mut parts = text.split(',').map(str::to_owned);
    Ok(OutgoingHost {
        host: parts.next().unwrap_or_default(),
        ca: None,
        secrets: parts
            .map(|name| (name.clone(), SecretSource::Env(name)))
            .collect(),
    })
}

impl Layout {
    pub fn start(
        &self,
        directory: &Path,
        usual_voters: usize,
        guests: bool,
    ) -> Result<LocalCluster> {
        LocalCluster::check_directory(directory)?;
        let hosts = self.allow_host.clone();
        let kept = LocalCluster::voters_in(directory);
        let voters = self.voters.or(kept).unwrap_or(usual_voters);
        if let Some(kept) = kept.filter(|kept| *kept != voters) {
            bail!(
                "the world in {} was founded with --voters {kept}; delete it, or restore a backup of it elsewhere",
                directory.display()
            );
        }
        let options = LocalOptions::new(std::env::current_exe()?)
            .directory(directory)
            .voters(voters)
            .edges(self.edges.into())
            .threads(self.threads)
            .progress(progress)
            .configure(move |_, config| {
                config.sign_in.guests = guests;
                config.outgoing.clone_from(&hosts);
            });
        let options = if self.port == 0 {
            options
        } else {
            options.first_port(self.port)
        };
        let started = LocalCluster::start(options);
        let failure = match &started {
            Err(LocalError::Exited { log, .. }) if ends_with_taken_port(log) => {
                "cannot start the cluster on these ports, so stop what uses them, or choose others with --port"
            }
            _ => "cannot start the cluster",
        };
        let cluster = started.context(failure)?;
        let urls: Vec<_> = (0..cluster.node_count())
            .map(|node| cluster.admin(node).url().to_owned())
            .collect();
        remember_nodes(&cluster.keys(), &urls)?;
        for (node, url) in cluster.urls().iter().enumerate() {
            let (pid, directory) = (
                cluster.pid(node).unwrap_or_default(),
                cluster.node_directory(node).display(),
            );
            show!("{url}  pid {pid}  {directory}");
        }
        Ok(cluster)
    }
}

/// The lines before the last may be of earlier runs.
fn ends_with_taken_port(log: &str) -> bool {
    (log.trim_end().lines().last()).is_some_and(|it| it.contains("cannot listen on"))
}

impl Cluster {
    pub fn run(self) -> Result<()> {
        let module = self.module.as_deref().map(read_module).transpose()?;
        let stop = stop_flag()?;
        let mut cluster = self.layout.start(&self.dir, 3, self.guests)?;
        if let Some(module) = module {
            show!(
                "{}",
                cluster
                    .admin(0)
                    .publish(&module, PublishOptions::default())?
                    .trim_end()
            );
        }
        if LocalCluster::voters_in(&self.dir) == Some(1) {
            progress(Status::ONE_VOTER);
        }
        show!("Serving. Ctrl-C stops it.");
        while !stop.load(Ordering::Relaxed) {
            restart_ended_node(&mut cluster)?;
            std::thread::sleep(WATCH_PERIOD);
        }
        Ok(())
    }
}

/// A node that was killed comes back, so that failover can be tried by hand. One that failed is an error.
pub fn restart_ended_node(cluster: &mut LocalCluster) -> Result<()> {
    match cluster.check_running() {
        Err(LocalError::Exited { node, status, .. })
            if status.code().is_none_or(|code| code == 0) =>
        {
            cluster.restart(node)?;
            let pid = cluster.pid(node).unwrap_or_default();
            progress(&format!(
                "{} ended ({status}) and was started again as pid {pid}",
                cluster.urls()[node]
            ));
            Ok(())
        }
        other => Ok(other?),
    }
}
