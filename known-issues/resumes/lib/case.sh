# Shared set-up. Source it from the root of a checkout, with $WORLDKEEP set and $lib naming this folder.
set -u
checkout=$PWD
work=$(mktemp -d)
started=()
verdict="ERROR: the set-up failed"
finish() {
    for pid in "${started[@]}"; do kill -CONT "$pid" 2>/dev/null; kill "$pid" 2>/dev/null; done
    for pid in "${started[@]}"; do wait "$pid" 2>/dev/null; done
    cd "$checkout" && rm -rf "$work"
    echo "$verdict"
    case $verdict in PASS*) exit 0 ;; FAIL*) exit 1 ;; *) exit 2 ;; esac
}
trap finish EXIT
WORLDKEEP=$(realpath "$(command -v "${WORLDKEEP:?set WORLDKEEP to the program}")") || exit
export WORLDKEEP CONTROL=${CONTROL:-0} CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-$work/target}
export CARGO_PROFILE_DEV_DEBUG=0 CARGO_PROFILE_RELEASE_DEBUG=0
unset WORLDKEEP_NODES WORLDKEEP_TOKEN WORLDKEEP_KEYS
source scripts/wasm-env.sh
cd "$work" || exit

# Writes the crate $1, with its source from standard input.
game() {
    mkdir -p "$1/src" && cat >"$1/src/lib.rs" && cp "$checkout/Cargo.lock" "$1"
    printf '[package]\nname = "%s"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n[dependencies]\nworldkeep-module = { path = "%s/crates/module" }\n' \
        "$1" "$checkout" >"$1/Cargo.toml"
}

# Starts three voters on free ports (or from $PORT on), and publishes the crate $1. Further words go to `worldkeep cluster`.
start() {
    local crate=$1
    shift
    "$WORLDKEEP" cluster --dir world --port "${PORT:-0}" "$@" >cluster.log 2>&1 &
    started+=($!)
    for _ in $(seq 300); do grep -q '^Serving' cluster.log && break; sleep 0.2; done
    grep -q '^Serving' cluster.log || { cat cluster.log; exit; }
    WORLDKEEP_NODES=$(paste -sd, world/nodes)
    export WORLDKEEP_NODES WORLDKEEP_KEYS=$work/world/keys
    "$WORLDKEEP" publish "$crate" >publish.log 2>&1 || { cat publish.log; exit; }
}


# Builds a copy of the TypeScript SDK, and makes it importable as "worldkeep".
sdk() {
    mkdir sdk node_modules
    cp -r "$checkout"/sdks/typescript/{package.json,package-lock.json,tsconfig.json,src} sdk/
    (cd sdk && npm ci --no-audit --no-fund && npm run build) >sdk.log 2>&1 || { cat sdk.log; exit; }
    ln -s ../sdk node_modules/worldkeep
}

# Runs a command whose last line of output is the verdict.
judge_by() {
    timeout 150 "$@" >check.log 2>&1
    if tail -n 1 check.log | grep -qE '^(PASS|FAIL)'; then
        head -n -1 check.log
        verdict=$(tail -n 1 check.log)
    else
        cat check.log
    fi
}

# The same for the JavaScript on standard input.
judge() {
    echo '{"type": "module"}' >package.json
    cp "$lib/common.js" .
    cat >check.js
    judge_by node check.js
}

# Prints $1 ports: from $PORT on, or free ones.
ports() {
    if [ -n "${PORT:-}" ]; then seq "$PORT" $((PORT + $1 - 1)); return; fi
    python3 -c 'import socket, sys; s = [socket.create_server(("127.0.0.1", 0)) for _ in range(int(sys.argv[1]))]; print(*(x.getsockname()[1] for x in s))' "$1"
}

# Writes the files of three voters. ${port[@]} are their client and peer ports, and four spare ones.
init() {
    "$WORLDKEEP" init world >/dev/null || exit
    port=($(ports 10))
    local voter
    for voter in 0 1 2; do
        sed -i "s/:740$voter\b/:${port[voter]}/; s/:750$voter\b/:${port[voter + 3]}/" world/voter?.toml world/nodes
    done
    sed -i '0,/^tls = "auto"/s//tls = "auto"\nthreads = 1/' world/voter?.toml
}

# Starts the voters of `init`, and publishes the crate $1.
start_voters() {
    local voter
    for voter in 1 2 3; do
        "$WORLDKEEP" node world/voter$voter.toml >voter$voter.log 2>&1 &
        started+=($!)
    done
    WORLDKEEP_NODES=$(paste -sd, world/nodes)
    export WORLDKEEP_NODES WORLDKEEP_KEYS=$work/world/keys
    for _ in $(seq 20); do sleep 0.5; "$WORLDKEEP" found >found.log 2>&1 && break; done
    "$WORLDKEEP" publish "$1" >publish.log 2>&1 || { cat publish.log voter1.log; exit; }
}

