"""Nodes, archives and clients as separate processes, in network and mount namespaces of the script's own.
Start scripts in a checkout's root, with $WORLDKEEP set."""

import datetime
import hashlib
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time

if not os.environ.get("CASE_HAS_NET"):
    if (
        not os.path.exists("crates/module/Cargo.toml")
        or subprocess.run(["unshare", "--net", "--mount", "true"]).returncode
    ):
        print("ERROR: needs a checkout's root as its directory, and `unshare --net --mount`")
        sys.exit(2)
    os.execvpe(
        "unshare",
        ["unshare", "--net", "--mount", sys.executable, "-B", "-u", *sys.argv],
        os.environ | {"CASE_HAS_NET": "1"},
    )
TARGET = os.path.join(tempfile.gettempdir(), "worldkeep-known-cases")
CONTROL, CHECKOUT, BASE, LIB = (
    os.environ.get("CONTROL") == "1",
    os.getcwd(),
    19100,
    os.path.dirname(os.path.abspath(__file__)),
)
WK = os.path.abspath(shutil.which(os.environ.get("WORLDKEEP", "target/release/worldkeep")) or sys.exit(2))
D, nodes, others, disks = tempfile.mkdtemp(prefix="case-"), {}, [], []
ENV = {k: v for k, v in os.environ.items() if not re.match("AWS_|WORLDKEEP_(TOKEN|CA|NODES)$|(?i:.*_proxy$)", k)} | {
    "WORLDKEEP_KEYS": f"{D}/w/keys"
}


def finish(status):
    for p in [*nodes.values(), *others]:
        p.kill()
        p.wait()
    for it in disks:
        subprocess.run(["umount", "-l", it])
    shutil.rmtree(D, ignore_errors=True)
    print(["PASS", "FAIL", "ERROR"][status], flush=True)
    os._exit(status)


def verdict(is_right):
    finish(0 if is_right else 1)


sys.excepthook = lambda *e: (sys.__excepthook__(*e), finish(2))
signal.signal(signal.SIGTERM, lambda *_: finish(2))
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def alive():
    return [n for n in list(nodes) if nodes[n].poll() is None]


def run(*a, timeout=120, env={}):
    """The result has `code`, `out`, `err` and `text`. A command that takes too long has the code 124."""
    env = ENV | {"WORLDKEEP_NODES": ",".join(f"127.0.0.1:{BASE + n}" for n in alive() or [1])} | env
    done = subprocess.Popen(
        [WK, *map(str, a)],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        env=env,
        cwd=D,
        stdin=subprocess.DEVNULL,
    )
    try:
        done.out, done.err = done.communicate(timeout=timeout)
        done.code = done.returncode
    except subprocess.TimeoutExpired:
        done.kill()
        done.out, done.err = done.communicate()
        done.code = 124
    done.text = (done.out + done.err).strip()
    return done


def wk(*a, **k):
    done = run(*a, **k)
    assert done.code == 0, (a, done.text)
    return done


wk("init", f"{D}/w")
tokens = {None: wk("token", "--admin").out.strip()}


def token(name):
    return tokens.get(name) or tokens.setdefault(name, wk("token", name).out.strip())


def start(n, voters, env={}, peers="", before=None):
    listed = ", ".join(f'{{ id = {v}, address = "127.0.0.1:{BASE + 100 + v}" }}' for v in voters)
    open(f"{D}/n{n}.toml", "w").write(
        f'role = "voter"\nid = {n}\ndata = "data{n}"\nkeys = "w/keys"\n[clients]\nlisten = "127.0.0.1:{BASE + n}"\nthreads = 1\n[peers]\nlisten = "127.0.0.1:{BASE + 100 + n}"\nvoters = [{listed}]\n{peers}\n'
    )
    nodes[n] = subprocess.Popen(
        [WK, "node", f"{D}/n{n}.toml", "--until-stdin-closes"],
        stdin=subprocess.PIPE,
        stderr=open(f"{D}/n{n}.log", "a"),
        env=ENV | env,
        preexec_fn=before,
    )


