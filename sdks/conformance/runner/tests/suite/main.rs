//! Holds the Rust client to the suite. `npm run conformance` does the same for TypeScript.

mod blocking;

use std::path::Path;
use std::process::Command;
use worldkeep_conformance_module::MODULE;
use worldkeep_logic::{Compiler, NativeCompiler, native_module};

#[test]
fn the_rust_client_conforms() {
    let mut runner = Command::new(env!("CARGO_BIN_EXE_worldkeep-conformance"));
    let status = runner.arg(env!("CARGO_BIN_EXE_rust-adapter")).status();
    assert!(status.unwrap().success());
}

/// `UPDATE_BINDINGS=1` rewrites them.
#[test]
fn the_adapters_have_current_bindings() {
    let logic = NativeCompiler::new()
        .with(&MODULE)
        .compile(&native_module(&MODULE))
        .unwrap();
    let schema = &logic.description().schema;
    for (path, text) in [
        (
            "src/bin/rust-adapter/bindings.rs",
            worldkeep_codegen::rust(schema),
        ),
        (
            "../../typescript/test/generated/conformance.ts",
            worldkeep_codegen::typescript(schema),
        ),
    ] {
        let (path, text) = (
            Path::new(env!("CARGO_MANIFEST_DIR")).join(path),
            text.unwrap(),
        );
        if std::env::var_os("UPDATE_BINDINGS").is_some() {
            std::fs::write(&path, &text).unwrap();
        }
        assert_eq!(
            std::fs::read_to_string(&path).unwrap().replace('\r', ""),
            text
        );
    }
}
