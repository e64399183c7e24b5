//! A stand-in for the writer and committed state: a hash chain of records.
//!
//! Each record names the hash of the state that it was made on, so it applies only in that place.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};

use bytes::Bytes;
use worldkeep_cluster::{DurableBatch, ImageId, Restore};
use worldkeep_schema::{Codec, Reader};

use super::referee::Referee;

const IMAGE_CHUNKS: u64 = 7;
const BALLAST_BYTES: usize = 256 << 10;
/// The id of inputs that leave no record, like repeats of calls that the writer has already.
pub const REPEAT: u64 = 0;

#[derive(Clone, Copy, Debug, Default, Codec, Eq, PartialEq)]
pub struct State {
    pub records: u64,
    pub hash: u64,
}

#[derive(Clone, Copy, Codec, Hash)]
pub struct Input {
    pub id: u64,
    /// How much padding its record gets.
    pub bytes: u32,
}

#[derive(Codec, Hash)]
struct Record {
    after: u64,
    input: u64,
    padding: Vec<u8>,
}

impl State {
    fn apply(&mut self, record: &Record) {
        assert_eq!(
            record.after, self.hash,
            "a record was made on another history"
        );
        let mut hasher = DefaultHasher::new();
        record.hash(&mut hasher);
        *self = State {
            records: self.records + 1,
            hash: hasher.finish(),
        };
    }

    pub fn image(self) -> Vec<Bytes> {
        (0..IMAGE_CHUNKS)
            .map(|chunk| (self, chunk, vec![7_u8; 100]).to_bytes().into())
            .collect()
    }
}

#[derive(Default)]
pub struct App {
    /// `None` while an image loads.
    pub committed: Option<State>,
    pub serving: bool,
    pub disk_full: bool,
    /// Makes its checksums wrong, until it loads an image.
    pub flipped_bits: u64,
    /// Chunks of 256 KiB that are added to its images, and passed over when one is loaded.
    pub ballast_chunks: usize,
    /// How many chunks it has been asked for since it last took an image, and the most for any image.
    pulls: usize,
    pub pulls_max: usize,
    /// The term and the state of a writer that runs ahead.
    pub leading: Option<(u64, State)>,
    pub unbroken_after: Option<u64>,
    loading: Vec<Bytes>,
    image: Option<(ImageId, VecDeque<Bytes>)>,
}

impl App {
    pub fn restore(&mut self, step: Restore, referee: &mut Referee) {
        assert!(
            !self.serving && self.leading.is_none(),
            "restored while at work"
        );
        match step {
            Restore::Begin { .. } => {
                *self = App {
                    disk_full: self.disk_full,
                    ..App::default()
                }
            }
            Restore::Chunk(chunk) if chunk.len() == BALLAST_BYTES => {}
            Restore::Chunk(chunk) => self.loading.push(chunk),
            Restore::End => {
                let state = State::decode(&mut Reader::new(&self.loading[0])).unwrap();
                assert_eq!(
                    std::mem::take(&mut self.loading),
                    state.image(),
                    "the image was garbled"
                );
                referee.reached(state.records, state.hash);
                self.committed = Some(state);
            }
        }
    }

    /// Returns the ids of the inputs in the batch.
    pub fn apply(&mut self, batch: &DurableBatch, referee: &mut Referee) -> Vec<u64> {
        referee.released(batch);
        assert!(
            self.leading.is_none_or(|(term, _)| term == batch.term()),
            "led on a foreign batch"
        );
        let state = self
            .committed
            .as_mut()
            .expect("a batch came before the image");
        let mut reader = Reader::new(batch.records());
        let mut inputs = Vec::new();
        while !reader.is_empty() {
            let record = Record::decode(&mut reader).expect("a proposal was split");
            state.apply(&record);
            referee.reached(state.records, state.hash);
            inputs.push(record.input);
        }
        inputs
    }

    /// Runs inputs, and returns the term and the proposal.
    pub fn run(&mut self, inputs: &[u8]) -> (u64, Bytes) {
        let (term, state) = self
            .leading
            .as_mut()
            .expect("inputs for a writer that does not lead");
        let (mut reader, mut proposal) = (Reader::new(inputs), Vec::new());
        while !reader.is_empty() {
            let Input { id, bytes } = Input::decode(&mut reader).expect("inputs were garbled");
            if id == REPEAT {
                continue;
            }
            let record = Record {
                after: state.hash,
                input: id,
                padding: vec![id as u8; bytes as usize],
            };
            state.apply(&record);
            record.encode(&mut proposal);
        }
        (*term, proposal.into())
    }

    pub fn take_image(&mut self, image: ImageId) {
        let mut chunks = self.committed.expect("an image of nothing").image();
        let ballast = (0..self.ballast_chunks).map(|_| Bytes::from(vec![7; BALLAST_BYTES]));
        chunks.extend(ballast);
        (self.image, self.pulls) = (Some((image, chunks.into())), 0);
    }

    pub fn pull_image(&mut self, wanted: ImageId) -> Option<Option<Bytes>> {
        self.pulls += 1;
        self.pulls_max = self.pulls_max.max(self.pulls);
        self.image
            .as_mut()
            .filter(|(image, _)| *image == wanted)
            .map(|(_, chunks)| chunks.pop_front())
    }
}
