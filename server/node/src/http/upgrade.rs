//! Answers a WebSocket handshake, and hands the socket to a session thread.

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Extension, Request, State};
use axum::response::Response;
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use worldkeep_net::SetupStream;

use super::counted_stream::CountedStream;
use super::{HttpError, Shared};
use crate::admission::AdmissionTicket;
use crate::connection_sizes::{PATH_BYTES, SESSION_BYTES, TLS_BYTES};
use crate::node::Node;
use crate::threads::Envelope;
use crate::threads::sessions::{Carrier, NewSocket, ToSessions};

pub(super) async fn connect(
    State(gateway): Shared,
    Extension(ticket): Extension<Arc<AdmissionTicket>>,
    mut request: Request,
) -> Result<Response, HttpError> {
    let response = tungstenite::handshake::server::create_response_with_body(&request, Body::empty)
        .map_err(|error| {
            HttpError::bad_request(format!("this path takes WebSocket connections: {error}"))
        })?;
    // A proxy can still take this request to another node. It would bring a new one here again.
    let node = &gateway.node;
    if ticket.proxy.is_some() && (node.is_draining() || !node.replica_status().await.serving) {
        return Err(HttpError::unavailable("this node takes no clients now"));
    }
    let mut query = request.uri().query().unwrap_or_default().split('&');
    let carrier = query.find_map(|part| match part {
        worldkeep_transport::datagram::QUERY => Some(Carrier::Udp),
        worldkeep_transport::datagram::TUNNEL_QUERY => Some(Carrier::Tunnel),
        _ => None,
    });
    let upgrade = hyper::upgrade::on(&mut request);
    tokio::spawn(async move {
        if let Err(error) = hand_to_sessions(&gateway.node, upgrade, ticket, carrier).await {
            tracing::debug!(%error, "a WebSocket broke in its handshake");
        }
    });
    Ok(response)
}

async fn hand_to_sessions(
    node: &Node,
    upgrade: OnUpgrade,
    ticket: Arc<AdmissionTicket>,
    carrier: Option<Carrier>,
) -> io::Result<()> {
    let parts = upgrade
        .await
        .map_err(io::Error::other)?
        .downcast::<TokioIo<CountedStream>>()
        .expect("served as a `CountedStream`");
    let CountedStream {
        stream, mut memory, ..
    } = parts.io.into_inner();
    let tls_bytes = usize::from(matches!(stream, SetupStream::Tls(_))) * TLS_BYTES;
    memory.resize(SESSION_BYTES + tls_bytes + carrier.map_or(0, |_| PATH_BYTES));
    let wire = stream.into_wire()?;
    wire.limit_send_buffer(node.config.clients.send_buffer_bytes)?;
    let threads = node.seats.iter().zip(&node.router.connection_groups);
    let (seat, thread) = threads
        .min_by_key(|(seat, _)| seat.taken())
        .expect("there is a session thread");
    let socket = NewSocket {
        wire,
        // Copied, so that the handshake's buffer is freed by the thread that can use it again.
        early_bytes: parts.read_buf.to_vec(),
        ticket,
        seat: seat.clone(),
        memory,
        carrier,
        datagram_address: node.config.clients.datagram_address,
    };
    thread.send(Envelope::Local(ToSessions::Socket(Box::new(socket))));
    Ok(())
}
