//! What a search asks for.

use worldkeep_query::{Order, Selection};

/// All the rows that any of the selections has, or the first so many.
#[derive(Clone, Eq, Hash, PartialEq)]
pub struct Search {
    pub selections: Vec<Selection>,
    pub first: Option<(Order, usize)>,
}
