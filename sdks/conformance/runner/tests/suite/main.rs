//! Holds the Rust client to the suite. `npm run conformance` does the same for TypeScript.

mod blocking;
mod csharp;
mod wide_rows;

use std::process::Command;

#[test]
fn the_rust_client_conforms() {
    let mut runner = Command::new(env!("CARGO_BIN_EXE_worldkeep-conformance"));
    let status = runner.arg(env!("CARGO_BIN_EXE_rust-adapter")).status();
    assert!(status.unwrap().success());
}

#[test]
fn a_program_that_waits_for_its_calls_conforms() {
    let mut runner = Command::new(env!("CARGO_BIN_EXE_worldkeep-conformance"));
    let adapter = [env!("CARGO_BIN_EXE_rust-adapter"), "blocking"];
    assert!(runner.args(adapter).status().unwrap().success());
}
