//! A server and QUIC clients, with the packets between them handed over in virtual time.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{ClientConfig, Connection, DatagramEvent, Dir, Endpoint};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, Error, SignatureScheme};
use worldkeep_net::webtransport::{Certificates, Host, Outlet, Server, TunnelId};
use worldkeep_transport::datagram::TO_NODE_BYTES_MIN;

const PLACES: usize = 3;

fn address(port: u16) -> SocketAddr {
    ([192, 0, 2, 1], port).into()
}

#[derive(Default)]
struct Outside {
    places: Rc<()>,
    packets: Vec<(SocketAddr, Vec<u8>)>,
    delivered: Vec<(TunnelId, Vec<u8>)>,
    outlets: Vec<(TunnelId, Outlet)>,
    /// The bytes that the server got from each address, less those that it sent there.
    balances: HashMap<SocketAddr, isize>,
}

impl Host for Outside {
    type Place = Rc<()>;

    fn admit(&mut self, _: IpAddr) -> Option<Rc<()>> {
        (Rc::strong_count(&self.places) <= PLACES).then(|| Rc::clone(&self.places))
    }

    fn send_packet(&mut self, to: SocketAddr, packet: &[u8]) {
        *self.balances.entry(to).or_default() -= packet.len() as isize;
        self.packets.push((to, packet.to_vec()));
    }

    fn deliver(&mut self, tunnel: TunnelId, outlet: &Outlet, datagram: &[u8]) {
        self.outlets.push((tunnel, outlet.clone()));
        self.delivered.push((tunnel, datagram.to_vec()));
    }
}

/// Knows the certificate by its hash, as a browser does.
#[derive(Debug)]
struct ByHash([[u8; 32]; 2]);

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
        assert!(self.0.iter().any(|known| known == hash.as_ref()));
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        unreachable!("QUIC has only TLS 1.3")
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = worldkeep_auth::tls::provider().signature_verification_algorithms;
        rustls::crypto::verify_tls13_signature(message, shown, signature, &algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ECDSA_NISTP256_SHA256]
    }
}

struct Client {
    endpoint: Endpoint,
    quic: Connection,
    address: SocketAddr,
    /// As one that forges its address is.
    is_deaf: bool,
}

struct Rig {
    now: Instant,
    certificates: Arc<Certificates>,
    server: Server<Outside>,
    outside: Outside,
    clients: Vec<Client>,
    sent: Vec<Vec<u8>>,
}

impl Rig {
    fn new() -> Self {
        let certificates = Arc::new(Certificates::default());
        Rig {
            now: Instant::now(),
            server: Server::new(5, Arc::clone(&certificates)),
            certificates,
            outside: Outside::default(),
            clients: Vec::new(),
            sent: Vec::new(),
        }
    }

    fn dial(&mut self) -> &mut Client {
        let hashes = self.certificates.hashes(SystemTime::now());
        let mut tls = rustls::ClientConfig::builder_with_provider(worldkeep_auth::tls::provider())
            .with_safe_default_protocol_versions()
            .unwrap()
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(ByHash(hashes)))
            .with_no_client_auth();
        tls.alpn_protocols = vec![b"h3".to_vec()];
        let config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
        let mut endpoint = Endpoint::new(Arc::default(), None, true, None);
        let (_, quic) = (endpoint.connect(self.now, config, address(1), "node")).unwrap();
        let address = address(100 + self.clients.len() as u16);
        self.clients.push_mut(Client {
            endpoint,
            quic,
            address,
            is_deaf: false,
        })
    }

    fn inject(&mut self, from: SocketAddr, packet: &[u8]) {
        *self.outside.balances.entry(from).or_default() += packet.len() as isize;
        (self.server).receive(self.now, from, packet, &mut self.outside);
    }

    fn run(&mut self, millis: u32) {
        for _ in 0..millis / 10 {
            self.now += Duration::from_millis(10);
            let (now, arrived) = (self.now, std::mem::take(&mut self.outside.packets));
            let mut leaving = Vec::new();
            for client in &mut self.clients {
                let heard = arrived.iter().filter(|(to, _)| *to == client.address);
                for (_, packet) in heard.filter(|_| !client.is_deaf) {
                    if let Some(DatagramEvent::ConnectionEvent(_, event)) = client.endpoint.handle(
                        now,
                        address(1),
                        None,
                        None,
                        packet[..].into(),
                        &mut Vec::new(),
                    ) {
                        client.quic.handle_event(event);
                    }
                }
                client.quic.handle_timeout(now);
                let mut packet = Vec::new();
                while client.quic.poll_transmit(now, 1, &mut packet).is_some() {
                    leaving.push((client.address, std::mem::take(&mut packet)));
                }
            }
            for (from, packet) in leaving {
                assert!(packet[0] >= 64, "it would reach a session thread's socket");
                self.inject(from, &packet);
                self.sent.push(packet);
            }
            self.server.poll(now, &mut self.outside);
        }
    }

    fn say(&mut self, client: usize, datagram: &[u8]) {
        let mut datagrams = self.clients[client].quic.datagrams();
        datagrams
            .send([&[0], datagram].concat().into(), true)
            .unwrap();
        self.run(20);
    }

    fn open_confirmed(&mut self) -> TunnelId {
        self.dial();
        self.run(300);
        self.say(self.clients.len() - 1, &[1]);
        let (id, _) = self.outside.delivered.pop().unwrap();
        self.server.confirm(self.now, id, &mut self.outside);
        id
    }

    fn send(&mut self, id: TunnelId, datagram: &[u8]) {
        let mut outlets = self.outside.outlets.iter();
        let outlet = outlets.find(|it| it.0 == id).unwrap().1.clone();
        let send_packet = |to, packet: &[u8]| self.outside.send_packet(to, packet);
        if !outlet.send(self.now, (id, datagram), &mut Vec::new(), send_packet) {
            self.server.wake(self.now, id, &mut self.outside);
        }
    }

    /// Whether a datagram of full size reaches the client.
    fn reaches(&mut self, id: TunnelId, client: usize) -> bool {
        self.send(id, &[7; 1200]);
        self.run(20);
        let mut datagrams = self.clients[client].quic.datagrams();
        std::iter::from_fn(|| datagrams.recv()).any(|datagram| datagram[1..] == [7; 1200])
    }
}

