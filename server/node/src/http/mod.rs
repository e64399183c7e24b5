//! The clients' port: TLS, the WebSocket handshake and the HTTP API.
//!
//! All of it runs on the `http` threads, or for a crowd on [its own](crowd). A WebSocket goes to the session thread with the fewest, once
//! its handshakes are done. An API request becomes a client inside the process, so it passes the same
//! gate, rules and budgets as any other.

mod admin;
mod body_room;
mod borrowed_session;
mod calls;
mod closing;
mod console;
mod counted_stream;
mod crowd;
mod directory;
mod edits;
mod error;
mod extract;
mod format_level;
mod founding;
mod freshness;
mod health;
mod large_answers;
mod metrics;
mod pool;
mod promotion;
mod proxies;
mod purge;
mod queries;
mod requests;
mod restart;
mod round_trip;
mod scans;
mod session;
mod shared_schemas;
mod timers;
mod unread_body;
mod upgrade;
mod uploads;

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use hyper::service::Service;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use worldkeep_budget::Reservation;
use worldkeep_config::Proxy;
use worldkeep_net::SetupStream;
use worldkeep_protocol::CloseReason;

use crate::admission::{AdmissionTicket, OVER_LIMIT_TIME_MAX};
use crate::connection_sizes::{HTTP_BYTES, TLS_BYTES};
use crate::node::Node;
use crate::{FileReader, SuccessorCheck};
use body_room::BodyRoom;
pub(crate) use closing::Closing;
use counted_stream::CountedStream;
pub(crate) use crowd::start_crowd_threads;
use crowd::{Crowd, WayOut};
use error::HttpError;
use freshness::Freshness;
use health::Probe;
pub(crate) use large_answers::LargeAnswers;
use pool::SessionPool;
use unread_body::DrainOnDrop;
use uploads::Uploads;

const TLS_HANDSHAKE_RECORD: u8 = 22;
const TLS_HANDSHAKE_MAX: Duration = Duration::from_secs(10);
/// Also how long an idle connection is kept.
const HEADERS_TIME_MAX: Duration = Duration::from_secs(20);
const HEADERS_BYTES_MAX: usize = 64 << 10;

/// What every handler can reach.
struct Gateway {
    node: Arc<Node>,
    pool: SessionPool,
    probe: Probe,
    freshness: Freshness,
    uploads: Uploads,
    check_successor: SuccessorCheck,
    read_file: FileReader,
    restart_claimant: restart::Claimant,
}

type Shared = axum::extract::State<Arc<Gateway>>;

pub(crate) async fn serve(
    node: Arc<Node>,
    listener: TcpListener,
    check_successor: SuccessorCheck,
    read_file: FileReader,
    crowd_threads: tokio::runtime::Handle,
) {
    let gateway = Arc::new(Gateway {
        pool: SessionPool::new(&node),
        probe: Probe::default(),
        freshness: Freshness::default(),
        uploads: Uploads::default(),
        check_successor,
        read_file,
        restart_claimant: restart::Claimant::default(),
        node,
    });
    let directory = directory::OwnId::beside(&gateway.node.config.keys);
    let routes = routes().with_state(Arc::clone(&gateway));
    let routes = routes.layer(middleware::from_fn_with_state(directory, directory::check));
    let sweeper = Arc::clone(&gateway);
    tokio::spawn(async move { sweeper.pool.keep_sweeping().await });
    let mut crowd = Crowd::new(crowd_threads, crate::clock::now);
    loop {
        let (socket, from) = tokio::select! {
            accepted = worldkeep_net::accept(&listener) => accepted,
            () = gateway.node.http_closing.has_begun() => return,
        };
        let node = &gateway.node;
        let is_proxy = (node.config.clients.proxy.as_ref()).is_some_and(|it| it.has(from.ip()));
        // Like loopback, a proxy may have any number of the node's connections.
        let counted_as = if is_proxy {
            Ipv4Addr::LOCALHOST.into()
        } else {
            from.ip()
        };
        if let Some(ticket) = node.admission.admit_socket(&socket, counted_as) {
            let (node, routes) = (Arc::clone(node), routes.clone());
            crowd.spawn(crate::clock::now(), socket, move |socket, way_out| {
                let client = (socket, Arc::new(ticket), is_proxy);
                admit_connection(node, client, routes, way_out)
            });
        }
    }
}

