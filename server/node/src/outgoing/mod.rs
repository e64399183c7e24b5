//! Makes the writer's attempts at HTTP requests, to the hosts that this voter's settings allow.
//!
//! Secrets exist only here. They join a request as it leaves, and are taken out of all that returns.

mod connections;
mod counted_stream;
mod escapes;
mod failures;
mod host;
mod secrets;
mod seen_values;
#[cfg(test)]
mod tests;
mod wide_text;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::runtime::Runtime;
use worldkeep_auth::WorldKeys;
use worldkeep_config::{NodeConfig, NodeKind, OutgoingHost};
use worldkeep_logic::outgoing::host_of;
use worldkeep_parts::ToWriter;
use worldkeep_schema::Timestamp;
use worldkeep_writer::{Attempt, AttemptError, AttemptResult, HOST_ATTEMPTS_MAX};

use crate::NodeError;
use crate::threads::{Envelope, Router};
use connections::{ATTEMPT_SOCKETS_MAX, Resolver};
use host::Host;

/// Set before the writer starts, unless no host is allowed.
static SENDER: OnceLock<(Hosts, Runtime)> = OnceLock::new();

const SECRETS_READ_PERIOD: Duration = Duration::from_secs(2);

type Hosts = BTreeMap<String, Host>;

/// An edge may share the voters' settings without having their secrets.
fn allowed(config: &NodeConfig) -> &[OutgoingHost] {
    match config.role {
        NodeKind::Voter | NodeKind::Copy => &config.outgoing,
        NodeKind::Edge => &[],
    }
}

pub(crate) fn files_needed(config: &NodeConfig) -> usize {
    allowed(config).len() * HOST_ATTEMPTS_MAX * ATTEMPT_SOCKETS_MAX
}

pub(crate) fn check(config: &NodeConfig) -> Result<(), NodeError> {
    load_hosts(config).map(drop)
}

pub(crate) fn start(config: &NodeConfig, keys: &WorldKeys) -> Result<(), NodeError> {
    let mut hosts = load_hosts(config)?;
    if let Some(data) = &config.data {
        (hosts.values_mut()).for_each(|host| host.remember_secrets(data, keys));
    }
    if !hosts.is_empty() {
        worldkeep_net::FileUse::set_aside(files_needed(config) as u64);
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime.worker_threads(1).thread_name("outgoing");
        let runtime = runtime.enable_all().build()?;
        SENDER.get_or_init(|| (hosts, runtime));
    }
    Ok(())
}

/// After a failover, this node may be quoted a value that only another has sent. It must hold its data
/// directory by now.
pub(crate) fn watch_secrets() {
    if let Some((hosts, runtime)) = SENDER.get() {
        runtime.spawn(async move {
            loop {
                (hosts.values()).for_each(|host| drop(host.read_secrets(Timestamp::default())));
                tokio::time::sleep(SECRETS_READ_PERIOD).await;
            }
        });
    }
}

fn load_hosts(config: &NodeConfig) -> Result<Hosts, NodeError> {
    let mut hosts = Hosts::new();
    for (position, settings) in allowed(config).iter().enumerate() {
        let refuse = |problem| NodeError::Outgoing(position, problem);
        let host = Host::new(settings, Resolver::of_system()).map_err(refuse)?;
        let name = host_of(host.url.as_str()).map_err(refuse)?;
        if hosts.insert(name, host).is_some() {
            return Err(refuse("the host is listed twice".into()));
        }
    }
    Ok(hosts)
}

/// Returns at once. The writer gets the result as mail.
pub(crate) fn send(router: &Arc<Router>, attempt: Attempt) {
    let (router, id) = (Arc::clone(router), attempt.id.clone());
    let end = move |label: &str, result: AttemptResult| {
        let class = (result.as_ref()).map_or("error".into(), |it| format!("{}xx", it.status / 100));
        (router.metrics.outgoing_attempts_total.with([label, &class])).inc();
        let mail = ToWriter::AttemptEnded(Box::new((id, result)));
        router.voter.writer.send(Envelope::Mail(mail));
    };
    let name = &attempt.id.host;
    match SENDER
        .get()
        .and_then(|(hosts, runtime)| Some((hosts.get(name)?, runtime)))
    {
        Some((host, runtime)) => {
            runtime.spawn(async move { end(&attempt.id.host, host.attempt(&attempt).await) });
        }
        None => {
            let problem = format!(
                "{name} is not allowed; list it under [[outgoing]] in each voter's file, or give \
                 `worldkeep dev` the option --allow-host"
            );
            // A player may have chosen the name.
            end("not allowed", Err(AttemptError::Final(problem)));
        }
    }
}
