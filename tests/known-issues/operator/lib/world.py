"""A cluster of real processes on loopback, for the scripts beside this folder. Node n has the ports BASE+n and BASE+20+n."""

import atexit
import http.client
import http.server
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time

LIB, T0 = os.path.dirname(os.path.abspath(__file__)), time.time()
WK = os.path.abspath(shutil.which(os.environ.get("WORLDKEEP", "target/release/worldkeep")) or sys.exit(2))
BASE, CONTROL = int(os.environ.get("BASE", 23000)), os.environ.get("CONTROL") == "1"
D, nodes, others = tempfile.mkdtemp(prefix="operator-"), {}, []
settings = {"voters": (1, 2, 3), "spare": None, "copies": (), "top": "", "extra": "", "places": {}}


def say(*words):
    print(f"[{time.time() - T0:6.1f}]", *words, flush=True)


def stop(*which, how=signal.SIGKILL):
    for n in which:
        nodes[n].send_signal(how)
    for n in which:
        nodes[n].wait()
        nodes.pop(n)


def end():
    for p in others:
        p.kill()
        p.wait()
    stop(*list(nodes))
    shutil.rmtree(D, ignore_errors=True)


def finish(status):
    end()
    sys.stdout.flush()
    os._exit(status)


def verdict(is_right):
    print("PASS" if is_right else "FAIL")
    finish(0 if is_right else 1)


atexit.register(end)
sys.excepthook = lambda *e: (sys.__excepthook__(*e), finish(2))
signal.signal(signal.SIGTERM, lambda *_: finish(2))


def cli_env(on=None):
    urls = ",".join(f"127.0.0.1:{BASE + n}" for n in on or sorted(nodes) or [1])
    return os.environ | {"WORLDKEEP_KEYS": f"{D}/w/keys", "WORLDKEEP_NODES": urls}


def cli(*a, on=None, timeout=100):
    """Runs a command against the nodes that were started. Returns its status and its output."""
    try:
        done = subprocess.run(
            [WK, *map(str, a)],
            capture_output=True,
            text=True,
            env=cli_env(on),
            timeout=timeout,
            cwd=D,
            stdin=subprocess.DEVNULL,
        )
    except subprocess.TimeoutExpired as e:
        return 124, f"timed out: {(e.stderr or b'')[-400:]}"
    return done.returncode, (done.stdout + done.stderr).strip()


def wk(*a, **k):
    code, text = cli(*a, **k)
    assert code == 0, (a, text)
    return text


def show(*a, last=12, **k):
    code, text = cli(*a, **k)
    say("$ worldkeep", *[str(it)[:150] for it in a], f"-> {code}\n    " + "\n    ".join(text.splitlines()[-last:]))
    return code, text


def begin(*a, on=None):
    """Starts a command. `.text()` is what it has printed so far."""
    out = tempfile.TemporaryFile("a+", dir=D)
    p = subprocess.Popen([WK, *map(str, a)], env=cli_env(on), cwd=D, stdout=out, stderr=out, stdin=subprocess.DEVNULL)
    p.text = lambda: os.pread(out.fileno(), 1 << 26, 0).decode(errors="replace")
    others.append(p)
    return p


def token(*a):
    return wk("token", *a).splitlines()[0]


def file(name, text):
    open(f"{D}/{name}", "w").write(text)
    return f"{D}/{name}"


wk("init", f"{D}/w")
ADMIN = token("--admin")


def peer(n):
    return f"127.0.0.1:{BASE + 20 + n}"


def write(n, **changed):
    """Writes node n's settings file. Nodes from 11 up are edges, and a node that `copies` lists is a copy."""
    s = settings | changed

    def listed(ids):
        return ", ".join(f'{{ id = {v}, address = "{peer(v)}" }}' for v in ids)

    role = (
        'role = "edge"' if n > 10 else f'role = "{"copy" if n in s["copies"] else "voter"}"\nid = {n}\ndata = "data{n}"'
    )
    more = (f"spare = {listed([s['spare']])}\n" if s["spare"] else "") + (
        f"copies = [{listed(s['copies'])}]\n" if s["copies"] else ""
    )
    place = 'region = "%s"\nzone = "%s"' % tuple(s["places"][n].split("/")) if n in s["places"] else ""
    file(
        f"n{n}.toml",
        f'{role}\n{place}\nkeys = "w/keys"\n{s["top"]}\n[clients]\nlisten = "127.0.0.1:{BASE + n}"\nthreads = 1\n[peers]\nlisten = "{peer(n)}"\nvoters = [{listed(s["voters"])}]\n{more}{s["extra"]}\n',
    )


def again(*which, before=()):
    """Starts these nodes with the files that they have."""
    for n in which:
        nodes[n] = subprocess.Popen(
            [*before, WK, "node", f"{D}/n{n}.toml"], stderr=open(f"{D}/n{n}.log", "a"), stdin=subprocess.DEVNULL
        )


