"""A cluster of real processes on loopback, for the scripts beside this folder. Node n has the ports BASE+n and BASE+20+n."""

import atexit
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

LIB, T0 = os.path.dirname(os.path.abspath(__file__)), time.time()
WK = os.path.abspath(shutil.which(os.environ.get("WORLDKEEP", "target/release/worldkeep")) or sys.exit(2))
BASE, CONTROL = int(os.environ.get("BASE_PORT", 22000)), os.environ.get("CONTROL") == "1"
D, nodes, others, settings = (
    tempfile.mkdtemp(prefix="voters-"),
    {},
    [],
    {"voters": (1, 2, 3), "spare": None, "copies": (), "places": {}},
)


def say(*words):
    print(f"[{time.time() - T0:6.1f}]", *words, flush=True)


def stop(*which, how=signal.SIGKILL):
    for n in which:
        nodes[n].send_signal(how)
    for n in which:
        nodes[n].wait()
        nodes.pop(n)


def term(*which):
    stop(*which, how=signal.SIGTERM)


def end():
    for p in others:
        p.kill()
        p.wait()
    stop(*list(nodes))
    if os.environ.get("KEEP"):
        print("kept", D)
    else:
        shutil.rmtree(D, ignore_errors=True)


def finish(status):
    end()
    sys.stdout.flush()
    os._exit(status)


atexit.register(end)
sys.excepthook = lambda *e: (sys.__excepthook__(*e), finish(2))
signal.signal(signal.SIGTERM, lambda *_: finish(2))
if "UP" not in subprocess.run("ip -o link show lo", shell=True, capture_output=True, text=True).stdout:
    subprocess.run("ip link set lo up", shell=True)


def cli_env(on=None):
    urls = ",".join(f"127.0.0.1:{BASE + n}" for n in on or [n for n in list(nodes)] or [1])
    return os.environ | {"WORLDKEEP_KEYS": f"{D}/w/keys", "WORLDKEEP_NODES": urls}


def cli(*a, on=None, timeout=100):
    """Runs a command against the nodes that were started. Returns its status and its output."""
    try:
        done = subprocess.run(
            [settings.get("program", WK), *map(str, a)],
            capture_output=True,
            text=True,
            env=cli_env(on),
            timeout=timeout,
            cwd=D,
        )
    except subprocess.TimeoutExpired as e:
        return 124, f"timed out: {(e.stderr or b'')[-400:]}"
    return done.returncode, (done.stdout + done.stderr).strip()


def wk(*a, **k):
    code, text = cli(*a, **k)
    assert code == 0, (a, text)
    return text


wk("init", f"{D}/w")
ADMIN = wk("token", "--admin").splitlines()[0]


def peer(n):
    return f"127.0.0.1:{BASE + 20 + n}"


def write(n, via={}, top="", extra="", **changed):
    """Writes node n's settings file. Nodes from 11 up are edges, and a node that `copies` lists is a copy."""
    s = settings | changed

    def listed(ids):
        return ", ".join(f'{{ id = {v}, address = "{via.get(v, peer(v))}" }}' for v in ids)

    role = (
        'role = "edge"'
        if n > 10
        else f'role = "{"copy" if n in s["copies"] else "voter"}"\nid = {n}\ndata = "disk{n}/data"'
    )
    more = (f"spare = {listed([s['spare']])}\n" if s["spare"] else "") + (
        f"copies = [{listed(s['copies'])}]\n" if s["copies"] else ""
    )
    place = 'region = "%s"\nzone = "%s"' % tuple(s["places"][n].split("/")) if n in s["places"] else ""
    open(f"{D}/n{n}.toml", "w").write(
        f'{role}\n{place}\nkeys = "w/keys"\n{top}\n[clients]\nlisten = "127.0.0.1:{BASE + n}"\nthreads = 1\n[peers]\nlisten = "{peer(n)}"\nvoters = [{listed(s["voters"])}]\n{more}{extra}\n'
    )


def again(*which, program=None):
    """Starts these nodes with the files that they have."""
    for n in which:
        os.makedirs(f"{D}/faults{n}", exist_ok=True)
        shim = (
            {"LD_PRELOAD": f"{D}/disk.so", "DISK_FAULTS": f"{D}/faults{n}", "SOURCE_HOST": str(n)}
            if os.path.exists(f"{D}/disk.so")
            else {}
        )
        nodes[n] = subprocess.Popen(
            [program or settings.get("program", WK), "node", f"{D}/n{n}.toml"],
            stderr=open(f"{D}/n{n}.log", "a"),
            env=os.environ | shim,
        )


def start(*which, **changed):
    for n in which:
        write(n, **changed)
        again(n)


def data(n):
    return f"{D}/disk{n}/data"


def allow_disk_faults():
    subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", f"{D}/disk.so", f"{LIB}/disk.c", "-ldl"], check=True)


def fault(n, name, on=True):
    path = f"{D}/faults{n}/{name}"
    if on:
        open(path, "w").close()
    elif os.path.exists(path):
        os.remove(path)


