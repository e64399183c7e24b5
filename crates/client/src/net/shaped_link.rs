//! A bad network on demand, for load tests and for trying a game on a poor connection.
//!
//! A link never reorders, and loses only the datagrams that it has no room for. It holds only about what would be on the wire, so a slow
//! link pushes back on the node as a real one does.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const PACKET_BYTES: usize = 1460;
/// What the slow hop's router would queue.
const QUEUED_BYTES_MAX: usize = 16 << 10;
/// The most that a link without a rate cap has on its way.
const UNCAPPED_BYTES_MAX: usize = 4 << 20;

/// What to do to a client's traffic. The default does nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Conditions {
    /// Added to the round trip, half in each direction.
    pub round_trip: Duration,
    /// A cap on each direction.
    pub kbit_per_second: Option<u64>,
    /// Nothing passes, and neither end is told.
    pub black_hole: bool,
}

/// Both directions of one connection.
#[derive(Default)]
pub(crate) struct ShapedLink {
    pub conditions: Conditions,
    pub inbound: Lane,
    pub outbound: Lane,
}

impl ShapedLink {
    pub fn next_arrival(&self, reading: bool) -> Option<Instant> {
        if self.conditions.black_hole {
            return None;
        }
        let inbound = self.inbound.next_arrival().filter(|_| reading);
        inbound
            .into_iter()
            .chain(self.outbound.next_arrival())
            .min()
    }
}

#[derive(Default)]
pub(crate) struct Lane {
    packets: VecDeque<(Instant, Vec<u8>)>,
    bytes: usize,
    /// When the capped hop will have sent all that it was given.
    busy_until: Option<Instant>,
}

impl Lane {
    pub fn room(&self, conditions: &Conditions) -> usize {
        if conditions.black_hole {
            return 0;
        }
        let capacity = conditions
            .kbit_per_second
            .map_or(UNCAPPED_BYTES_MAX, |kbit| {
                let on_the_wire = kbit as f64 * 125.0 * conditions.round_trip.as_secs_f64() / 2.0;
                QUEUED_BYTES_MAX.saturating_add(on_the_wire as usize)
            });
        capacity.saturating_sub(self.bytes)
    }

    pub fn push(&mut self, now: Instant, conditions: &Conditions, bytes: &[u8]) {
        for packet in bytes.chunks(PACKET_BYTES) {
            let mut sent = self.busy_until.map_or(now, |busy| busy.max(now));
            if let Some(kbit) = conditions.kbit_per_second {
                sent += Duration::from_nanos(packet.len() as u64 * 8_000_000 / kbit.max(1));
            }
            self.busy_until = Some(sent);
            self.packets
                .push_back((sent + conditions.round_trip / 2, packet.to_vec()));
        }
        self.bytes += bytes.len();
    }

    /// Drops the datagram if the link is full.
    pub fn push_datagram(&mut self, now: Instant, conditions: &Conditions, datagram: &[u8]) {
        if datagram.len() <= self.room(conditions) {
            self.push(now, conditions, datagram);
        }
    }

    /// Marks the end of the stream, which arrives as an empty packet behind all the others.
    pub fn push_end(&mut self, now: Instant, conditions: &Conditions) {
        self.packets
            .push_back((now + conditions.round_trip / 2, Vec::new()));
    }

    pub fn has_ended(&self) -> bool {
        self.packets
            .back()
            .is_some_and(|(_, packet)| packet.is_empty())
    }

    pub fn pop(&mut self, now: Instant, conditions: &Conditions) -> Option<Vec<u8>> {
        let arrived = |(due, _): &mut (Instant, Vec<u8>)| *due <= now && !conditions.black_hole;
        let (_, packet) = self.packets.pop_front_if(arrived)?;
        self.bytes -= packet.len();
        Some(packet)
    }

    fn next_arrival(&self) -> Option<Instant> {
        self.packets.front().map(|(due, _)| *due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_pay_for_their_size_and_half_the_round_trip() {
        let conditions = Conditions {
            round_trip: Duration::from_millis(100),
            kbit_per_second: Some(800),
            black_hole: false,
        };
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let mut lane = Lane::default();
        lane.push(start, &conditions, &[1; 1000]);
        lane.push(start, &conditions, &[2; 1000]);
        assert_eq!(lane.pop(at(59), &conditions), None);
        assert_eq!(lane.pop(at(60), &conditions), Some(vec![1; 1000]));
        assert_eq!(lane.pop(at(69), &conditions), None);

        let cut = Conditions {
            black_hole: true,
            ..conditions
        };
        assert_eq!((lane.room(&cut), lane.pop(at(70), &cut)), (0, None));
        assert_eq!(lane.pop(at(70), &conditions), Some(vec![2; 1000]));
    }
}
