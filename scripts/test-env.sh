# Sourced from the repository's root by the suites, so that they all share one build.

source scripts/wasm-env.sh
source scripts/side-by-side.sh
programs=$target/debug
export CARGO_BUILD_JOBS=${CARGO_BUILD_JOBS:-$cores}

# Any other choice of packages gives their dependencies other features, and so builds them again.
workspace=(--workspace --all-features)

# Builds what the suites run, and any targets that the arguments name. It does nothing if a script
# that called this one has built them.
build_programs() {
    [ -z "${WORLDKEEP_TEST_GAMES:-}" ] || return 0
    # The example also brings in the features that only tests ask for.
    cargo build "${workspace[@]}" --lib --example trace "$@" \
        --bin worldkeep --bin=emberfall{,-writer-bench} --bin={worldkeep-conformance,rust-adapter,compare-sdk} --bin promises-check
    export WORLDKEEP_BIN=$programs/worldkeep WORLDKEEP_TEST_GAMES=$target/test-games
    mkdir -p "$WORLDKEEP_TEST_GAMES"
    rm -f "$WORLDKEEP_TEST_GAMES"/*.wasm
}
