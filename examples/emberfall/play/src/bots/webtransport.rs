//! A bot's WebTransport session, with as much HTTP/3 as a node looks at.
//!
//! Like Chromium, QUIC here acknowledges every second packet, and a lone one within 25 ms. A session
//! that fails is not dialled again, so its bot plays on by WebSocket and the report shows that.

use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{
    ClientConfig, Connection, ConnectionHandle, DatagramEvent, Dir, Endpoint, EndpointConfig,
    Event, StreamEvent, TransportConfig,
};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::WebPkiSupportedAlgorithms;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, DigitallySignedStruct, Error, SignatureScheme};
use std::cell::RefCell;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};
use worldkeep_client::Tunnel;
use worldkeep_schema::Burst;

/// An empty HEADERS frame.
const REQUEST: &[u8] = &[0x01, 0];
/// Starts each datagram, and names the session on the first stream.
const SESSION: &[u8] = &[0];
/// As Chromium's. It holds a datagram of 1,200 bytes.
const PACKET_BYTES: u16 = 1250;

thread_local! {
    static PACKET: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

struct Session {
    endpoint: Endpoint,
    handle: ConnectionHandle,
    quic: Connection,
    /// The latest datagram, until the node has accepted the session.
    waiting: Option<Vec<u8>>,
    /// Whether QUIC has had input since it was last driven, and when it is due otherwise.
    has_input: bool,
    due: Option<Instant>,
}

pub fn open(now: Instant, node: SocketAddr, hashes: [[u8; 32]; 2]) -> Box<dyn Tunnel> {
    let provider = worldkeep_auth::tls::provider();
    let verifier = ByHash(hashes, provider.signature_verification_algorithms);
    let mut tls = rustls::ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("ring has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    tls.alpn_protocols = vec![b"h3".to_vec()];
    tls.resumption = rustls::client::Resumption::disabled();
    let tls = QuicClientConfig::try_from(tls).expect("ring has QUIC's first cipher");
    let (mut config, mut transport) =
        (ClientConfig::new(Arc::new(tls)), TransportConfig::default());
    (transport.initial_mtu(PACKET_BYTES).min_mtu(PACKET_BYTES))
        .mtu_discovery_config(None)
        .initial_rtt(Duration::from_millis(100));
    config.transport_config(Arc::new(transport));
    let mut endpoint = Endpoint::new(Arc::new(EndpointConfig::default()), None, false, None);
    let (handle, quic) =
        (endpoint.connect(now, config, node, "worldkeep.invalid")).expect("the settings are fixed");
    Box::new(Session {
        endpoint,
        handle,
        quic,
        waiting: Some(Vec::new()),
        has_input: true,
        due: None,
    })
}

impl Session {
    fn queue(&mut self, datagram: &[u8]) {
        // One that QUIC refuses is one more that is lost.
        _ = (self.quic.datagrams()).send([SESSION, datagram].concat().into(), true);
    }

    fn drive(&mut self, now: Instant, send_packet: &mut dyn FnMut(&[u8])) {
        while let Some(event) = self.quic.poll_endpoint_events() {
            if let Some(answer) = self.endpoint.handle_event(self.handle, event) {
                self.quic.handle_event(answer);
            }
        }
        while let Some(event) = self.quic.poll() {
            match event {
                Event::Connected => {
                    let stream = self.quic.streams().open(Dir::Bi);
                    _ = stream.map(|it| self.quic.send_stream(it).write(REQUEST));
                }
                Event::Stream(StreamEvent::Readable { id }) if id.dir() == Dir::Bi => {
                    (self.waiting.take()).inspect(|datagram| self.queue(datagram));
                }
                _ => {}
            }
        }
        PACKET.with_borrow_mut(|packet| {
            packet.clear();
            while self.quic.poll_transmit(now, 1, packet).is_some() {
                send_packet(packet);
                packet.clear();
            }
        });
        (self.has_input, self.due) = (false, self.quic.poll_timeout());
    }
}

impl Tunnel for Session {
    fn send(&mut self, now: Instant, datagram: &[u8], send_packet: &mut dyn FnMut(&[u8])) {
        match &mut self.waiting {
            Some(waiting) => datagram.clone_into(waiting),
            None => self.queue(datagram),
        }
        self.drive(now, send_packet);
    }

    fn receive(&mut self, now: Instant, packet: &[u8]) {
        let mut burst = Burst::default();
        burst.add_whole(self);
        burst.fetch();
        let node = self.quic.remote_address();
        let event = (self.endpoint).handle(now, node, None, None, packet.into(), &mut Vec::new());
        if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
            self.quic.handle_event(event);
            self.has_input = true;
        }
    }

    fn next_datagram(&mut self, buffer: &mut [u8]) -> Option<usize> {
        let all = self.quic.datagrams().recv()?;
        let datagram = all.strip_prefix(SESSION)?;
        buffer.get_mut(..datagram.len())?.copy_from_slice(datagram);
        Some(datagram.len())
    }

    fn poll(&mut self, now: Instant, send_packet: &mut dyn FnMut(&[u8])) -> Option<Duration> {
        let is_due = self.due.is_some_and(|due| due <= now);
        if is_due {
            self.quic.handle_timeout(now);
        }
        if is_due || self.has_input {
            self.drive(now, send_packet);
        }
        Some(self.due? - now)
    }
}

/// Knows the certificate by its hash, as a browser does.
#[derive(Debug)]
struct ByHash([[u8; 32]; 2], WebPkiSupportedAlgorithms);

impl ServerCertVerifier for ByHash {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let hash = ring::digest::digest(&ring::digest::SHA256, shown);
        match self.0.iter().any(|known| known == hash.as_ref()) {
            true => Ok(ServerCertVerified::assertion()),
            false => Err(CertificateError::UnknownIssuer.into()),
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        rustls::crypto::verify_tls12_signature(message, shown, signature, &self.1)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        rustls::crypto::verify_tls13_signature(message, shown, signature, &self.1)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.1.supported_schemes()
    }
}
