//! Which of the game's own lines each place in a module's code belongs to. Games do not use this.
//!
//! The build writes it in place of the compiler's debugging information, which is many times the size
//! of the code and takes milliseconds to search.

use worldkeep_schema::Codec;

/// The name of the custom section that holds a [`LineMap`].
pub const SECTION: &str = "worldkeep_lines";

#[derive(Clone, Debug, Default, Codec)]
pub struct LineMap {
    /// The length of the code section. Another shows that a tool has changed the code since.
    pub code_bytes: u32,
    /// Of functions and files.
    pub names: Vec<String>,
    pub frames: Vec<Frame>,
    /// By function number, in order.
    pub functions: Vec<(u32, Vec<Stretch>)>,
}

/// One line of a function, which may have been inlined into another.
#[derive(Clone, Copy, Debug, Codec, Eq, Hash, PartialEq)]
pub struct Frame {
    pub function: u32,
    pub file: u32,
    /// 0 if the compiler has merged several.
    pub line: u32,
    pub caller: FrameId,
}

/// Counts from 1, and 0 is none.
pub type FrameId = u32;

/// The code from this offset in a function's body up to the next stretch.
#[derive(Clone, Copy, Debug, Codec)]
pub struct Stretch {
    pub start: u32,
    pub frame: FrameId,
}
