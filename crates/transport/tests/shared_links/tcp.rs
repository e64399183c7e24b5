//! One direction of a WebSocket: Reno with selective acknowledgements, and Linux's timer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

const SEGMENT_BYTES: usize = 1400;
const TIMEOUT_MIN_MS: f64 = 200.0;

#[derive(Clone, Copy)]
pub struct Segment {
    number: u64,
    sent_ms: u64,
    pub bytes: usize,
}

pub struct Tcp {
    unsent_bytes: usize,
    /// With where each ends in the stream.
    messages: VecDeque<(usize, Vec<u8>)>,
    written: usize,
    /// Each segment's length, by number.
    lengths: Vec<usize>,
    /// When each was last sent.
    in_flight: BTreeMap<u64, u64>,
    lost: BTreeSet<u64>,
    window: f64,
    threshold: f64,
    halved_ms: u64,
    round_trip: f64,
    deviation: f64,
    timeouts: u32,
    timer_from_ms: u64,
    early: BTreeSet<u64>,
    /// The next segment that the receiver needs, and the bytes before it.
    received: (u64, usize),
}

impl Tcp {
    pub fn new(round_trip_ms: u64) -> Self {
        Tcp {
            unsent_bytes: 0,
            messages: VecDeque::new(),
            written: 0,
            lengths: Vec::new(),
            in_flight: BTreeMap::new(),
            lost: BTreeSet::new(),
            window: 10.0,
            threshold: f64::MAX,
            halved_ms: 0,
            round_trip: round_trip_ms as f64,
            deviation: 0.0,
            timeouts: 0,
            timer_from_ms: 0,
            early: BTreeSet::new(),
            received: (0, 0),
        }
    }

    pub fn write(&mut self, message: Vec<u8>) {
        self.unsent_bytes += message.len();
        self.written += message.len();
        self.messages.push_back((self.written, message));
    }

    pub fn next_segment(&mut self, ms: u64) -> Option<Segment> {
        let timeout = self.round_trip + (4.0 * self.deviation).max(TIMEOUT_MIN_MS);
        if self.in_flight.is_empty() {
            self.timer_from_ms = ms;
        } else if ms >= self.timer_from_ms + ((timeout as u64) << self.timeouts) {
            self.lost
                .extend(std::mem::take(&mut self.in_flight).into_keys());
            (self.threshold, self.window) = ((self.window / 2.0).max(2.0), 1.0);
            (self.timeouts, self.timer_from_ms) = (self.timeouts + 1, ms);
        }
        if self.in_flight.len() >= self.window as usize {
            return None;
        }
        let number = self.lost.pop_first().or_else(|| {
            let bytes = Some(self.unsent_bytes.min(SEGMENT_BYTES)).filter(|&it| it > 0)?;
            self.unsent_bytes -= bytes;
            self.lengths.push(bytes);
            Some(self.lengths.len() as u64 - 1)
        })?;
        self.in_flight.insert(number, ms);
        Some(Segment {
            number,
            sent_ms: ms,
            bytes: self.lengths[number as usize],
        })
    }

    /// Returns the messages that it completes, or `None` if the receiver can read no new byte.
    pub fn receive(&mut self, segment: Segment) -> Option<Vec<Vec<u8>>> {
        let before = self.received.0;
        self.early
            .extend(Some(segment.number).filter(|&it| it >= before));
        while self.early.remove(&self.received.0) {
            let (number, bytes) = self.received;
            self.received = (number + 1, bytes + self.lengths[number as usize]);
        }
        let whole = std::iter::from_fn(|| self.messages.pop_front_if(|it| it.0 <= self.received.1));
        let whole = whole.map(|it| it.1).collect();
        (self.received.0 > before).then_some(whole)
    }

    /// The receiver has got `segment`, and all before `next`.
    pub fn acknowledge(&mut self, ms: u64, segment: Segment, next: u64) {
        let sample = (ms - segment.sent_ms) as f64;
        self.deviation += ((sample - self.round_trip).abs() - self.deviation) / 4.0;
        self.round_trip += (sample - self.round_trip) / 8.0;
        let is_open = |number: u64| number >= next && number != segment.number;
        let before = self.in_flight.len() + self.lost.len();
        self.in_flight.retain(|&number, _| is_open(number));
        self.lost.retain(|&number| is_open(number));
        if self.in_flight.len() + self.lost.len() < before {
            (self.timeouts, self.timer_from_ms) = (0, ms);
            let step = if self.window < self.threshold {
                1.0
            } else {
                1.0 / self.window
            };
            self.window = (self.window + step)
                .min(2.0 * before as f64)
                .max(self.window);
        }
        for (number, sent_ms) in self.in_flight.extract_if(.., |_, it| *it < segment.sent_ms) {
            self.lost.insert(number);
            if sent_ms > self.halved_ms {
                (self.window, self.halved_ms) = ((self.window / 2.0).max(2.0), ms);
                self.threshold = self.window;
            }
        }
    }

    pub fn round_trip_ms(&self) -> u64 {
        self.round_trip.ceil() as u64
    }

    pub fn next_needed(&self) -> u64 {
        self.received.0
    }
}
