//! Finds parts of secrets, as in an error that quotes a key and cuts it short.
//!
//! Many keys begin with something public, which honest answers repeat. Removing that would spoil them.

use std::ops::Range;

pub(super) const PART_BYTES_MIN: usize = 12;
/// Wherever a part lies in a text, it covers one of the text's blocks of this size.
const BLOCK_BYTES: usize = PART_BYTES_MIN / 2;
/// Words such as `sk_live_` or `github_pat_` name a kind of key. More words are a passphrase.
const LABEL_BYTES_MAX: usize = 16;

type Block = [u8; BLOCK_BYTES];

/// One spelling of a secret.
pub(super) struct Spelling<'a> {
    name: &'a str,
    text: Vec<u8>,
    part_bytes_min: usize,
    /// How much of its start is public. `None` for an encoding, which leaves that start out.
    public_bytes: Option<usize>,
}

impl<'a> Spelling<'a> {
    pub fn plain(name: &'a str, text: Vec<u8>, public_bytes: usize) -> Self {
        Spelling {
            name,
            text,
            part_bytes_min: PART_BYTES_MIN,
            public_bytes: Some(public_bytes),
        }
    }

    /// `part_bytes_min` is how many of its digits the shortest part decides.
    pub fn encoded(name: &'a str, text: Vec<u8>, part_bytes_min: usize) -> Self {
        Spelling {
            name,
            text,
            part_bytes_min,
            public_bytes: None,
        }
    }

    /// `next` follows the part in the answer. Two tokens of one account often begin alike, as a
    /// secret key and its publishable one do. Unlike a quotation, the other token then goes on.
    fn is_given_away_by(&self, part: Range<usize>, next: Option<&u8>) -> bool {
        let goes_on = next.is_some_and(|it| it.is_ascii_alphanumeric() || b"-_+/".contains(it));
        let is_public = |public: usize| {
            let is_in_first_half = part.end <= public.midpoint(self.text.len());
            part.end <= public || (part.start <= public && is_in_first_half && goes_on)
        };
        part.len() >= self.part_bytes_min && !self.public_bytes.is_some_and(is_public)
    }
}

pub(super) struct Parts<'a> {
    spellings: Vec<Spelling<'a>>,
    /// Sorted. Each has the number of its spelling, and its position there.
    blocks: Vec<(Block, usize, usize)>,
}

impl<'a> Parts<'a> {
    pub fn of(spellings: Vec<Spelling<'a>>) -> Self {
        let mut blocks = Vec::new();
        for (number, spelling) in spellings.iter().enumerate() {
            let windows = spelling.text.array_windows().enumerate();
            blocks.extend(windows.map(|(at, block)| (*block, number, at)));
        }
        blocks.sort_unstable_by_key(|it| key(&it.0));
        Parts { spellings, blocks }
    }

    /// Returns each part's place, and its secret's name.
    pub fn find(&self, text: &[u8]) -> Vec<(Range<usize>, &'a str)> {
        let mut found = Vec::new();
        for (here, block) in (0..).step_by(BLOCK_BYTES).zip(text.as_chunks().0) {
            let first = self.blocks.partition_point(|it| key(&it.0) < key(block));
            for &(_, number, at) in self.blocks[first..].iter().take_while(|it| it.0 == *block) {
                let spelling = &self.spellings[number];
                let (start, rest) = spelling.text.split_at(at);
                let before = common(
                    text[..here].iter().rev().take(BLOCK_BYTES),
                    start.iter().rev(),
                );
                // The block before has found this part already.
                if before == BLOCK_BYTES {
                    continue;
                }
                let after = common(text[here..].iter(), rest.iter());
                if spelling.is_given_away_by(at - before..at + after, text.get(here + after)) {
                    found.push((here - before..here + after, spelling.name));
                }
            }
        }
        found
    }
}

fn key(&[a, b, c, d, e, f]: &Block) -> u64 {
    u64::from_le_bytes([a, b, c, d, e, f, 0, 0])
}

fn common<'a>(one: impl Iterator<Item = &'a u8>, other: impl Iterator<Item = &'a u8>) -> usize {
    one.zip(other).take_while(|(a, b)| a == b).count()
}

/// How much of a secret's start is no secret: all of a JWT but its signature, the ID in `ID:KEY`
/// or `ID|KEY`, or labels and numbers as in `xoxb-123456789012-KEY`.
pub(super) fn public_bytes(secret: &str) -> usize {
    let leaves_a_key = |start: usize| secret.len() >= start + PART_BYTES_MIN;
    let is_id = |id: &str| {
        id.chars()
            .all(|it| it.is_alphanumeric() || "-_.@".contains(it))
    };
    let mark = match secret.starts_with("eyJ") && secret.matches('.').count() == 2 {
        true => secret.rfind('.'),
        false => secret.find([':', '|']).filter(|&at| is_id(&secret[..at])),
    };
    if let Some(at) = mark.filter(|at| leaves_a_key(at + 1)) {
        return at + 1;
    }
    let mut length = 0;
    for word in secret.split([' ', '-', '_', '.', '/']) {
        let end = length + word.len() + 1;
        let letters = word.trim_end_matches(|it: char| it.is_ascii_digit());
        let is_label = end <= LABEL_BYTES_MAX && letters.bytes().all(|it| it.is_ascii_lowercase());
        if !(leaves_a_key(end) && (letters.is_empty() || is_label)) {
            break;
        }
        length = end;
    }
    length
}
