//! The work behind `worldkeep new`, `worldkeep build` and `worldkeep dev`.

mod build;

pub use build::{BuildError, build_module};
