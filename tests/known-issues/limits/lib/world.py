"""Nodes as separate processes, in a network namespace of the script's own. Start scripts in a checkout's root, with $WORLDKEEP set."""

import hashlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

TARGET = os.path.abspath(
    os.environ.get("CARGO_TARGET_DIR") or os.path.join(tempfile.gettempdir(), "worldkeep-limits-cache")
)
if not os.environ.get("CASE_HAS_NET"):
    if (
        not os.environ.get("WORLDKEEP")
        or not os.path.exists("crates/module/Cargo.toml")
        or subprocess.run(["unshare", "--net", "true"]).returncode
    ):
        print("ERROR: needs $WORLDKEEP, a checkout's root as its directory, and `unshare --net`")
        sys.exit(2)
    os.execvpe(
        "unshare", ["unshare", "--net", sys.executable, "-B", "-u", *sys.argv], os.environ | {"CASE_HAS_NET": "1"}
    )
CONTROL, CHECKOUT, BASE = os.environ.get("CONTROL") == "1", os.getcwd(), 19100
WK = os.path.abspath(shutil.which(os.environ["WORLDKEEP"]) or sys.exit(2))
D, nodes = tempfile.mkdtemp(prefix="case-"), {}
others, settings = [], {"extra": "", "peers": "", "threads": 1}


def finish(status):
    for p in [*nodes.values(), *others]:
        p.kill()
        p.wait()
    shutil.rmtree(D, ignore_errors=True)
    print(["PASS", "FAIL", "ERROR"][status], flush=True)
    os._exit(status)


sys.excepthook = lambda *e: (sys.__excepthook__(*e), finish(2))
signal.signal(signal.SIGTERM, lambda *_: finish(2))
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def alive():
    return [n for n in list(nodes) if nodes[n].poll() is None]


def cli(*a, timeout=120):
    env = {k: v for k, v in os.environ.items() if k not in ("WORLDKEEP_TOKEN", "WORLDKEEP_CA")}
    env |= {
        "WORLDKEEP_KEYS": f"{D}/w/keys",
        "WORLDKEEP_NODES": ",".join(f"127.0.0.1:{BASE + n}" for n in alive() or [1]),
    }
    try:
        done = subprocess.run(
            [settings.get("program", WK), *map(str, a)],
            capture_output=True,
            text=True,
            env=env,
            cwd=D,
            timeout=timeout,
            stdin=subprocess.DEVNULL,
        )
    except subprocess.TimeoutExpired:
        return 124, "timed out"
    return done.returncode, (done.stdout + done.stderr).strip()


def wk(*a, **k):
    code, text = cli(*a, **k)
    assert code == 0, (a, text)
    return text


wk("init", f"{D}/w")
ADMIN = wk("token", "--admin").splitlines()[0]


def token(name):
    return wk("token", name).splitlines()[0]


def start(n, voters, before=None):
    listed = ", ".join(f'{{ id = {v}, address = "127.0.0.1:{BASE + 100 + v}" }}' for v in voters)
    role = f'role = "voter"\nid = {n}\ndata = "data{n}"' if n in (*voters, settings.get("spare")) else 'role = "edge"'
    open(f"{D}/n{n}.toml", "w").write(
        f'{settings.get("top", "")}\n{role}\nkeys = "w/keys"\n[sign_in]\nguests = true\n[clients]\nlisten = "127.0.0.1:{BASE + n}"\nthreads = {settings["threads"]}\n[peers]\nlisten = "127.0.0.1:{BASE + 100 + n}"\nvoters = [{listed}]\n{settings["peers"]}\n{settings["extra"]}\n'
    )
    nodes[n] = subprocess.Popen(
        [settings.get("program", WK), "node", f"{D}/n{n}.toml", "--until-stdin-closes"],
        stdin=subprocess.PIPE,
        stderr=open(f"{D}/n{n}.log", "a"),
        preexec_fn=before,
        env=os.environ
        | (
            {"LD_PRELOAD": f"{D}/disk.so", "DISK_FAULTS": f"{D}/faults{n}", "SOURCE_HOST": str(n)}
            if os.path.exists(f"{D}/disk.so")
            else {}
        ),
    )