def api(n, path, body=None, timeout=12, post=False, token=None):
    c = http.client.HTTPConnection("127.0.0.1", BASE + n, timeout=timeout)
    try:
        c.request(
            "GET" if body is None and not post else "POST",
            path,
            None if body is None else json.dumps(body),
            {"Authorization": f"Bearer {token or ADMIN}"},
        )
        return json.loads(c.getresponse().read())
    except (OSError, ValueError, http.client.HTTPException):
        return {}
    finally:
        c.close()


def status(n):
    return api(n, "/v1/admin/status", timeout=2)


def log(n):
    return open(f"{D}/n{n}.log").read()


def brief(n):
    if n not in nodes:
        return f"node {n} is down"
    if nodes[n].poll() is not None:
        return f"node {n} has ended with {nodes[n].poll()}: {' | '.join(log(n).splitlines()[-3:])}"
    s = status(n)
    return f"node {n}: {s.get('role')}, serving {s.get('serving')}, log {s.get('log_durable')}/{s.get('log_end')}, voters {[(v['id'], 'out') if v['is_out'] else v['id'] for v in s.get('voters', [])]}, waits for {s.get('waiting_for')}"


def show(*which):
    for n in which or sorted(nodes):
        say(brief(n))


def call(n, name, *arguments, timeout=12):
    return api(n, f"/v1/call/{name}", {"arguments": arguments}, timeout)


def commits(n, timeout=3):
    return call(n, "bump", "probe", 0, 0, timeout=timeout).get("outcome") == "committed"


def rows(n, query):
    return api(n, "/v1/query", {"query": query}).get("rows")


def until(test, seconds=20):
    stop_at = time.time() + seconds
    while not (met := test()) and time.time() < stop_at:
        time.sleep(0.05)
    return met


def serving(*which, seconds=20):
    return until(lambda: all(status(n).get("serving") for n in which), seconds)


def primary(*which):
    return next((n for n in which or list(nodes) if status(n).get("role") == "primary"), None)


def voters(n):
    return [v["id"] for v in status(n).get("voters", [])]


def module(name="first"):
    return (
        subprocess.run([f"{LIB}/build.sh"], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()
        + f"/{name}.wasm"
    )


def lead(n):
    assert until(lambda: primary(n) or cli("hand-over", "--to", n)[0] == 0 and primary(n))


def found(*more):
    """Starts the voters, any spare and these edges, founds a world, publishes the game, and makes voter 1 the primary."""
    game, first = module(), settings["voters"]
    start(*[n for n in (*first, settings["spare"], *settings["copies"], *more) if n and n not in nodes])
    assert until(lambda: all(status(n) for n in first))
    wk("found", on=first)
    assert serving(*nodes)
    wk("publish", game, on=first)
    lead(first[0])
    assert serving(*nodes)


def load(n, blobs, rows_max=1, rate=None, name="load"):
    """Makes calls through node n until the returned event is set."""
    ended = threading.Event()

    def run():
        at, due = 0, time.time()
        while not ended.is_set():
            if call(n, "bump", name, at, blobs).get("outcome") != "committed":
                time.sleep(0.05)
            at = (at + blobs) % rows_max
            if rate:
                due = max(due + 1 / rate, time.time() - 0.5)
                time.sleep(max(0, due - time.time()))

    threading.Thread(target=run, daemon=True).start()
    return ended


def cut(*pairs):
    """Drops all packets between these pairs of nodes, and no others. It needs `allow_disk_faults` and a network namespace of one's own."""
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "not in a namespace of its own"
    rules = "".join(
        f"ip saddr 127.0.1.{a} tcp dport {BASE + 20 + b} drop\nip daddr 127.0.1.{a} tcp sport {BASE + 20 + b} drop\n"
        for x, y in pairs
        for a, b in ((x, y), (y, x))
    )
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input="flush ruleset\ntable ip t {\nchain c {\ntype filter hook input priority 0;\n" + rules + "}\n}\n",
    )


def promote(*ids, on=None):
    """Runs `promote`, and runs it again with the options that it prints."""
    on = on or [n for n in nodes if n <= 10]
    until(lambda: not any(status(n).get("primary") for n in on), 3)
    code, text = cli("promote", *(["--voters", ",".join(map(str, ids))] if ids else []), on=on)
    if "To go ahead, add " not in text:
        return code, text
    return cli("promote", *text.split("To go ahead, add ")[1].split(), on=on, timeout=150)


def bump(n, name="x", times=1, blobs=0, first=0):
    """Makes calls that must commit, and returns the counter."""
    for _ in range(times):
        answer = call(n, "bump", name, first, blobs)
        assert answer.get("outcome") == "committed", answer
    return answer["value"]


def counter(n, name="x"):
    found = rows(n, f"SELECT * FROM stat WHERE name = '{name}'")
    return None if found is None else int(found[0]["value"]) if found else 0
