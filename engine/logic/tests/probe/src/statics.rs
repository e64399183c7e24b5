//! Statics of many kinds, most of whose data is on the heap.

use std::collections::BTreeMap;
use std::sync::Mutex;
use worldkeep_module::prelude::*;

#[data]
#[derive(Copy)]
pub enum Ending {
    Commit,
    Reject,
    Panic,
}

impl Ending {
    pub(crate) fn with<T>(self, value: T) -> Result<T> {
        match self {
            Ending::Commit => Ok(value),
            Ending::Reject => reject!("as asked"),
            Ending::Panic => panic!("as asked"),
        }
    }
}

/// A test keeps one of its own, which it stirs only for the calls that commit.
pub struct Pot {
    bytes: [u8; 3000],
    floats: (f32, f64),
    words: Vec<u16>,
    texts: BTreeMap<u32, String>,
    ballast: Vec<u8>,
}

impl Pot {
    pub const EMPTY: Pot = Pot {
        bytes: [0; 3000],
        floats: (0.0, 0.0),
        words: Vec::new(),
        texts: BTreeMap::new(),
        ballast: Vec::new(),
    };

    /// Returns a digest of all that it holds.
    pub fn stir(&mut self, steps: &[u32], ballast: u32) -> u64 {
        for &step in steps {
            let at = (step >> 8) as usize % 2000;
            match step % 9 {
                0 => self.bytes[at..at + 8].copy_from_slice(&(!u64::from(step)).to_le_bytes()),
                1 => self.bytes[at..at + at / 2].fill(step as u8),
                2 => self.bytes.copy_within(at..at + at / 2, at / 3),
                3 => self.floats = (step as f32, self.floats.1 + f64::from(step)),
                4 => self.words.extend((0..at).map(|it| it as u16 ^ step as u16)),
                5 => self.words = self.words.split_off(self.words.len() / 2),
                6 => _ = self.texts.remove(&(step % 50)),
                _ => {
                    _ = self
                        .texts
                        .insert(step % 50, step.to_string().repeat(at % 20))
                }
            }
        }
        if ballast > 0 {
            self.ballast = Vec::with_capacity(ballast as usize);
        }
        let texts = self.texts.values().flat_map(|text| text.bytes());
        let bytes = self.bytes.into_iter().chain(texts).map(u64::from);
        let rest = [
            self.floats.0.to_bits().into(),
            self.floats.1.to_bits(),
            self.ballast.capacity() as u64,
        ];
        (bytes
            .chain(self.words.iter().map(|&it| it.into()))
            .chain(rest))
        .fold(0, |digest, each| digest.wrapping_mul(1_000_003) ^ each)
    }
}

#[call]
pub fn stir(_: &Context, steps: Vec<u32>, ballast: u32, ending: Ending) -> Result<u64> {
    static POT: Mutex<Pot> = Mutex::new(Pot::EMPTY);
    let mut pot = POT.lock().unwrap();
    ending.with(pot.stir(&steps, ballast))
}
