# Sourced by a script, which then runs in a network and a folder of its own. It exits with `$status`.
set -eu
# The nodes take their usual ports.
[ -n "${HAS_OWN_NETWORK:-}" ] || HAS_OWN_NETWORK=1 exec unshare --net sh -c 'ip link set lo up || exit 2; exec "$0"' "$0"
checkout=$PWD work=$(mktemp -d) status=2 started=()
finish() {
    # A crash would cause the same symptoms.
    for node in "${started[@]}"; do kill -0 "$node" || status=2; done
    [ ${#started[@]} = 0 ] || { kill -9 "${started[@]}"; wait "${started[@]}"; } 2>/dev/null || true
    cd "$checkout" && rm -rf "$work"
    exit $status
}
trap finish EXIT
worldkeep=$(realpath "$WORLDKEEP")
unset WORLDKEEP_NODES WORLDKEEP_TOKEN
source scripts/wasm-env.sh
export CARGO_NET_OFFLINE=true CARGO_TARGET_DIR=$work/target WORLDKEEP_KEYS=$work/world/keys
cd "$work"

# Writes the crate of a game, with its source from standard input.
game() {
    mkdir -p game/src
    cp "$checkout/Cargo.lock" game
    cat >game/src/lib.rs
    printf '%s\n' '[package]' 'name = "game"' 'edition = "2024"' '[workspace]' '[dependencies]' \
        "worldkeep-module = { path = \"$checkout/crates/module\" }" >game/Cargo.toml
}

retry() {
    for _ in $(seq 60); do
        "$@" >last.log 2>&1 && return
        sleep 0.5
    done
    cat last.log
    exit
}

# Starts every node of the folder `world`, and publishes the game.
start_world() {
    for node in world/*.toml; do
        "$worldkeep" node "$node" >"$node.log" 2>&1 &
        started+=($!)
    done
    retry "$worldkeep" found
    retry "$worldkeep" status
    LD_PRELOAD= "$worldkeep" publish game
}
