//! Makes the writer's attempts at HTTP requests, to the hosts that this voter's settings allow.
//!
//! Secrets exist only here. They join a request as it leaves, and are taken out of all that returns.

mod secrets;

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::{Arc, OnceLock};

use reqwest::redirect::Policy;
use reqwest::{Certificate, Client, Method, Url};
use tokio::runtime::Runtime;
use worldkeep_config::{NodeConfig, NodeKind, OutgoingHost};
use worldkeep_logic::outgoing::{Filled, RESPONSE_BYTES_MAX, Response, host_of};
use worldkeep_parts::ToWriter;
use worldkeep_writer::{Attempt, AttemptError, AttemptResult, HOST_ATTEMPTS_MAX};

use crate::NodeError;
use crate::threads::{Envelope, Router};
use secrets::Secrets;

const REDIRECTS_MAX: usize = 5;

/// Set before the writer starts, unless no host is allowed.
static SENDER: OnceLock<(Hosts, Runtime)> = OnceLock::new();

type Hosts = BTreeMap<String, Host>;

struct Host {
    url: Url,
    client: Client,
    settings: OutgoingHost,
}

/// An edge may share the voters' settings without having their secrets.
fn allowed(config: &NodeConfig) -> &[OutgoingHost] {
    match config.role {
        NodeKind::Voter => &config.outgoing,
        NodeKind::Edge => &[],
    }
}

pub(crate) fn files_needed(config: &NodeConfig) -> usize {
    allowed(config).len() * HOST_ATTEMPTS_MAX
}

pub(crate) fn check(config: &NodeConfig) -> Result<(), NodeError> {
    load_hosts(config).map(drop)
}

pub(crate) fn start(config: &NodeConfig) -> Result<(), NodeError> {
    let hosts = load_hosts(config)?;
    if !hosts.is_empty() {
        worldkeep_net::FileUse::set_aside(files_needed(config) as u64);
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime.worker_threads(1).thread_name("outgoing");
        _ = SENDER.set((hosts, runtime.enable_all().build()?));
    }
    Ok(())
}

fn load_hosts(config: &NodeConfig) -> Result<Hosts, NodeError> {
    let mut hosts = Hosts::new();
    for (position, settings) in allowed(config).iter().enumerate() {
        let refuse = |problem| NodeError::Outgoing(position, problem);
        let host = Host::new(settings).map_err(refuse)?;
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

impl Host {
    fn new(settings: &OutgoingHost) -> Result<Host, String> {
        let is_bare = |url: &Url| {
            url.as_str() == format!("{}/", url.origin().ascii_serialization())
                && !url.as_str().contains('*')
        };
        let url = (Url::parse(&settings.host).ok().filter(is_bare)).ok_or(
            "`host` must be a scheme, one name and perhaps a port, such as https://api.example.com",
        )?;
        Secrets::read(&settings.secrets)?;
        _ = (*worldkeep_auth::tls::provider()).clone().install_default();
        let origin = url.origin();
        let redirects = Policy::custom(move |redirect| {
            match redirect.url().origin() == origin && redirect.previous().len() <= REDIRECTS_MAX {
                true => redirect.follow(),
                false => redirect.stop(),
            }
        });
        let mut client = (Client::builder().redirect(redirects).referer(false))
            .no_proxy()
            .pool_max_idle_per_host(HOST_ATTEMPTS_MAX)
            .user_agent(concat!("worldkeep/", env!("CARGO_PKG_VERSION")));
        if let Some(path) = &settings.ca {
            let pem = (std::fs::read(path)).map_err(|it| format!("{}: {it}", path.display()))?;
            let roots = Certificate::from_pem_bundle(&pem).unwrap_or_default();
            if roots.is_empty() {
                return Err(format!("{} holds no PEM certificate", path.display()));
            }
            client = client.tls_certs_only(roots);
        } else if url.scheme() == "http" {
            // The machine need not have any authorities' certificates then.
            client = client.tls_certs_only([]);
        }
        Ok(Host {
            url,
            client: client.build().map_err(in_words)?,
            settings: settings.clone(),
        })
    }

    async fn attempt(&self, attempt: &Attempt) -> AttemptResult {
        let secrets = Secrets::read(&self.settings.secrets).map_err(AttemptError::Passing)?;
        secrets.remove_from(self.exchange(attempt, &secrets).await)
    }

    async fn exchange(&self, attempt: &Attempt, secrets: &Secrets) -> AttemptResult {
        let Attempt { id, key, request } = attempt;
        let filled = Filled::new(request, key, |name| {
            let unknown = || AttemptError::Final(format!("{} has no secret `{name}`", id.host));
            secrets.get(name).ok_or_else(unknown)
        })?;
        // Another parser chose the host, so this one must agree before a secret goes there.
        let url = (Url::parse(&filled.url).ok()).filter(|url| url.origin() == self.url.origin());
        let (url, method) = (url.zip(request.method.parse::<Method>().ok()))
            .ok_or_else(|| AttemptError::Final("the URL is not valid".into()))?;
        let takes_body = [Method::POST, Method::PUT, Method::PATCH].contains(&method);
        let mut builder = self.client.request(method, url).timeout(request.timeout);
        for (name, value) in filled.headers {
            builder = builder.header(name, value);
        }
        // Some hosts want the length even of an empty body.
        if takes_body || !filled.body.is_empty() {
            builder = (builder.header("content-length", filled.body.len())).body(filled.body);
        }
        let failure = |error: reqwest::Error| match error {
            _ if error.is_builder() => AttemptError::Final(in_words(error)),
            _ if error.is_timeout() => {
                AttemptError::Passing(format!("no answer within {:?}", request.timeout))
            }
            _ => AttemptError::Passing(in_words(error)),
        };
        let mut answer = builder.send().await.map_err(failure)?;
        let mut body = Vec::new();
        while let Some(chunk) = answer.chunk().await.map_err(failure)? {
            if body.len() + chunk.len() > RESPONSE_BYTES_MAX {
                return Err(AttemptError::too_large());
            }
            body.extend_from_slice(&chunk);
        }
        let headers = (answer.headers().iter()).map(|(name, value)| {
            (
                name.to_string(),
                String::from_utf8_lossy(value.as_bytes()).into(),
            )
        });
        Ok(Response {
            status: answer.status().as_u16(),
            headers: headers.collect(),
            body,
        })
    }
}

/// The outermost and the innermost cause. The URL may hold a secret.
fn in_words(error: reqwest::Error) -> String {
    let error = error.without_url();
    match std::iter::successors(error.source(), |&cause| cause.source()).last() {
        Some(cause) => format!("{error}: {cause}"),
        None => error.to_string(),
    }
}
