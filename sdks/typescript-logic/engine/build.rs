//! Compiles QuickJS, with the changes in `patches/`, together with `internals.c`.
//!
//! `rquickjs-sys` supplies the source, the bindings and a C library. It also compiles the source, but
//! cannot add to a file of it. The linker takes every symbol from this build, and so none from that one.

mod patches;

use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

/// For locals that have an address, which include every JavaScript function's variables.
const STACK_BYTES: usize = 1 << 20;

fn main() {
    let bindings = directory_of("rquickjs-sys");
    let quickjs = bindings.join("quickjs");
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo runs this"));
    for file in ["quickjs.c", "dtoa.c"] {
        let source = fs::read_to_string(quickjs.join(file)).expect("the crate has it");
        fs::write(out.join(file), patches::apply(file, source)).unwrap();
    }
    cc::Build::new()
        .file("internals.c")
        .file(out.join("dtoa.c"))
        .files(["libregexp.c", "libunicode.c"].map(|it| quickjs.join(it)))
        .file(bindings.join("wasm-shim/shim.c"))
        .includes([out, quickjs.clone()])
        .flag(system_headers(bindings.join("vendor/wasi-libc/include")))
        .flag(system_headers(bindings.join("wasm-shim/include")))
        .flags(["-mbulk-memory", "-mnontrapping-fptoint", "-msign-ext"])
        .flags(["-DNDEBUG", "-D_GNU_SOURCE", "-DEMSCRIPTEN"])
        .flags(["-DFE_DOWNWARD=0", "-DFE_UPWARD=0"])
        .warnings(false)
        .link_lib_modifier("+whole-archive")
        .compile("engine");
    println!("cargo::rustc-link-arg=-zstack-size={STACK_BYTES}");
    for input in [
        "internals.c",
        "owners.c",
        "lent.c",
        "constants.c",
        "hooks.h",
        "patches",
    ] {
        println!("cargo::rerun-if-changed={input}");
    }
}

fn system_headers(directory: PathBuf) -> String {
    format!("-isystem{}", directory.display())
}

fn directory_of(package: &str) -> PathBuf {
    let metadata = Command::new(env::var_os("CARGO").expect("Cargo runs this"))
        .args(["metadata", "--format-version=1", "--locked"])
        .output()
        .expect("Cargo runs");
    let metadata: serde_json::Value = serde_json::from_slice(&metadata.stdout)
        .unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&metadata.stderr)));
    let mut packages = metadata["packages"].as_array().into_iter().flatten();
    let found = packages.find(|it| it["name"] == package);
    let manifest = found.and_then(|it| it["manifest_path"].as_str());
    PathBuf::from(manifest.expect("it is a dependency")).with_file_name("")
}
