mod build;
mod dev;
mod new;
/// The new game's own tests run here too.
#[path = "../../template/lib.rs"]
mod template;