def kill(n, how=signal.SIGKILL):
    nodes[n].send_signal(how)
    nodes.pop(n).wait()


def api(n, path, body=None, timeout=30, who=None):
    c = http.client.HTTPConnection("127.0.0.1", BASE + n, timeout=timeout)
    try:
        c.request(
            "GET" if body is None else "POST",
            path,
            None if body is None else json.dumps(body),
            {"Authorization": f"Bearer {token(who)}"},
        )
        return json.loads(c.getresponse().read())
    except (OSError, ValueError, http.client.HTTPException):
        return {}
    finally:
        c.close()


def status(n):
    return api(n, "/v1/admin/status", timeout=2)


def call(name, *arguments, who=None):
    """Returns the commit's offset. It repeats a call only if that has surely not run."""
    for _ in range(300):
        answer = api(alive()[0], f"/v1/call/{name}", {"arguments": arguments}, who=who)
        if answer.get("outcome") == "committed":
            return answer["offset"]
        assert answer.get("code") in ("unavailable", "overloaded", "over_budget", "over_limit"), (name, answer)
        time.sleep(0.1)
    raise AssertionError((name, answer))


def until(test, seconds=40):
    end = time.time() + seconds
    while not (met := test()) and time.time() < end:
        time.sleep(0.05)
    return met


def serving(seconds=60):
    return until(
        lambda: all((s := status(n)).get("serving") and s.get("role") != "recovering" for n in alive()), seconds
    )


def build(source):
    """Returns the path of a module with this source."""
    source = "#![allow(unused)]\nuse worldkeep_module::prelude::*;\n" + source
    name = "g" + hashlib.sha256((CHECKOUT + source).encode()).hexdigest()[:12]
    crate = f"{TARGET}/games/{name}"
    if not os.path.exists(f"{crate}/Cargo.toml"):
        os.makedirs(f"{crate}/src", exist_ok=True)
        open(f"{crate}/src/lib.rs", "w").write(source)
        shutil.copy(f"{CHECKOUT}/Cargo.lock", crate)
        open(f"{crate}/Cargo.toml", "w").write(
            f'[package]\nname = "{name}"\nedition = "2024"\n[workspace]\n[lib]\ncrate-type = ["cdylib"]\n[dependencies]\nworldkeep-module = {{ path = "{CHECKOUT}/crates/module" }}\n[profile.release]\npanic = "abort"\nopt-level = 1\noverflow-checks = true\nstrip = true\n'
        )
    subprocess.run(
        [
            "bash",
            "-c",
            'source scripts/wasm-env.sh && RUSTC=$WORLDKEEP_WASM_RUSTC cargo build -q -j2 --release --target wasm32-unknown-unknown --manifest-path "$0/Cargo.toml" --target-dir "$1"',
            crate,
            TARGET,
        ],
        check=True,
        env=os.environ | {"CARGO_NET_OFFLINE": "true"},
    )
    return f"{TARGET}/wasm32-unknown-unknown/release/{name}.wasm"


def found(module, voters=(1,), **options):
    for n in voters:
        start(n, voters, **options)
    assert until(lambda: run("found").code == 0, 60), "no founding"
    assert serving()
    wk("publish", module)


CONFIG = ["--config", f"{D}/n1.toml"]


def once(place, *more, **k):
    return run("archive", place, "--once", *CONFIG, *more, **k)


def archiver(place, *more, env={}, wait=True):
    """Starts the command, and waits until it has caught up. `said()` gives its output."""
    log = f"{D}/archiver{len(others)}.log"
    p = subprocess.Popen(
        [WK, "archive", place, *CONFIG, *more],
        stdout=(f := open(log, "a")),
        stderr=f,
        stdin=subprocess.DEVNULL,
        env=ENV | env,
        cwd=D,
    )
    others.append(p)
    p.said = lambda: open(log).read().strip()
    assert not wait or until(lambda: "caught up at" in p.said() or p.poll() is not None, 60) and p.poll() is None, (
        p.said()
    )
    return p


