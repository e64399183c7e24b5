//! A writer that runs WebAssembly, with one administrator and a log that is durable at once.

use crate::rig::WASM;
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;
use worldkeep_protocol::Action;
use worldkeep_schema::{Clock, Codec, Identity, Moment, Outcome, Reader, Timestamp};
use worldkeep_state::{Applied, Attachment, Input, Receipt, Seen, World};
use worldkeep_writer::{Effect, Writer, WriterConfig};

static MACHINE_CODE: Mutex<BTreeMap<[u8; 16], Vec<u8>>> = Mutex::new(BTreeMap::new());

/// It times nothing, so a busy machine changes no history.
fn new_writer() -> Writer {
    Writer::new(WriterConfig {
        stopwatch: None,
        cpu_clock: None,
        ..WriterConfig::default()
    })
}

pub struct SoleWriter {
    pub committed: World,
    writer: Writer,
    clock: Clock,
    term: u64,
    connections: u64,
    log: Vec<(u64, Vec<u8>)>,
}

impl SoleWriter {
    pub fn limited_to(size_bytes_max: u64) -> Self {
        let mut this = SoleWriter {
            committed: World::new(),
            writer: new_writer(),
            clock: Clock {
                now: Moment(0),
                wall: Timestamp(0),
            },
            term: 0,
            connections: 0,
            log: Vec::new(),
        };
        this.begin_term();
        this.send(&Input::MemoryLimit {
            voter: 1,
            size_bytes_max,
            voters: Vec::new(),
        });
        this
    }

    pub fn begin_term(&mut self) {
        self.term += 1;
        self.writer.lead(self.clock, self.term);
    }

    /// It then knows only what the log holds, as another voter would.
    pub fn restart(&mut self) {
        self.writer = new_writer();
        for (term, batch) in &self.log {
            self.writer.durable(batch, *term).unwrap();
        }
        self.begin_term();
    }

    pub fn pass(&mut self, time: Duration) {
        (self.clock.now, self.clock.wall) = (self.clock.now + time, self.clock.wall + time);
    }

    fn send(&mut self, input: &Input) -> Vec<Receipt> {
        self.writer.inputs(self.clock, input.to_bytes().into());
        let (mut receipts, mut is_busy) = (Vec::new(), true);
        while is_busy {
            is_busy = (self.writer.poll(self.clock)).is_some_and(|wake| wake <= self.clock.now);
            while let Some(effect) = self.writer.next_effect() {
                is_busy = true;
                match effect {
                    Effect::Propose { term, batch } => {
                        self.writer.durable(&batch, term).unwrap();
                        let (mut reader, mut applied) = (Reader::new(&batch), Applied::default());
                        while !reader.is_empty() {
                            (self.committed.apply_next(&mut reader, &mut applied)).unwrap();
                            receipts.extend(applied.receipt.take());
                        }
                        self.log.push((term, batch.to_vec()));
                    }
                    Effect::Compile(module) => {
                        let mut known = MACHINE_CODE.lock().unwrap();
                        let code = (known.entry(module.digest()))
                            .or_insert_with(|| WASM.machine_code(module.bytes()).unwrap());
                        // SAFETY: this compiler has made the code.
                        (self.writer).compiled(module.digest(), unsafe { WASM.load(code) });
                    }
                    Effect::Log(_) => {}
                }
            }
        }
        receipts
    }

    /// On a stream of its own, so that time may pass freely between requests.
    pub fn ask(&mut self, action: Action) -> Outcome {
        self.pass(Duration::from_secs(1));
        self.connections += 1;
        let opened = self.send(&Input::Open {
            attachment: Attachment {
                node_boot: self.connections,
                connection: self.connections,
            },
            identity: Identity(u128::from(self.connections).to_le_bytes()),
            admin: true,
            presence: false,
            stream: None,
            claims: Vec::new(),
            seen: Seen::of(&self.committed, None)
                .after_idling(self.clock.wall.since(self.committed.time())),
        });
        let opened = opened.into_iter().find_map(|receipt| match receipt {
            Receipt::Opened {
                stream,
                epoch,
                next_sequence,
                ..
            } => Some((stream, epoch, next_sequence)),
            _ => None,
        });
        let (stream, epoch, sequence) = opened.expect("a stream opens");
        let ended = self.send(&Input::Request {
            stream,
            epoch,
            sequence,
            acknowledged: 0,
            mark: 1,
            weight: 1,
            action,
        });
        let outcome = ended.into_iter().find_map(|receipt| match receipt {
            Receipt::Outcome { outcome, .. } => Some(outcome),
            _ => None,
        });
        outcome.expect("the request ends")
    }

    pub fn call(&mut self, name: &str, arguments: impl Codec) -> Outcome {
        self.ask(Action::Call {
            call: self.committed.schema().call_named(name).unwrap().id,
            arguments: arguments.to_bytes(),
        })
    }
}
