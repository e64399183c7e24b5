//! How a client says which history it has seen.

use worldkeep_schema::{Codec, Offset};

/// The latest term and offset that a copy of the world has seen. A term has random bits, so it
/// names all that came before it, while offsets repeat when a world goes back to a snapshot.
#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub struct HistoryMark {
    pub term: u64,
    pub offset: Offset,
}
