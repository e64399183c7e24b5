# Sourced from the repository's root. Puts a Rust in PATH that has the standard libraries of Windows and
# macOS, and installs it from conda-forge if need be.

toolchain=${XDG_CACHE_HOME:-$HOME/.cache}/worldkeep/other-systems-toolchain
[ -x "$toolchain/bin/cargo" ] || micromamba create --yes --quiet --prefix "$toolchain" --channel conda-forge \
    rust{,-src,-std-x86_64-pc-windows-msvc,-std-aarch64-apple-darwin}=1.96.0 >&2
export PATH=$toolchain/bin:$PATH CARGO_INCREMENTAL=0 CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-$PWD/target}/other-systems