#[test]
fn a_confirmed_tunnel_carries_full_datagrams_until_it_is_closed() {
    let mut rig = Rig::new();
    let id = rig.open_confirmed();
    let quic = &mut rig.clients[0].quic;
    let request = quic.streams().open(Dir::Bi).unwrap();
    // As long as a browser's request. A far shorter one could pass for an acknowledgement.
    let headers = [&[1, 60][..], &[0; 60]].concat();
    quic.send_stream(request).write(&headers).unwrap();
    rig.run(20);
    let mut stream = rig.clients[0].quic.recv_stream(request);
    assert!(stream.read(true).unwrap().next(9).unwrap().is_some());
    rig.run(10_000);
    rig.say(0, &[3; 1200]);
    assert_eq!(rig.outside.delivered, [(id, vec![3; 1200])]);
    assert!(rig.reaches(id, 0));
    assert_eq!(rig.sent.last().unwrap()[1], 5, "the server's number");

    rig.server.close(rig.now, id, &mut rig.outside);
    rig.run(20);
    assert!(rig.clients[0].quic.is_closed());
    let next = rig.open_confirmed();
    assert!(!rig.reaches(id, 1) && rig.reaches(next, 1));
}

#[test]
fn one_packet_cannot_pass_for_a_flood() {
    let mut rig = Rig::new();
    rig.open_confirmed();
    for _ in 0..200 {
        let mut datagrams = rig.clients[0].quic.datagrams();
        datagrams.send(vec![0, 1].into(), true).unwrap();
    }
    rig.run(20);
    rig.say(0, &[2; TO_NODE_BYTES_MIN]);
    assert_eq!(rig.outside.delivered.len(), 8 + 1);
}

#[test]
fn most_acknowledgements_go_unread_and_that_costs_no_packet_and_no_datagram() {
    // The second would fill QUIC's window five times over.
    for (bytes, frames_at_once) in [(60, 1), (1200, 5)] {
        let mut rig = Rig::new();
        let id = rig.open_confirmed();
        rig.run(200);
        let stats = |rig: &Rig| rig.outside.outlets[0].1.stats();
        let (before, acks_before) = (stats(&rig), rig.sent.len());
        for round in 0..100 {
            (0..frames_at_once).for_each(|_| rig.send(id, &vec![round; bytes]));
            rig.run(10);
            let arrived = std::iter::from_fn(|| rig.clients[0].quic.datagrams().recv());
            assert_eq!(arrived.count(), frames_at_once);
            rig.run(30);
        }
        rig.run(3000);
        let (after, acks) = (stats(&rig), (rig.sent.len() - acks_before) as u64);
        let read = after.udp_rx.datagrams - before.udp_rx.datagrams;
        assert!(acks >= 100 && read < acks / 8, "{read} of {acks}");
        let sent = after.udp_tx.datagrams - before.udp_tx.datagrams;
        assert_eq!(sent, 100 * frames_at_once as u64);
        assert_eq!(after.path.lost_packets, 0);

        rig.say(0, &[1; TO_NODE_BYTES_MIN]);
        assert_eq!(rig.outside.delivered.len(), 1);
        (rig.clients[0].quic).close(rig.now, 0u8.into(), Default::default());
        rig.run(1100);
        assert_eq!(rig.server.tunnel_count(), 0);
    }
}

