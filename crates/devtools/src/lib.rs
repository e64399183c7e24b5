//! The work behind `worldkeep new` and `worldkeep dev`, and the building of modules.

mod build;
mod dev;
mod lines;
mod new;
mod script_inputs;
mod script_outputs;
mod sdk;
mod statics;
mod test_game;
mod typescript;
mod watched;

pub use build::{BuildError, build_module, check_is_game};
pub use dev::{DevWorld, PublishFailure, dev};
pub use new::{NewError, new_game, new_typescript_game};
pub use sdk::Sdk;
#[doc(hidden)]
pub use test_game::test_game;
