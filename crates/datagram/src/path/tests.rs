//! A client has the keys, so it can seal anything. None of it may make a node panic or hoard.

use super::*;
use crate::packet::{Ack, Packet};

#[derive(Default)]
struct Nowhere(Vec<u8>);

impl Carriers<u8> for Nowhere {
    fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }

    fn send_datagram(&mut self, _: u8) {}

    fn send_reliably(&mut self, _: &[u8], _: &[u8]) {}
}

#[test]
fn whatever_a_client_seals_a_node_keeps_no_more_than_a_window() {
    let keys = Keys {
        path: PathId([0; 4]),
        to_node: [1; 32],
        to_client: [2; 32],
    };
    for seed in 0..300 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (mut node, mut sealer) = (
            Path::to_client(Moment(0), &keys, [3; 32]),
            Sealer::new(keys.to_node),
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
                response: Some(crate::seal::unguessable(&[3; 32], random.u64(..20))),
                piece: Some((position, &bytes)),
                is_probe: random.bool(),
                ..Packet::default()
            };
            let mut datagram = vec![0; header_bytes(true)];
            packet.write(&mut datagram);
            if packet.is_probe {
                datagram.resize(crate::DATAGRAM_BYTES_MAX - crate::seal::TAG_BYTES, 0);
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