def start(*which, **changed):
    for n in which:
        write(n, **changed)
        again(n)


def wipe(*which):
    [shutil.rmtree(f"{D}/data{n}", ignore_errors=True) for n in which]


def http_(n, path, body=None, token=None, timeout=12, method=None):
    c = http.client.HTTPConnection("127.0.0.1", BASE + n, timeout=timeout)
    try:
        data = body if body is None or isinstance(body, bytes) else json.dumps(body)
        c.request(
            method or ("GET" if body is None else "POST"),
            path,
            data,
            {} if token == "" else {"Authorization": f"Bearer {token or ADMIN}"},
        )
        answer = c.getresponse()
        return answer.status, answer.read().decode(errors="replace")
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e)
    finally:
        c.close()


def api(*a, **k):
    try:
        return json.loads(http_(*a, **k)[1])
    except ValueError:
        return {}


def status(n):
    return api(n, "/v1/admin/status", timeout=2)


def metrics(n):
    return {
        each.rsplit(" ", 1)[0].removeprefix("worldkeep_"): float(each.rsplit(" ", 1)[1])
        for each in http_(n, "/metrics")[1].splitlines()
        if each.startswith("worldkeep_")
    }


def log(n):
    return open(f"{D}/n{n}.log").read()


def call(n, name, *arguments, **k):
    return api(n, f"/v1/call/{name}", {"arguments": arguments}, **k)


def commit(n, name, *arguments, **k):
    for _ in range(100):
        answer = call(n, name, *arguments, **k)
        if answer.get("outcome") == "committed":
            return answer
        assert answer.get("outcome") == "refused" or answer.get("code") == "unavailable", answer
        time.sleep(0.1)
    raise AssertionError(answer)


def rows(n, query, **k):
    return api(n, "/v1/query", {"query": query}, **k).get("rows")


def until(test, seconds=20):
    stop_at = time.time() + seconds
    while not (met := test()) and time.time() < stop_at:
        time.sleep(0.05)
    return met


def answering(*which):
    return until(lambda: all(status(n) for n in which))


def serving(*which, seconds=30):
    return until(lambda: all(status(n).get("serving") for n in which), seconds)


def primary(*which):
    return next((n for n in which or list(nodes) if status(n).get("role") == "primary"), None)


def module(source=None):
    """Builds game.rs, or this text."""
    path = [file("other.rs", source)] if source else []
    return subprocess.run([f"{LIB}/build.sh", *path], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def lead(n):
    assert until(lambda: primary(n) or cli("hand-over", "--to", n)[0] == 0 and primary(n))


def found(*more, game=None):
    """Starts the voters, any spare and copies and these edges, founds a world, publishes the game, and makes voter 1 the primary."""
    game, first = game or module(), settings["voters"]
    start(*[n for n in (*first, settings["spare"], *settings["copies"], *more) if n and n not in nodes])
    assert answering(*first)
    wk("found", on=first)
    assert serving(*nodes)
    wk("publish", game, on=first)
    lead(first[0])
    assert serving(*nodes)


def restore(*options):
    """Follows the steps of docs/guide/backup.md."""
    which = list(nodes)
    stop(*which)
    wipe(*which)
    again(*which)
    assert answering(*which)
    text = wk("restore", *options, on=settings["voters"])
    return text


def promote(*ids):
    """Runs `promote`, and runs it again with the options that it prints."""
    for _ in range(40):
        code, text = cli("promote", "--voters", ",".join(map(str, ids)), on=ids)
        if "To go ahead, add " in text:
            return cli("promote", *text.split("To go ahead, add ")[1].split(), on=ids, timeout=150)
        time.sleep(0.5)
    return code, text


KEY = "made-up-store-key"


class Service:
    """A service on loopback that records what it is sent. `answer(request)` gives a status, a body and perhaps headers, or raw bytes."""

    def __init__(self, answer, port=BASE + 90, tls=None):
        self.seen = seen = []

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self):
                self.body = self.rfile.read(int(self.headers.get("content-length", 0))).decode()
                seen.append(
                    {"at": time.time(), "path": self.path, "key": self.headers["idempotency-key"], "body": self.body}
                )
                reply = answer(self)
                if isinstance(reply, bytes):
                    self.close_connection = True
                    return self.wfile.write(reply)
                self.wfile.write(
                    f"HTTP/1.1 {reply[0]} X\r\nContent-Length: {len(reply[1])}\r\n{''.join(it + chr(13) + chr(10) for it in reply[2:])}\r\n{reply[1]}".encode()
                )

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_):
                pass

        server = Server(("127.0.0.1", port), Handler)
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http{'s' * bool(tls)}://127.0.0.1:{port}"
        file("store.key", KEY)
        self.section = f'\n[[outgoing]]\nhost = "{self.url}"\nsecrets.KEY = {{ file = "store.key" }}\n'
