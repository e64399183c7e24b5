//! A module that is an engine for another language, with a game already started in it. Games do not use this.
//!
//! Such a module ends with the custom section [`SECTION`]. Each of its entries starts from the memory
//! that the section describes, so none finds anything that an earlier one wrote. Its `reserve` must
//! therefore write nothing. The rest of the module is the same for every game, and is compiled once.
//!
//! The section holds the memory's number of pages. Pieces follow, each an address, a length and that
//! many bytes, to be written over the engine's own data. Every number has four bytes, the lowest first.

pub const SECTION: &str = "worldkeep_image";

/// A custom section before the image, with one byte that counts the engine's revisions. The engine of
/// 0.4.0 has none. A digest could not tell that engine, since each studio compiled its own.
pub const REVISION_SECTION: &str = "worldkeep_engine_revision";

/// An optional export, `() -> address << 32 | length`, which the host calls after an entry has failed.
/// Its text has a line for each of the game's functions that were running, the innermost first: the
/// function, its file and a line number, with tabs between them.
pub const TRACE: &str = "worldkeep_v1_trace";