fn routes() -> Router<Arc<Gateway>> {
    let without_options = Router::new()
        .route("/v1/guest", post(calls::guest))
        .route("/v1/guest/renew", post(calls::renew_guest))
        .route("/v1/streams", post(calls::open_stream))
        .route("/v1/call/{name}", post(calls::call))
        .route("/v1/query", post(queries::query))
        .route("/v1/admin/status", get(admin::status))
        .route("/v1/admin/tables", get(admin::tables))
        .route("/v1/admin/edit", post(edits::edit))
        .route("/v1/admin/found/held", post(founding::found_held))
        .route("/v1/admin/open", post(founding::open))
        .route("/v1/admin/finish-upgrade", post(format_level::raise))
        .route("/v1/admin/promote", post(promotion::promote))
        .route("/v1/admin/purge", post(purge::purge))
        .route("/v1/admin/retry-timer", post(timers::retry))
        .route("/v1/admin/cancel-timer", post(timers::cancel))
        .route("/v1/admin/drain", post(admin::drain))
        .route("/v1/admin/restart", post(restart::restart))
        .route("/v1/admin/restart/claim", post(restart::claim))
        .route("/v1/admin/go-on-without", post(admin::go_on_without))
        .route("/v1/admin/accept-loss", post(admin::accept_loss))
        .route("/v1/admin/grow", post(admin::grow))
        .route("/v1/admin/hand-over", post(admin::hand_over))
        .route("/v1/admin/replace-voter", post(admin::replace_voter))
        .route("/v1/admin/remove-voter", post(admin::remove_voter))
        .route_layer(middleware::from_fn(extract::refuse_options));
    console::routes()
        .merge(without_options)
        .route(worldkeep_protocol::PATH, get(upgrade::connect))
        .route("/v1/requests/{id}", get(calls::look_up))
        .route("/v1/requests/{id}/cancel", post(calls::cancel))
        .route("/v1/schema", get(queries::schema))
        .route("/v1/admin/history", get(admin::history))
        .route("/v1/admin/logs", get(admin::logs))
        .route("/v1/admin/publish", post(admin::publish))
        .route("/v1/admin/publish/dry-run", post(admin::try_publish))
        .route("/v1/admin/publish/after/{last}", post(admin::publish_after))
        .route("/v1/admin/import", post(edits::import))
        .route("/v1/admin/replace", post(edits::replace))
        .route("/v1/admin/found", post(founding::found))
        .route("/health", get(health::health).options(health::health))
        .route("/ready", get(health::ready).options(health::ready))
        .route("/readable", get(health::readable).options(health::readable))
        .route("/metrics", get(metrics::metrics))
        .fallback(async || {
            HttpError::new(StatusCode::NOT_FOUND, "not_found", "there is no such path")
        })
        .method_not_allowed_fallback(async || {
            HttpError::new(
                StatusCode::METHOD_NOT_ALLOWED,
                "wrong_method",
                "this path takes another method",
            )
        })
        .layer(middleware::from_fn(allow_any_origin))
}

/// The ticket of the `client` for whom a proxy's connection speaks, if any.
fn ticket_for(
    node: &Node,
    client: Option<IpAddr>,
    connection: &Arc<AdmissionTicket>,
) -> Option<Arc<AdmissionTicket>> {
    let connection = Arc::clone(connection);
    match client {
        Some(client) => (node.admission.admit_behind(Some(connection), client)).map(Arc::new),
        None => Some(connection),
    }
}

async fn admit_connection(
    node: Arc<Node>,
    (mut socket, mut ticket, is_proxy): (TcpStream, Arc<AdmissionTicket>, bool),
    routes: Router,
    way_out: WayOut,
) {
    let proxy = node.config.clients.proxy.as_ref().filter(|_| is_proxy);
    if proxy.is_some_and(|it| it.header.is_none()) {
        let client = proxies::client_in_preamble(&mut socket);
        match tokio::time::timeout(TLS_HANDSHAKE_MAX, client).await {
            Ok(Ok(client)) if let Some(own) = ticket_for(&node, client, &ticket) => ticket = own,
            _ => return,
        }
    }
    let bytes = HTTP_BYTES + node.certificate.as_ref().map_or(0, |_| TLS_BYTES);
    let own = Arc::get_mut(&mut ticket).expect("no request has it yet");
    let memory = match own.reserve(bytes) {
        None => own.wait_for_spare(bytes, socket.peek(&mut [0])).await,
        memory => memory,
    };
    if let Some(memory) = memory {
        // Apart, so that a connection is small while it waits.
        Box::pin(serve_connection(
            &node,
            (socket, ticket, memory),
            proxy,
            routes,
            way_out,
        ))
        .await;
    }
}

