//! A format level names all that nodes may store, and send to each other.
//!
//! A world's level is in its log, and a program writes nothing that is newer than that. So nodes of
//! two releases serve side by side until an operator raises it. `docs/internals/format-levels.md`
//! says how to add one.

/// The level of every world that has not been raised, and of those that earlier releases left.
pub const FIRST_FORMAT_LEVEL: u32 = 5;

/// It is kept as text, so that a test can make a program of the next level by editing a copy of this one.
static PROGRAM_LEVEL: [u8; 26] = *b"worldkeep format level 006";

/// The highest level that this program can run.
pub fn format_level_max() -> u32 {
    let [.., hundreds, tens, ones] = *std::hint::black_box(&PROGRAM_LEVEL);
    ([hundreds, tens, ones].iter()).fold(0, |level, digit| 10 * level + u32::from(digit - b'0'))
}

/// A world is beyond a program.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
#[error(
    "the world is at format level {level}, and this program runs levels up to {level_max}; \
     install the release that the world was upgraded to"
)]
pub struct NewerFormat {
    pub level: u32,
    pub level_max: u32,
}

impl NewerFormat {
    pub fn check(level: u32, level_max: u32) -> Result<(), Self> {
        (level <= level_max)
            .then_some(())
            .ok_or(Self { level, level_max })
    }
}
