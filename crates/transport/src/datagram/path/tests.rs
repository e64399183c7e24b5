//! A client has the keys, so it can seal anything. None of it may make a node panic or hoard.

use super::*;
use crate::datagram::packet::{Ack, Packet};

const KEYS: Keys = Keys {
    path: PathId([0; 4]),
    to_node: [1; 32],
    to_client: [2; 32],
};

/// Counts the bytes of the datagrams.
#[derive(Default)]
struct Nowhere(Vec<u8>, usize);

impl Carriers<u8> for Nowhere {
    fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }

    fn send_datagram(&mut self, _: u8) {
        self.1 += self.0.len();
    }

    fn send_reliably(&mut self, _: &[u8], _: &[u8]) {}
}

#[test]
fn whatever_a_client_seals_a_node_keeps_no_more_than_a_window() {
    for seed in 0..300 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (mut node, mut sealer) = (
            Path::to_client(Moment(0), &KEYS, [3; 32]),
            Sealer::new(KEYS.to_node),
        );
        let (mut now, out) = (Moment(0), &mut Nowhere::default());
        for _ in 0..1000 {
            now = now + Duration::from_millis(random.u64(..30));
            let bytes = Vec::from_iter((0..random.usize(..40)).map(|_| random.u8(..) >> 5));
            let mut near = |position: u64| position.saturating_add_signed(random.i64(-300..300));
            let (acked, position) = (
                near(node.outgoing.end()).min(node.outgoing.end()),
                near(node.incoming.position()),
            );
            let gaps = [(); 4].map(|()| (random.u16(..300), random.u16(..) >> random.u32(..16)));
            let packet = Packet {
                ack: random.bool().then_some(Ack {
                    position: acked,
                    packets_missing: random.u16(..),
                    gaps,
                }),
                timing: Some((random.u16(..64), random.u16(..))),
                response: Some(crate::datagram::seal::unguessable(
                    &[3; 32],
                    random.u64(..20),
                )),
                piece: Some((position, &bytes)),
                is_probe: random.bool(),
                ..Packet::default()
            };
            let mut datagram = vec![0; header_bytes(true)];
            packet.write(&mut datagram);
            if packet.is_probe {
                datagram.resize(
                    crate::datagram::DATAGRAM_BYTES_MAX - crate::datagram::seal::TAG_BYTES,
                    0,
                );
            }
            if random.u32(..50) == 0 {
                let at = random.usize(header_bytes(true)..datagram.len());
                datagram[at..]
                    .iter_mut()
                    .take(12)
                    .for_each(|byte| *byte = random.u8(..) | 0x80);
            }
            sealer.seal(&mut datagram, header_bytes(true));
            if node
                .receive_datagram(now, random.u8(..2), &mut datagram, &mut |_| {})
                .is_err()
            {
                continue;
            }
            node.poll(now, random.bool(), out);
            node.send(
                now,
                &vec![0; random.usize(..20_000) >> random.u32(..8)],
                out,
            );
            let kept = node.outgoing.kept();
            assert!(kept.end - kept.start <= 2 * TO_CLIENT.window_bytes);
        }
    }
}

#[test]
fn a_client_cannot_have_the_same_frames_sent_without_end() {
    for moves in [false, true] {
        let (mut node, out) = (
            Path::to_client(Moment(0), &KEYS, [3; 32]),
            &mut Nowhere::default(),
        );
        let mut sealer = Sealer::new(KEYS.to_node);
        let mut tell = |node: &mut Path<u8>, out: &mut Nowhere, now, from, packet: Packet| {
            let mut datagram = vec![0; header_bytes(true)];
            packet.write(&mut datagram);
            datagram.resize(
                crate::datagram::DATAGRAM_BYTES_MAX - crate::datagram::seal::TAG_BYTES,
                0,
            );
            sealer.seal(&mut datagram, header_bytes(true));
            node.receive_datagram(now, from, &mut datagram, &mut |_| {})
                .unwrap();
            node.poll(now, true, out);
        };
        node.send(Moment(0), b"by the WebSocket", out);
        for round in 0..200 {
            let now = Moment(0) + Duration::from_millis(15 * round);
            let from = (round % 2) as u8 * u8::from(moves);
            if moves || round == 0 {
                let response = Some(crate::datagram::seal::unguessable(&[3; 32], round + 1));
                tell(
                    &mut node,
                    out,
                    now,
                    from,
                    Packet {
                        is_probe: round == 0,
                        ..Packet::default()
                    },
                );
                tell(
                    &mut node,
                    out,
                    now,
                    from,
                    Packet {
                        response,
                        ..Packet::default()
                    },
                );
            }
            if round == 0 {
                assert!(node.uses_datagrams());
                (0..30).for_each(|_| node.send(now, &[0; 1000], out));
            }
            // It claims to wait for the WebSocket, so the node stays patient.
            let gap = (0, if moves { 0 } else { u16::MAX });
            let ack = Some(Ack {
                gaps: [gap, (0, 0), (0, 0), (0, 0)],
                ..Ack::default()
            });
            tell(
                &mut node,
                out,
                now,
                from,
                Packet {
                    ack,
                    ..Packet::default()
                },
            );
        }
        assert!(out.1 < 14 * 30_000, "{} bytes", out.1);
    }
}
