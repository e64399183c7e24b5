"""Three voters on loopback, a small game, and programs on the checkout's Rust and TypeScript SDKs. Run from a checkout's root."""

import fcntl
import hashlib
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

LIB, CHECKOUT, CONTROL = Path(__file__).resolve().parent, Path.cwd(), os.environ.get("CONTROL") == "1"
CACHE = Path(tempfile.gettempdir()).resolve() / f"worldkeep-clients-{hashlib.sha1(bytes(CHECKOUT)).hexdigest()[:8]}"
PROGRAM = os.path.abspath(shutil.which(os.environ.get("WORLDKEEP", "target/release/worldkeep")) or sys.exit(2))


def sh(*words, **options):
    done = subprocess.run([str(word) for word in words], capture_output=True, text=True, **options)
    if done.returncode:
        raise RuntimeError(f"{' '.join(map(str, words))}: {done.stdout[-1500:]} {done.stderr[-3000:]}")
    return done.stdout.strip()


def until(condition, seconds):
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(0.1)
    return result


def cargo(name, manifest, *words, **variables):
    folder = CACHE / name
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "Cargo.toml").write_text(
        f'[package]\nname = "{name}"\nedition = "2024"\n[workspace]\n{manifest}\n[profile.dev]\ndebug = false\nincremental = false\n[profile.release]\npanic = "abort"\nstrip = true\n'
    )
    shutil.copy(CHECKOUT / "Cargo.lock", folder)
    sh(
        "cargo",
        "build",
        "-q",
        "--offline",
        "--target-dir",
        CACHE / "target",
        *words,
        cwd=folder,
        env=os.environ | variables,
    )


class World:
    def __init__(self, folder):
        self.folder, self.nodes = folder, {}

    def build(self, source="shop.rs", releases=("first", "second")):
        """Builds each release as NAME.wasm, with its bindings as NAME.rs and NAME.js, and the TypeScript SDK."""
        rustc = sh("bash", "-c", 'source scripts/wasm-env.sh && echo "$WORLDKEEP_WASM_RUSTC"')
        sdk, features = CHECKOUT / "sdks/typescript", "".join(f"{it} = []\n" for it in releases)
        for release in releases:
            cargo(
                "game",
                f'[lib]\ncrate-type = ["cdylib"]\npath = "{LIB / source}"\n[features]\n{features}[dependencies]\nworldkeep-module = {{ path = "{CHECKOUT}/crates/module" }}',
                "--release",
                "--target",
                "wasm32-unknown-unknown",
                "--features",
                release,
                RUSTC=rustc,
            )
            module = shutil.copy(
                CACHE / "target/wasm32-unknown-unknown/release/game.wasm", self.folder / f"{release}.wasm"
            )
            sh(PROGRAM, "generate", "typescript", module, "--out", self.folder / f"{release}.ts")
            sh(PROGRAM, "generate", "rust", module, "--out", self.folder / "bindings")
            (self.folder / f"{release}.rs").write_text(
                "".join(line for line in open(self.folder / "bindings") if not line.startswith("#!"))
            )
        shutil.copy(sdk / "package.json", self.folder)
        (self.folder / "node_modules").symlink_to(sdk / "node_modules")
        sh(sdk / "node_modules/.bin/tsc", "-p", sdk, "--outDir", self.folder / "dist")
        sh(
            sdk / "node_modules/.bin/tsc",
            "--ignoreConfig",
            "--noCheck",
            "--target",
            "es2022",
            "--module",
            "nodenext",
            *[f"{it}.ts" for it in releases],
            cwd=self.folder,
        )

    def rust(self, source):
        """Builds a program, which may include the bindings. Returns the words that run it."""
        (self.folder / "main.rs").write_text("#![allow(unused)]\n" + source)
        cargo(
            "player",
            f'[[bin]]\nname = "player"\npath = "{self.folder}/main.rs"\n[dependencies]\nworldkeep-client = {{ path = "{CHECKOUT}/crates/client" }}',
        )
        return [shutil.copy(CACHE / "target/debug/player", self.folder / "player")]

    def javascript(self, source):
        (self.folder / "main.js").write_text(source)
        return ["node", self.folder / "main.js"]

    def start(self, release="first"):
        fcntl.flock(self.lock, fcntl.LOCK_UN)
        sh(PROGRAM, "init", self.folder / "world")
        sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(6)]
        ports = [it.getsockname()[1] for it in sockets]
        [it.close() for it in sockets]
        voters = ", ".join(f'{{ id = {n + 1}, address = "127.0.0.1:{ports[3 + n]}" }}' for n in range(3))
        for n in range(3):
            (self.folder / f"{n + 1}.toml").write_text(
                f'role = "voter"\nid = {n + 1}\ndata = "data{n + 1}"\nkeys = "world/keys"\n[clients]\nlisten = "127.0.0.1:{ports[n]}"\nthreads = 1\n'
                f'[peers]\nlisten = "127.0.0.1:{ports[3 + n]}"\nvoters = [{voters}]\n'
            )
            self.start_node(n + 1)
        self.urls = ",".join(f"ws://127.0.0.1:{port}" for port in ports[:3])
        self.environment = os.environ | {
            "WORLDKEEP_KEYS": str(self.folder / "world/keys"),
            "WORLDKEEP_NODES": self.urls.replace("ws://", ""),
        }
        until(lambda: all(socket.socket().connect_ex(("127.0.0.1", port)) == 0 for port in ports[:3]), 30)
        self.command("found")
        self.command("publish", self.folder / f"{release}.wasm")

    def start_node(self, node):
        self.nodes[node] = subprocess.Popen(
            [PROGRAM, "node", self.folder / f"{node}.toml"], stderr=open(self.folder / f"{node}.log", "a")
        )

    def command(self, *words):
        return sh(PROGRAM, *words, env=self.environment, timeout=100)

    def play(self, program, *arguments):
        """The program gets the nodes' URLs, and then these arguments."""
        return sh(*program, self.urls, *arguments, timeout=100, cwd=self.folder, env=self.environment)


def run(case):
    """Exits with 1 if `case` returns a complaint, 0 if it returns none, and 2 if it could not be set up."""
    CACHE.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory() as folder:
        world = World(Path(folder).resolve())
        world.lock = open(CACHE / "lock", "w")
        fcntl.flock(world.lock, fcntl.LOCK_EX)
        try:
            complaint = case(world)
        except Exception as problem:
            print(f"could not be set up: {type(problem).__name__} {problem}")
            sys.exit(2)
        finally:
            for node in world.nodes.values():
                node.kill(), node.wait()
    print(f"FAIL: {complaint}" if complaint else "PASS")
    sys.exit(1 if complaint else 0)
