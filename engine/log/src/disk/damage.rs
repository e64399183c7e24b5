//! Damage that is aimed at one entry, so that a test can harm every disk and still lose nothing.

use super::{Directory, MemoryDisk};
use crate::segment::{self, Scanner};
use crate::stretch::Stretch;

impl MemoryDisk {
    /// Flips a bit in an entry whose index is `allowed`, if there is one. It spares entries whose
    /// loss would look like a torn write, or would hide where a term begins.
    pub fn flip_bit_in_entry(&self, seed: u64, allowed: impl Fn(u64) -> bool) -> Option<()> {
        let (directory, mut random) = (Directory(self.clone()), fastrand::Rng::with_seed(seed));
        let number = random.choice(directory.numbered(segment::PREFIX).ok()?)?;
        let name = segment::name(number);
        let (content, _) = directory.open(&name).ok()?.read_what_is_left().ok()?;
        let mut scanner = Scanner::new(number, 0, &content);
        let mut groups = Vec::from_iter(std::iter::from_fn(|| scanner.next_group()));
        groups.pop();
        let entries = groups
            .iter()
            .flatten()
            .filter_map(|it| Stretch::of(number, it, false));
        let entries = Vec::from_iter(entries);
        let pairs = entries.windows(2).filter(|pair| {
            pair[0].first == pair[1].first.presumed_predecessor() && allowed(pair[0].first.index)
        });
        let entry = random.choice(Vec::from_iter(pairs))?[0];
        // A bad length would cost the rest of the group.
        let place = entry.offset + random.u64(8..u64::from(entry.bytes));
        self.tamper(&name, |content| content[place as usize] ^= 4);
        Some(())
    }
}
