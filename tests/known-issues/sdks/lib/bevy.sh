# A shop, and a Bevy game on the multi-threaded executor, as with `DefaultPlugins`. Source it from the root of a checkout.
manifest() {
    mkdir -p "$1/src" && touch "$1/src/main.rs" && cp "$2/sdks/bevy/Cargo.lock" "$1" && cat >"$1/Cargo.toml" <<TOML
[package]
name = "$(basename "$0")"
edition = "2024"
[workspace]
[dependencies]
bevy_app = { version = "0.20", default-features = false, features = ["std"] }
bevy_ecs = { version = "0.20", default-features = false, features = ["std", "multi_threaded"] }
worldkeep-bevy = { path = "$2/sdks/bevy" }
worldkeep-client = { path = "$2/crates/client" }
[profile.dev]
debug = false
TOML
}
if [ -z "${HAS_OWN_NETWORK:-}" ]; then
    crate=$(mktemp -d) && manifest "$crate" "$PWD" && cargo fetch --quiet --manifest-path "$crate/Cargo.toml"
    rm -rf "$crate"
fi
source "$(dirname "${BASH_SOURCE[0]}")/world.sh" || exit 2
game shop <<'RUST'
use worldkeep_module::prelude::*;
#[table(public)]
pub struct Sale { #[key] pub order: u64 }
#[call]
pub fn buy(cx: &Context, order: u64) { cx.insert(&Sale { order }); }
module! { tables: [Sale], calls: [Buy] }
RUST
start shop

# Runs the game on standard input until it dies, and then again from its save.
judge_game() {
    manifest app "$checkout" && cat >app/src/main.rs && "$WORLDKEEP" generate rust shop --out app/src/bindings.rs 2>/dev/null &&
        cargo build --quiet --manifest-path app/Cargo.toml || exit
    local app=$CARGO_TARGET_DIR/debug/$(basename "$0")
    export TOKEN=$(token ann)
    CRASH=1 "$app" >ledger
    [ $? = 9 ] && "$app" >>ledger || exit
    [ "$("$WORLDKEEP" export sale 2>/dev/null | grep -c '[123]')" = 3 ] || exit
    echo "expected: the world has 3 sales, and the ledger has: 1 committed,2 committed,3 committed"
    echo "got:      the world has 3 sales, and the ledger has: $(paste -sd, ledger)"
    judge "a saved purchase ran, and its outcome was never reported" "all purchases were reported" grep -q '2 committed' ledger
}