def log_of(n):
    return open(f"{D}/n{n}.log", errors="replace").read()


def api(n, path, body=None, timeout=30, token=None):
    c = http.client.HTTPConnection("127.0.0.1", BASE + n, timeout=timeout)
    try:
        c.request(
            "GET" if body is None else "POST",
            path,
            None if body is None else body if isinstance(body, bytes) else json.dumps(body),
            {"Authorization": f"Bearer {token or ADMIN}"},
        )
        return json.loads(c.getresponse().read())
    except (OSError, ValueError, http.client.HTTPException):
        return {}
    finally:
        c.close()


def status(n):
    return api(n, "/v1/admin/status", timeout=2)


def must(n, name, *arguments, **k):
    answer = api(n, f"/v1/call/{name}", {"arguments": arguments}, **k)
    assert answer.get("outcome") == "committed", (name, answer)
    return answer


def query(n, text, parameters={}, **k):
    return api(n, "/v1/query", {"query": text, "parameters": parameters}, **k)


def rows(n, text, parameters={}, **k):
    answer = query(n, text, parameters, **k)
    assert "rows" in answer, (text, answer)
    return answer["rows"]


def until(test, seconds=40):
    end = time.time() + seconds
    while not (met := test()) and time.time() < end:
        time.sleep(0.05)
    return met


def serving(*which, seconds=60):
    return until(
        lambda: all((s := status(n)).get("serving") and s.get("role") != "recovering" for n in which or list(nodes)),
        seconds,
    )


def primary():
    return until(lambda: next((n for n in alive() if status(n).get("role") == "primary"), None))


def memory_mib(n, field="VmRSS"):
    return next(
        (int(each.split()[1]) >> 10 for each in open(f"/proc/{nodes[n].pid}/status") if each.startswith(field)), 0
    )


def build(source, CHECKOUT=CHECKOUT):
    """Returns the path of a module with this source."""
    source = "#![allow(unused)]\nuse worldkeep_module::prelude::*;\n" + source
    name = "g" + hashlib.sha256((CHECKOUT + source).encode()).hexdigest()[:12]
    crate, out = f"{TARGET}/games/{name}", f"{TARGET}/wasm32-unknown-unknown/release/{name}.wasm"
    if os.environ.get("CASE_TRUST_CACHE") and os.path.exists(out):
        return out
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
            'source scripts/wasm-env.sh && RUSTC=$WORLDKEEP_WASM_RUSTC cargo build -q --release --target wasm32-unknown-unknown --manifest-path "$0/Cargo.toml" --target-dir "$1"',
            crate,
            TARGET,
        ],
        check=True,
        env=os.environ | {"CARGO_NET_OFFLINE": "true"},
    )
    return out


def found(module, voters=(1,), before=None):
    for n in voters:
        start(n, voters, before)
    assert until(lambda: cli("found")[0] == 0, 60), "no founding"
    assert serving()
    wk("publish", module)


def kill(n, how=signal.SIGKILL):
    nodes[n].send_signal(how)
    nodes.pop(n).wait()


def call(n, name, *arguments, id=None, **k):
    return api(n, f"/v1/call/{name}", {"arguments": arguments} | ({"request_id": id} if id else {}), **k)


def allow_disk_faults():
    subprocess.run(
        [
            "cc",
            "-shared",
            "-fPIC",
            "-O2",
            "-o",
            f"{D}/disk.so",
            os.path.dirname(os.path.abspath(__file__)) + "/disk.c",
            "-ldl",
        ],
        check=True,
    )


def fault(n, name, on=True):
    os.makedirs(f"{D}/faults{n}", exist_ok=True)
    open(f"{D}/faults{n}/{name}", "w").close()
    if not on:
        os.remove(f"{D}/faults{n}/{name}")
