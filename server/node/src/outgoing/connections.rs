//! One host's connections. Each that is being made belongs to an attempt, and ends with it.
//!
//! The pool starts a connection for a request, but serves it on a kept one if that comes free first.
//! Left alone, the new one would go on connecting, so a host that accepts no more would cost a socket
//! for every request that it answers. One that is still sending a body outlasts an attempt that was
//! answered early, so all of a host's sockets are counted too.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::{Request, Response, Uri};
use hyper_rustls::{HttpsConnector, MaybeHttpsStream};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::net::TcpStream;
use tokio::sync::{Mutex, Semaphore, watch};
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use tower::util::BoxCloneSyncService;
use tower::{BoxError, Service, service_fn};
use url::Url;
use worldkeep_auth::web::{self, RESPONSE_HEADERS_MAX};
use worldkeep_logic::outgoing::RESPONSE_BYTES_MAX;
use worldkeep_writer::{Attempt, AttemptError, HOST_ATTEMPTS_MAX};

use super::counted_stream::CountedStream;
use super::failures;

/// So many addresses are tried at once, each with a head start on the next.
const RACING_ADDRESSES: usize = 2;
const HEAD_START: Duration = Duration::from_millis(250);
/// Those that race, and a kept one.
pub(super) const ATTEMPT_SOCKETS_MAX: usize = RACING_ADDRESSES + 1;

type Stream = MaybeHttpsStream<TokioIo<TcpStream>>;
type Addresses = Result<Vec<SocketAddr>, String>;

tokio::task_local! {
    /// The pool tells its connector only the URL, but calls it in the attempt's task.
    static OWNER: Owner;
}

/// The attempt for which a connection is made.
#[derive(Clone)]
struct Owner {
    timeout: Duration,
    failures: u32,
    /// Closes when it no longer waits for an answer.
    waiting: watch::Sender<()>,
}

type Sender = Client<BoxCloneSyncService<Uri, CountedStream<Stream>, BoxError>, Full<Bytes>>;

pub(super) struct Connections {
    any_version: Pools,
    only_http1: Pools,
    /// Set when this host sends something over HTTP/2 that cannot be read.
    avoids_http2: AtomicBool,
    has_answered_over_http1: AtomicBool,
}

impl Connections {
    pub fn new(url: &Url, ca: Option<&Path>, resolver: Resolver) -> Result<Self, String> {
        let tls = tls_for(url, ca)?;
        let sockets = Arc::new(Semaphore::new(HOST_ATTEMPTS_MAX * ATTEMPT_SOCKETS_MAX));
        let offering = |versions: &[&str]| {
            let mut tls = tls.clone();
            tls.alpn_protocols = versions.iter().map(|&it| it.into()).collect();
            Pools::new(Arc::new(tls), Arc::clone(&sockets), resolver.clone())
        };
        Ok(Connections {
            any_version: offering(&["h2", "http/1.1"]),
            only_http1: offering(&["http/1.1"]),
            avoids_http2: AtomicBool::new(false),
            has_answered_over_http1: AtomicBool::new(false),
        })
    }

    /// The library for HTTP/2 cannot skip a malformed header, and drops the whole connection with all
    /// its answers. Later attempts then use HTTP/1.1. Only the writer decides whether there are any.
    pub async fn send(
        &self,
        message: Request<Full<Bytes>>,
        attempt: &Attempt,
    ) -> Result<Response<Incoming>, AttemptError> {
        if !self.avoids_http2.load(Relaxed) {
            let answer = self.any_version.send(message, attempt).await;
            return answer.map_err(|error| {
                let is_malformed = failures::malformed_http2(&error).is_some();
                self.avoids_http2.fetch_or(is_malformed, Relaxed);
                failures::of_head(&error)
            });
        }
        let answer = self.only_http1.send(message, attempt).await;
        let knows_http1 = self
            .has_answered_over_http1
            .fetch_or(answer.is_ok(), Relaxed);
        answer.map_err(|error| {
            if knows_http1 {
                return failures::of_head(&error);
            }
            // It may speak only HTTP/2.
            self.avoids_http2.store(false, Relaxed);
            AttemptError::Passing(failures::in_words(&error))
        })
    }
}

/// The connections that offer the same versions of HTTP.
struct Pools {
    kept: Sender,
    /// For a retry that has another address to try. A kept connection may lead to the one that failed.
    fresh: Sender,
    has_several_addresses: Arc<AtomicBool>,
}

impl Pools {
    fn new(tls: Arc<ClientConfig>, sockets: Arc<Semaphore>, resolver: Resolver) -> Self {
        let has_several_addresses = Arc::clone(&resolver.has_several_addresses);
        let connector = service_fn(move |uri| {
            let sockets = Arc::clone(&sockets);
            let (owner, resolver, tls) =
                (OWNER.try_with(Owner::clone), resolver.clone(), tls.clone());
            async move {
                let owner = owner?;
                let connecting = async {
                    let mut racing = sockets.acquire_many_owned(RACING_ADDRESSES as u32).await?;
                    let stream = connect(uri, &owner, resolver, tls).await?;
                    Ok(CountedStream {
                        stream,
                        _socket: racing.split(1).expect("one has won"),
                    })
                };
                tokio::select! {
                    stream = connecting => stream,
                    () = owner.waiting.closed() => Err("the attempt has ended".into()),
                }
            }
        });
        let connector = BoxCloneSyncService::new(connector);
        let mut builder = Client::builder(TokioExecutor::new());
        builder
            .timer(TokioTimer::new())
            .pool_timer(TokioTimer::new())
            .pool_max_idle_per_host(HOST_ATTEMPTS_MAX)
            .http1_max_headers(RESPONSE_HEADERS_MAX)
            .http1_allow_obsolete_multiline_headers_in_responses(true)
            .http1_allow_spaces_after_header_name_in_responses(true)
            .http1_ignore_invalid_headers_in_responses(true)
            .http2_max_header_list_size(RESPONSE_BYTES_MAX as u32)
            // All attempts share such a connection, and it outlasts their timeouts.
            .http2_keep_alive_interval(Duration::from_secs(15));
        Pools {
            kept: builder.build(connector.clone()),
            fresh: builder.pool_max_idle_per_host(0).build(connector),
            has_several_addresses,
        }
    }