def end_of(place):
    return int((re.search(r"^to offset (\d+)", run("archive", place, "--list").out, re.M) or [0, -1])[1])


def search(place, *a, **k):
    done = run("changes", "--backup", place, *a, **k)
    done.lines = [json.loads(it) for it in done.out.splitlines()]
    done.offsets = [it["offset"] for it in done.lines if it["cause"] != "publish"]
    return done


def utc(seconds=None):
    return datetime.datetime.fromtimestamp(seconds or time.time(), datetime.timezone.utc).strftime(
        "%Y-%m-%dT%H:%M:%S.%fZ"
    )


def data_files(folder, kind=""):
    return sorted(it for it in os.listdir(folder) if re.fullmatch(r"[-0-9a-f]+\.(log|image)", it) and it.endswith(kind))


def shim():
    """The settings for a process whose clock is moved; see clock.c."""
    if not os.path.exists(f"{D}/clock.so"):
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", f"{D}/clock.so", f"{LIB}/clock.c", "-ldl"], check=True)
    return {"LD_PRELOAD": f"{D}/clock.so"}


GAME = """
#[table(public)] pub struct Item { #[key] pub id: u32, #[index] pub owner: Identity, pub worth: u32 }
#[table] pub struct Terrain { #[key] pub id: u32, pub cells: Vec<u8> }
#[call] pub fn craft(cx: &Context, id: u32, worth: u32) { cx.upsert(&Item { id, owner: cx.caller(), worth }); }
#[call] pub fn melt(cx: &Context, id: u32) { cx.delete::<Item>(&id); }
#[call(admin)] pub fn dig(cx: &Context, fill: u8) { for id in 0..4 { cx.upsert(&Terrain { id, cells: vec![fill; 60_000] }); } }
module! { tables: [Item, Terrain], calls: [Craft, Melt, Dig] }
"""


def set_clock(name, seconds):
    """Returns the settings for a process whose wall clock is so far ahead. A later call moves that clock."""
    with open(f"{D}/clock-{name}", "r+" if os.path.exists(f"{D}/clock-{name}") else "w") as file:
        file.write(f"{seconds:<31}\n")
    return shim() | {"CLOCK_FILE": f"{D}/clock-{name}"}


def disk(size):
    """Returns a folder on a file system of its own."""
    os.mkdir(path := f"{D}/disk")
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", path], check=True)
    disks.append(path)
    return path


def build_client(module, source):
    """Returns the path of a program on the checkout's Rust SDK. It has the module's bindings as `game`."""
    wk("generate", "rust", module, "--out", f"{D}/bindings.rs")
    source = (
        "#![allow(unused)]\nmod game {\n"
        + "".join(it for it in open(f"{D}/bindings.rs") if not it.startswith("#!"))
        + "}\n"
        + source
    )
    name = "c" + hashlib.sha256((CHECKOUT + source).encode()).hexdigest()[:12]
    crate = f"{TARGET}/clients/{name}"
    if not os.path.exists(f"{crate}/Cargo.toml"):
        os.makedirs(f"{crate}/src", exist_ok=True)
        open(f"{crate}/src/main.rs", "w").write(source)
        shutil.copy(f"{CHECKOUT}/Cargo.lock", crate)
        open(f"{crate}/Cargo.toml", "w").write(
            f'[package]\nname = "{name}"\nedition = "2024"\n[workspace]\n[dependencies]\nworldkeep-client = {{ path = "{CHECKOUT}/crates/client" }}\n[profile.dev]\ndebug = false\nincremental = false\n'
        )
    subprocess.run(
        [
            "cargo",
            "build",
            "-q",
            "-j2",
            "--offline",
            "--manifest-path",
            f"{crate}/Cargo.toml",
            "--target-dir",
            f"{TARGET}/native",
        ],
        check=True,
    )
    return f"{TARGET}/native/debug/{name}"