#[test]
fn a_calls_acknowledgement_rides_with_its_result_or_else_leaves_in_time() {
    let mut rig = Rig::new();
    let id = rig.open_confirmed();
    for has_result in [true, false] {
        rig.run(200);
        let sent = |rig: &Rig| rig.outside.outlets[0].1.stats().udp_tx.datagrams;
        let lost = |rig: &Rig| rig.clients[0].quic.stats().path.lost_packets;
        let (before, lost_before) = (sent(&rig), lost(&rig));
        for _ in 0..2 {
            let call = vec![0; 700];
            (rig.clients[0].quic.datagrams().send(call.into(), true)).unwrap();
        }
        rig.run(10);
        if has_result {
            rig.send(id, &[7; 60]);
        }
        rig.run(500);
        assert_eq!(sent(&rig), before + 1);
        assert_eq!(lost(&rig), lost_before);
    }
}

#[test]
fn a_forged_address_leaves_nothing_behind_and_gets_less_than_it_sent() {
    let mut rig = Rig::new();
    (0..50).for_each(|_| rig.dial().is_deaf = true);
    rig.run(3000);
    assert_eq!(rig.server.tunnel_count(), 0);
    assert!(rig.outside.balances.values().all(|&left| left > 0));
}

#[test]
fn tunnels_on_trial_are_few_short_and_thin() {
    let mut rig = Rig::new();
    (0..10).for_each(|_| _ = rig.dial());
    rig.run(500);
    assert_eq!(rig.server.tunnel_count(), PLACES);
    (0..100).for_each(|_| rig.say(0, &[1]));
    assert_eq!(rig.outside.delivered.len(), 16);

    // Closing at once buys no further handshakes.
    for client in &mut rig.clients {
        (client.quic).close(rig.now, 0u8.into(), Default::default());
    }
    rig.run(2000);
    for packet in rig.sent.clone() {
        rig.inject(address(100), &packet);
    }
    assert_eq!(Rc::strong_count(&rig.outside.places) - 1, PLACES);
    rig.dial();
    rig.run(15_000);
    assert!(rig.clients[10].quic.is_closed());
    assert_eq!(rig.server.tunnel_count(), 0);
    assert_eq!(Rc::strong_count(&rig.outside.places), 1);
}

#[test]
fn a_new_address_gets_no_more_than_it_sent_until_it_is_proved() {
    let mut rig = Rig::new();
    let first = rig.open_confirmed();
    rig.clients[0].address = address(2);
    rig.say(0, &[1; 40]);
    let (moved, _) = rig.outside.delivered.pop().unwrap();
    assert!(moved != first && moved.is_same_tunnel(first));
    // A challenge is smaller than what it answers.
    rig.send(moved, &[2; 27]);
    rig.run(20);
    assert_eq!(rig.clients[0].quic.datagrams().recv().unwrap().len(), 28);
    for size in [1, 1, 500, 1200, 1, 1200] {
        rig.say(0, &vec![1; size]);
        for _ in 0..5 {
            rig.reaches(moved, 0);
            assert!(!rig.reaches(first, 0));
            assert!(rig.outside.balances[&address(2)] >= 0);
        }
    }

    rig.server.prove_address(rig.now, moved, &mut rig.outside);
    assert!((0..20).all(|_| rig.reaches(moved, 0)));
}

#[test]
fn noise_is_not_answered() {
    let (mut rig, mut random) = (Rig::new(), fastrand::Rng::with_seed(1));
    for port in 2000..4000 {
        let packet = Vec::from_iter((0..random.usize(1..1500)).map(|_| random.u8(..)));
        rig.inject(address(port), &packet);
        assert_eq!(rig.outside.balances[&address(port)], packet.len() as isize);
        rig.run(30);
    }
}

#[test]
fn mangled_and_replayed_packets_harm_no_tunnel_and_are_not_amplified() {
    let (mut rig, mut random) = (Rig::new(), fastrand::Rng::with_seed(1));
    let id = rig.open_confirmed();
    let genuine = rig.sent.clone();
    for round in 0..30_000 {
        let mut packet = random.choice(&genuine).unwrap().clone();
        for _ in 0..random.usize(..4) {
            let span = [8, 40, 1500][round % 3].min(packet.len());
            packet[random.usize(..span)] = random.u8(..);
        }
        packet.truncate(random.usize(..3000));
        let from = address(random.u16(2000..));
        rig.inject(from, &packet);
        assert!(rig.outside.balances[&from] >= 0);
    }
    rig.run(100);
    assert_eq!(rig.server.tunnel_count(), 1);
    assert!(rig.outside.delivered.is_empty() && rig.reaches(id, 0));
}

#[test]
fn a_burst_that_quic_paces_arrives_whole_and_a_tunnel_outlives_a_blackout() {
    let mut rig = Rig::new();
    let id = rig.open_confirmed();
    let count =
        |rig: &mut Rig| std::iter::from_fn(|| rig.clients[0].quic.datagrams().recv()).count();
    (0..26).for_each(|_| rig.send(id, &[7; 1200]));
    rig.run(100);
    assert_eq!(count(&mut rig), 26);
    // More than its window is lost.
    rig.clients[0].is_deaf = true;
    for _ in 0..200 {
        rig.send(id, &[8; 1200]);
        rig.run(10);
    }
    rig.clients[0].is_deaf = false;
    rig.say(0, &[1]);
    rig.run(3000);
    assert!(rig.reaches(id, 0));
}