    async fn send(
        &self,
        message: Request<Full<Bytes>>,
        attempt: &Attempt,
    ) -> Result<Response<Incoming>, hyper_util::client::legacy::Error> {
        let (waiting, _waits) = watch::channel(());
        let owner = Owner {
            timeout: attempt.request.timeout,
            failures: attempt.failures,
            waiting,
        };
        let sender = match attempt.failures > 0 && self.has_several_addresses.load(Relaxed) {
            true => &self.fresh,
            false => &self.kept,
        };
        OWNER.scope(owner, sender.request(message)).await
    }
}

/// Every address gets its part of the attempt's time.
async fn connect(
    uri: Uri,
    owner: &Owner,
    resolver: Resolver,
    tls: Arc<ClientConfig>,
) -> Result<Stream, BoxError> {
    let name = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    let addresses = in_order(resolver.look_up(name.into()).await?, owner.failures);
    let mut races = addresses.chunks(RACING_ADDRESSES);
    let share = owner.timeout / races.len().max(1) as u32;
    let mut problem = "the name has no address".into();
    while let Some(race) = races.next().map(<[_]>::to_vec) {
        let mut tcp = HttpConnector::new_with_resolver(service_fn(move |_| {
            std::future::ready(io::Result::Ok(race.clone().into_iter()))
        }));
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connection_attempt_delay(Some(HEAD_START.min(share / 4)));
        tcp.set_connect_timeout((races.len() > 0).then_some(share));
        tcp.set_keepalive(Some(Duration::from_secs(15)));
        tcp.set_keepalive_interval(Some(Duration::from_secs(15)));
        #[cfg(target_os = "linux")]
        tcp.set_tcp_user_timeout(Some(Duration::from_secs(30)));
        let connecting = HttpsConnector::from((tcp, tls.clone())).call(uri.clone());
        match connecting.await {
            Ok(stream) => return Ok(stream),
            Err(error) => problem = error,
        }
    }
    Err(problem)
}

/// IPv4 and IPv6 take turns. Each retry starts one further on, since an address may accept
/// connections and still not work.
fn in_order(addresses: Vec<SocketAddr>, failures: u32) -> Vec<SocketAddr> {
    let mut counts = [0; 2];
    let mut turns = Vec::from_iter(addresses.into_iter().map(|address| {
        let count = &mut counts[usize::from(address.is_ipv6())];
        *count += 1;
        (*count, address)
    }));
    turns.sort_by_key(|&(turn, _)| turn);
    let first = failures as usize % turns.len().max(1);
    turns.rotate_left(first);
    turns.into_iter().map(|(_, address)| address).collect()
}

/// Looks up one host's name. That holds a thread and cannot be cancelled, so all who ask meanwhile
/// share the result.
#[derive(Clone)]
pub(super) struct Resolver {
    find: Arc<dyn Fn(&str) -> Addresses + Send + Sync>,
    latest: Arc<Mutex<Option<(Instant, Addresses)>>>,
    has_several_addresses: Arc<AtomicBool>,
}

impl Resolver {
    pub fn of_system() -> Self {
        Resolver::new(|name| {
            ((name, 0).to_socket_addrs().map(Vec::from_iter)).map_err(|it| it.to_string())
        })
    }

    pub fn new(find: impl Fn(&str) -> Addresses + Send + Sync + 'static) -> Self {
        Resolver {
            find: Arc::new(find),
            latest: Arc::default(),
            has_several_addresses: Arc::default(),
        }
    }

    async fn look_up(self, name: String) -> Addresses {
        let asked = Instant::now();
        let mut latest = self.latest.lock_owned().await;
        if let Some((_, addresses)) = latest.as_ref().filter(|(found, _)| *found > asked) {
            return addresses.clone();
        }
        let found = tokio::task::spawn_blocking(move || {
            let addresses = (self.find)(&name);
            let has_several = addresses.as_ref().is_ok_and(|it| it.len() > 1);
            self.has_several_addresses.store(has_several, Relaxed);
            *latest = Some((Instant::now(), addresses.clone()));
            addresses
        });
        found.await.map_err(|it| it.to_string())?
    }
}

fn tls_for(url: &Url, ca: Option<&Path>) -> Result<ClientConfig, String> {
    let mut roots = RootCertStore::empty();
    if let Some(path) = ca {
        let pem = std::fs::read(path).map_err(|it| format!("{}: {it}", path.display()))?;
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(&pem).map_while(Result::ok));
        if roots.is_empty() {
            return Err(format!("{} holds no PEM certificate", path.display()));
        }
    }
    // For plain HTTP the machine need not have any authorities' certificates.
    web::tls((ca.is_some() || url.scheme() == "http").then_some(roots)).map_err(|it| it.to_string())
}
