#!/usr/bin/env bash
# Installs Worldkeep outside the checkout as a user would, and plays a new game with it.
#
#   scripts/test-install.sh [git] [package]     both, unless one is named
#
# What is installed is the working tree, as git would commit it. Builds are unoptimised, and share
# target/install between runs.
set -euo pipefail
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
source "$root/scripts/wasm-env.sh"
export CARGO_TARGET_DIR=$root/target/install
# A package has no workspace to take this from, and both installs should share their dependencies.
export CARGO_PROFILE_DEV_DEBUG=false
unset WORLDKEEP_KEYS WORLDKEEP_NODES WORLDKEEP_TOKEN WORLDKEEP_CA

patience_seconds=600
work=$(mktemp -d)
# Cargo names its copies of a repository after the directory, so these can be told from any others.
repository=$work/worldkeep-install-test-$$
dev_pid=
bot_pids=()

stop_dev() {
    if [ -n "$dev_pid" ]; then
        kill "$dev_pid" 2>/dev/null || true
        wait "$dev_pid" || true
        dev_pid=
    fi
}

clean_up() {
    ((${#bot_pids[@]} == 0)) || kill "${bot_pids[@]}" 2>/dev/null || true
    stop_dev
    rm -rf "$work" "${CARGO_HOME:-$HOME/.cargo}"/git/{db,checkouts}/"${repository##*/}"-*
}
trap clean_up EXIT

step() { printf '\n== %s\n' "$*" >&2; }

fail() {
    echo "FAILED: $*" >&2
    exit 1
}

# Repeats a command until it succeeds, for as long as `worldkeep dev` is running.
eventually() {
    local deadline=$((SECONDS + patience_seconds))
    until "$@" >"$work/attempt.log" 2>&1; do
        if ! kill -0 "$dev_pid" 2>/dev/null || ((SECONDS > deadline)); then
            cat "$work/dev.log" "$work/attempt.log" >&2
            fail "$*"
        fi
        sleep 0.5
    done
}

commit_working_tree() {
    mkdir "$repository"
    (cd "$root" && git ls-files -z --cached --others --exclude-standard | while IFS= read -rd '' file; do
        [ ! -e "$file" ] || printf '%s\0' "$file"
    done | tar --null -cf - -T -) | tar -xf - -C "$repository"
    (cd "$repository" && cargo update --quiet --workspace)
    git -C "$repository" init --quiet
    git -C "$repository" add --all
    git -C "$repository" -c user.name=test -c user.email=test@example.com -c commit.gpgsign=false \
        commit --quiet --message "The working tree"
}

pack_typescript_sdk() {
    (cd "$repository/sdks/typescript" && npm ci --silent && npm pack --silent --pack-destination "$work")
    # The pattern that names the client's package must not match this one.
    mkdir "$work/logic"
    (cd "$repository/sdks/typescript-logic" && npm ci --silent && npm pack --silent --pack-destination "$work/logic")
}

install_from_git() {
    # Cargo takes its git checkouts for unchanging, so it would install the last run's build.
    (cd "$repository" && cargo clean --quiet --workspace)
    cargo install --quiet --debug --locked --root . --git "file://$repository" worldkeep \
        --config 'profile.dev.opt-level=0' --config 'profile.dev.package."*".opt-level=0'
}

# The unpacked packages stand in for the registry, for the program and for the game alike.
install_from_package() {
    local selected=() manifest package name
    for manifest in "$repository"/{crates,engine,server}/*/Cargo.toml; do
        grep -q '^publish = false' "$manifest" ||
            selected+=(--package "$(sed -n '/^name = /{s/^name = "\(.*\)"/\1/p;q;}' "$manifest")")
    done
    (cd "$repository" && cargo package --quiet --no-verify --exclude-lockfile \
        --target-dir "$work/packaged" "${selected[@]}")
    mkdir packages .cargo
    echo '[patch.crates-io]' >.cargo/config.toml
    for package in "$work"/packaged/package/*.crate; do
        name=$(basename "${package%-*}")
        mkdir "packages/$name"
        tar -xmzf "$package" -C "packages/$name" --strip-components 1
        [ "$name" = worldkeep ] || echo "$name.path = \"packages/$name\"" >>.cargo/config.toml
    done
    cargo install --quiet --debug --root . --path packages/worldkeep 2> >(grep -v 'patch' >&2)
}

play_in_rust() {
    local client
    client=$(sed -n 's/^worldkeep-module = //p' Cargo.toml)
    mkdir -p ../player/src
    printf '[package]\nname = "player"\nedition = "2024"\n[dependencies]\nworldkeep-client = %s\n' \
        "$client" >../player/Cargo.toml
    worldkeep generate rust --out ../player/src/bindings.rs
    cp "$root/scripts/test-install-player.rs" ../player/src/main.rs
    local arguments=("$(worldkeep token rust)" "$(head -n 1 .worldkeep/nodes)")
    (cd ../player && cargo run --quiet -- "${arguments[@]}")
}

start_dev() {
    worldkeep dev --port 0 >"$work/dev.log" 2>&1 &
    dev_pid=$!
}

build_bot() {
    local tools=$repository/sdks/typescript/node_modules
    cp "$root/examples/cards/bot.ts" .
    echo '{"private": true, "type": "module"}' >package.json
    npm install --silent "$work"/worldkeep-*.tgz
    worldkeep generate typescript --out bindings.ts
    "$tools/.bin/tsc" --strict --module nodenext --typeRoots "$tools/@types" --types node bot.ts
}

# Follows docs/guide/tutorial.md: a first release, a migration on save, and two bots that play a game.
play_tutorial() {
    worldkeep new cards
    cd cards
    cp "$root/examples/cards/src/first_release.rs" src/lib.rs
    start_dev
    eventually worldkeep call join '{"name": "Ada"}' --as Ada
    worldkeep call join '{"name": "Bo"}' --as Bo
    cp "$root"/examples/cards/src/*.rs src
    eventually worldkeep query 'SELECT * FROM card'

    build_bot
    local name nodes
    read -rd '' -a nodes <.worldkeep/nodes || true
    for name in Ada Bo; do
        node bot.js "$(worldkeep token $name)" "${nodes[@]}" >"$name.log" &
        bot_pids+=($!)
    done
    eventually grep 'has won 1 and lost 0' Ada.log
    eventually grep 'Ada: Here is my' Bo.log
    wait "${bot_pids[0]}"
    wait "${bot_pids[1]}"
    bot_pids=()
    cat Ada.log
    stop_dev
    cd ..
}

play_new_game() {
    worldkeep new mines
    cd mines
    ! grep -F "$root" Cargo.toml || fail "the new game depends on the checkout"
    cargo test --quiet

    start_dev
    eventually worldkeep query 'SELECT * FROM miner'
    worldkeep call join '{"name": "Ann"}' --as ann
    worldkeep call dig --as ann
    play_in_rust
    stop_dev
    cd ..
}

# Only Node and the installed program are at hand.
play_typescript_game() {
    local rust_free=$PWD/bin:$PWD/node-only:/usr/bin:/bin
    mkdir node-only
    ln -s "$(command -v node)" "$(command -v npm)" node-only
    local -x PATH=$rust_free
    worldkeep new quarry --typescript --package "$work"/logic/*.tgz
    cd quarry
    ! grep -F "$root" package.json || fail "the new game depends on the checkout"
    npm install --silent --no-audit --no-fund
    npm test

    start_dev
    eventually worldkeep call join '{"name": "Ann"}' --as ann
    sed -i 's/1 + cx.randomBelow(10)/4711/' src/game.ts
    eventually awk '/^Built and published/ { builds++ } END { exit builds < 2 }' "$work/dev.log"
    grep '^Built and published' "$work/dev.log"
    worldkeep call dig --as ann | grep 4711
    worldkeep publish
    worldkeep generate typescript . | grep 'interface Miner'
    stop_dev
    cd ..
}

sources=("$@")
((${#sources[@]})) || sources=(git package)
for source in "${sources[@]}"; do
    [[ $source == git || $source == package ]] || fail "'$source' is neither git nor package"
done

step "Packing the npm packages"
commit_working_tree
pack_typescript_sdk
for source in "${sources[@]}"; do
    step "Installing from $source"
    mkdir "$work/$source"
    cd "$work/$source"
    export PATH=$PWD/bin:$PATH
    "install_from_$source"
    step "Playing a new game"
    play_new_game
    step "Playing a new game in TypeScript"
    play_typescript_game
    step "Following the tutorial"
    play_tutorial
done
step "Passed: ${sources[*]}"