async fn serve_connection(
    node: &Node,
    (socket, ticket, memory): (TcpStream, Arc<AdmissionTicket>, Reservation),
    proxy: Option<&Proxy>,
    routes: Router,
    way_out: WayOut,
) {
    let closing = &node.http_closing;
    let (stream, routes) = match node.certificate.as_ref().map(|it| it.acceptor()) {
        None => (SetupStream::Plain(socket), routes),
        Some(tls) => match tokio::time::timeout(TLS_HANDSHAKE_MAX, secure(socket, tls)).await {
            Ok(Ok(stream @ SetupStream::Tls(_))) => (stream, routes),
            Ok(Ok(plain)) => (plain, Router::new().fallback(demand_tls)),
            Ok(Err(error)) => return tracing::debug!(%error, "a client's TLS handshake failed"),
            Err(_) => return,
        },
    };
    let headers_time_max = match ticket.over_limit {
        None => HEADERS_TIME_MAX,
        Some(_) => OVER_LIMIT_TIME_MAX,
    };
    let routes = TowerToHyperService::new(routes);
    let for_requests = closing.clone();
    let stream = CountedStream::new(stream, memory, Arc::clone(&ticket));
    let is_answering = &Arc::clone(&stream.is_answering);
    let service =
        hyper::service::service_fn(move |mut request: hyper::Request<hyper::body::Incoming>| {
            let client = proxy.and_then(|it| proxies::client_in_header(it, request.headers()));
            is_answering.store(true, Relaxed);
            let room = BodyRoom::new(&node.load_budget.http);
            let way_out =
                (request.uri().path() != worldkeep_protocol::PATH).then(|| way_out.clone());
            let admitted = ticket_for(node, client, &ticket).map(|ticket| {
                request.extensions_mut().insert(Arc::clone(&ticket));
                request.extensions_mut().insert(Arc::clone(&room));
                let answer =
                    routes.call(request.map(|body| DrainOnDrop::new(body, headers_time_max)));
                (for_requests.clone().answer_in_time(answer), ticket)
            });
            async move {
                let Some((answer, ticket)) = admitted else {
                    let limit = "this address has too many requests under way".to_owned();
                    return Ok(HttpError::from(CloseReason::OverLimit(limit)).into_response());
                };
                way_out.unwrap_or_default().take().await;
                let (Ok(mut answer), _) = (answer.await, room);
                is_answering.store(false, Relaxed);
                let is_turned_away = ticket.over_limit.is_some()
                    || (answer.status() == StatusCode::SERVICE_UNAVAILABLE && node.is_draining());
                // Its caller's next connection may find a place, or a balancer may bring it to
                // another node. This one would be refused for good.
                if is_turned_away && answer.status() != StatusCode::SWITCHING_PROTOCOLS {
                    (answer.headers_mut())
                        .insert(header::CONNECTION, HeaderValue::from_static("close"));
                }
                Ok::<_, std::convert::Infallible>(answer)
            }
        });
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new())
        .header_read_timeout(headers_time_max)
        .max_buf_size(HEADERS_BYTES_MAX);
    let connection = http.serve_connection(TokioIo::new(stream), service);
    let mut connection = std::pin::pin!(connection.with_upgrades());
    let _open = closing.count_connection();
    tokio::select! {
        biased;
        () = closing.has_begun() => connection.as_mut().graceful_shutdown(),
        _ = &mut connection => return,
    }
    _ = connection.await;
}

/// Leaves the socket plain if its client does not begin with TLS.
async fn secure(socket: TcpStream, tls: TlsAcceptor) -> std::io::Result<SetupStream> {
    let mut first = [0];
    socket.peek(&mut first).await?;
    // An overloaded node comes to many a client only after that has left.
    if first == [TLS_HANDSHAKE_RECORD] && socket.ready(Interest::READABLE).await?.is_read_closed() {
        return Err(std::io::ErrorKind::ConnectionAborted.into());
    }
    Ok(match first {
        [TLS_HANDSHAKE_RECORD] => SetupStream::Tls(Box::new(tls.accept(socket).await?.into())),
        _ => SetupStream::Plain(socket),
    })
}

async fn demand_tls() -> impl IntoResponse {
    let advice = "this node speaks only TLS: use https:// or wss://";
    let error = HttpError::new(StatusCode::BAD_REQUEST, "tls_required", advice);
    ([(header::CONNECTION, "close")], error)
}

/// Pages from anywhere may call, since nothing here trusts a cookie or the caller's address.
async fn allow_any_origin(request: Request, next: Next) -> Response {
    // HAProxy checks a server with `OPTIONS` too, but only a browser names the method to follow.
    let is_check = matches!(request.uri().path(), "/health" | "/ready" | "/readable")
        && !(request.headers()).contains_key(header::ACCESS_CONTROL_REQUEST_METHOD);
    let mut response = if request.method() == Method::OPTIONS && !is_check {
        let allowed = [
            (
                header::ACCESS_CONTROL_ALLOW_HEADERS,
                format!(
                    "authorization, content-type, {}",
                    worldkeep_api::QUERY_HEADER
                ),
            ),
            (header::ACCESS_CONTROL_MAX_AGE, "3600".into()),
        ];
        (StatusCode::NO_CONTENT, allowed).into_response()
    } else {
        next.run(request).await
    };
    let headers = response.headers_mut();
    headers.insert(
        header::ACCESS_CONTROL_ALLOW_ORIGIN,
        HeaderValue::from_static("*"),
    );
    headers.insert(
        header::X_CONTENT_TYPE_OPTIONS,
        HeaderValue::from_static("nosniff"),
    );
    response
}
