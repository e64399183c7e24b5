//! Damage that is aimed at one entry, so that a test can harm every disk and still lose nothing.

use super::{Directory, MemoryDisk};
use crate::index::Slot;
use crate::segment::{self, Scanner};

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
        let slots = groups
            .iter()
            .flatten()
            .filter_map(|it| Slot::of(number, it));
        let slots = Vec::from_iter(slots);
        let pairs = slots.windows(2).filter(|pair| {
            pair[0].position == pair[1].position.presumed_predecessor()
                && allowed(pair[0].position.index)
        });
        let slot = random.choice(Vec::from_iter(pairs))?[0];
        // A bad length would cost the rest of the group.
        let place = slot.offset + random.u64(8..u64::from(slot.record_bytes));
        self.tamper(&name, |content| content[place as usize] ^= 4);
        Some(())
    }
}
