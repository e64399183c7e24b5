//! How QUIC is set up to carry a game's datagrams, and little else.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::crypto::rustls::QuicServerConfig;
use quinn_proto::{
    ConnectionId, ConnectionIdGenerator, Endpoint, EndpointConfig, ServerConfig, TransportConfig,
};
use worldkeep_auth::random_bytes;

use crate::webtransport::Certificates;

/// The least that holds a datagram of 1,200 bytes with every header.
const PACKET_BYTES: u16 = 1240;
/// A path's window with its copies and headers fits.
const WINDOW_BYTES: usize = 128 << 10;
/// For a request and HTTP/3's own streams, none of which is read.
const STREAM_BYTES_MAX: u32 = 4 << 10;
/// Datagrams are taken out after each packet.
const RECEIVED_BYTES_MAX: usize = 16 << 10;
pub(super) const ID_BYTES: usize = 8;

pub(crate) fn endpoint(number: u8, certificates: Arc<Certificates>) -> Endpoint {
    let mut tls = rustls::ServerConfig::builder_with_provider(worldkeep_auth::tls::provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("ring has TLS 1.3")
        .with_no_client_auth()
        .with_cert_resolver(certificates);
    tls.alpn_protocols = vec![b"h3".to_vec()];
    tls.send_tls13_tickets = 0;
    let tls = QuicServerConfig::try_from(tls).expect("ring has QUIC's first cipher");

    let mut transport = TransportConfig::default();
    transport
        .max_concurrent_bidi_streams(1u8.into())
        .max_concurrent_uni_streams(4u8.into())
        .stream_receive_window(STREAM_BYTES_MAX.into())
        .initial_rtt(Duration::from_millis(100))
        .initial_mtu(PACKET_BYTES)
        .min_mtu(PACKET_BYTES)
        .mtu_discovery_config(None)
        .datagram_receive_buffer_size(Some(RECEIVED_BYTES_MAX))
        .datagram_send_buffer_size(WINDOW_BYTES / 4)
        .congestion_controller_factory(Arc::new(FixedWindow));
    let mut server = ServerConfig::with_crypto(Arc::new(tls));
    server
        .transport_config(Arc::new(transport))
        .migration(false);

    let mut config = EndpointConfig::default();
    // Otherwise a packet's first byte could be below 64, where the port's other datagrams start.
    config.grease_quic_bit(false);
    config.cid_generator(move || Box::new(Ids(number)));
    Endpoint::new(Arc::new(config), Some(Arc::new(server)), false, None)
}

/// Connection IDs start with the server's number, by which the kernel chooses its socket.
struct Ids(u8);

impl ConnectionIdGenerator for Ids {
    fn generate_cid(&mut self) -> ConnectionId {
        let mut id: [u8; ID_BYTES] = random_bytes();
        id[0] = self.0;
        ConnectionId::new(&id)
    }

    fn cid_len(&self) -> usize {
        ID_BYTES
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

/// The path inside a tunnel has a window of its own, and leaves a congested link to TCP. QUIC's
/// controllers take random loss for congestion, and would hold a large frame for round trips.
#[derive(Clone)]
struct FixedWindow;

impl ControllerFactory for FixedWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

impl Controller for FixedWindow {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        WINDOW_BYTES as u64
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(FixedWindow)
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
