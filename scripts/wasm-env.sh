# Sourced by the project's scripts. Makes sure that some compiler can build for wasm32, and
# exports its path as WORLDKEEP_WASM_RUSTC. Pass that as RUSTC= to `cargo build --target`.

wasm_target=wasm32-unknown-unknown
wasm_conda_prefix="${XDG_CACHE_HOME:-$HOME/.cache}/worldkeep/wasm-toolchain"

builds_wasm() {
    local libraries
    libraries=$("$1" --print target-libdir --target "$wasm_target" 2>/dev/null) && [ -d "$libraries" ]
}

find_wasm_rustc() {
    local candidate
    for candidate in "${WORLDKEEP_WASM_RUSTC:-}" rustc "$wasm_conda_prefix/bin/rustc"; do
        if [ -n "$candidate" ] && builds_wasm "$candidate"; then
            WORLDKEEP_WASM_RUSTC=$(command -v "$candidate")
            export WORLDKEEP_WASM_RUSTC
            return 0
        fi
    done
    return 1
}

if ! find_wasm_rustc; then
    echo "Installing the $wasm_target target..." >&2
    { command -v rustup >/dev/null && rustup target add "$wasm_target" >&2; } ||
        { command -v micromamba >/dev/null && micromamba create --yes --quiet \
            --prefix "$wasm_conda_prefix" --channel conda-forge \
            rust=1.96.0 "rust-std-$wasm_target=1.96.0" >&2; } || true
    if ! find_wasm_rustc; then
        echo "Game logic is built for $wasm_target, which this Rust lacks." >&2
        echo "Run 'rustup target add $wasm_target', or install micromamba and try again." >&2
        exit 1
    fi
fi
