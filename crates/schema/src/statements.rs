//! What a publisher can state about a module. Each travels as a name among the publish's consents.
//!
//! A plan's last line never asks for one, so a script that grants every consent states nothing.

/// `worldkeep rollback` found the module in the log, as the one before the running one.
pub const PREVIOUS_MODULE: &str = "previous-module";
/// `worldkeep dev` runs the world. It counts only if it came with the publish that began the ledger of names.
pub const DEVELOPMENT: &str = "development-world";

/// What comes back at this path, as in `hero.pet.name`, means what it did before.
pub fn same(path: &str) -> String {
    format!("same:{path}")
}

/// What comes back at this path is what an earlier Worldkeep renamed to `present_name`.
pub fn renamed(path: &str, present_name: &str) -> String {
    format!("renamed:{path}:{present_name}")
}
