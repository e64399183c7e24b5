"""Nodes on hosts of their own (network namespaces behind a router), a small game, and clients on the Rust SDK. Run from a checkout's root, as root."""

import fcntl
import http.client
import json
import os
import queue
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

LIB, CHECKOUT = Path(__file__).resolve().parent, Path.cwd()
CONTROL = os.environ.get("CONTROL") == "1"
TARGET = Path(os.environ.get("CARGO_TARGET_DIR") or Path(tempfile.gettempdir()) / "links-finds-cache").resolve()
BINARY = str(Path(os.environ.get("WORLDKEEP", "target/release/worldkeep")).resolve())
MODULE, BOTS, WIRE = (
    TARGET / "wasm32-unknown-unknown/release/links_game.wasm",
    TARGET / "debug/links_bots",
    TARGET / "links-wire",
)


class SetUpFailed(Exception):
    pass


def sh(*words, **options):
    done = subprocess.run([str(word) for word in words], capture_output=True, text=True, **options)
    if done.returncode:
        raise SetUpFailed(f"{' '.join(map(str, words))}: {done.stderr[-3000:]}")
    return done.stdout.strip()


def until(condition, seconds):
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(0.05)
    return result


def build():
    def write(path, text):
        path.exists() and path.read_text() == text or path.write_text(text)

    def crate(name, kind, source, uses):
        folder = TARGET / "links-sources" / name
        folder.mkdir(parents=True, exist_ok=True)
        write(folder / source, (LIB / source).read_text())
        write(
            folder / "Cargo.toml",
            f'[package]\nname = "{name}"\nedition = "2024"\n[workspace]\n{kind}\npath = "{source}"\n[dependencies]\n'
            f'worldkeep-{uses} = {{ path = "{CHECKOUT}/crates/{uses}" }}\n[profile.dev]\ndebug = false\nopt-level = 2\nincremental = false\n[profile.release]\npanic = "abort"\nstrip = true\n',
        )
        (folder / "Cargo.lock").exists() or shutil.copy(CHECKOUT / "Cargo.lock", folder)
        return folder

    TARGET.mkdir(parents=True, exist_ok=True)
    with open(TARGET / "links-lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        rustc = sh("bash", "-c", 'source scripts/wasm-env.sh && echo "$WORLDKEEP_WASM_RUSTC"')
        sh(
            "cargo",
            "build",
            "-q",
            "--offline",
            "--release",
            "--target",
            "wasm32-unknown-unknown",
            "--target-dir",
            TARGET,
            cwd=crate("links_game", '[lib]\ncrate-type = ["cdylib"]', "game.rs", "module"),
            env=os.environ | {"RUSTC": rustc},
        )
        folder = crate("links_bots", '[[bin]]\nname = "links_bots"', "bots.rs", "client")
        sh(BINARY, "generate", "rust", MODULE, "--out", folder / "new.rs")
        write(folder / "bindings.rs", (folder / "new.rs").read_text())
        sh("cargo", "build", "-q", "--offline", "--target-dir", TARGET, cwd=folder)
        WIRE.exists() or sh("gcc", "-O2", "-std=gnu2x", "-o", WIRE, LIB / "wire.c")


class Host:
    def __init__(self, world, name, number, queues=1):
        self.world, self.name, self.number, self.address, self.link, self.queues = (
            world,
            name,
            number,
            f"10.61.{number}.2",
            f"to-{name}",
            queues,
        )
        self.holder = world.spawn(["unshare", "--net", "sleep", "infinity"])
        until(lambda: os.readlink(f"/proc/{self.holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
        self.enter = ["nsenter", "--target", str(self.holder.pid), "--net"]
        self.plug()

    def plug(self):
        queues = f"numtxqueues {self.queues} numrxqueues {self.queues}"
        sh(
            "ip",
            "-batch",
            "-",
            input=f"link add {self.link} {queues} type veth peer name eth0 {queues} netns {self.holder.pid}\naddr add 10.61.{self.number}.1/24 dev {self.link}\nlink set {self.link} up\n",
        )
        self.ip(
            f"link set lo up\naddr add {self.address}/24 dev eth0\nlink set eth0 up\nroute add default via 10.61.{self.number}.1"
        )

    def ip(self, lines):
        return sh(*self.enter, "ip", "-batch", "-", input=lines + "\n")


class Node(Host):
    process, prefix, clients, peers, threads = None, [], "", "", 1

    def configure(self):
        voters = ", ".join(f'{{ id = {v.number}, address = "{v.address}:16500" }}' for v in self.world.voters)
        self.config, self.log, self.url = (
            self.world.directory / f"{self.name}.toml",
            self.world.directory / f"{self.name}.log",
            f"ws://{self.address}:16400",
        )
        role = (
            f'role = "voter"\nid = {self.number}\ndata = "disk-{self.name}/data"'
            if self.name[0] == "v"
            else 'role = "edge"'
        )
        self.config.write_text(
            f'{role}\nkeys = "world/keys"\n[sign_in]\nguests = true\n[clients]\nlisten = "{self.address}:16400"\ntls = "off"\nthreads = {self.threads}\n'
            f'connections_per_address_max = 10000\n{self.clients}\n[peers]\nlisten = "{self.address}:16500"\nvoters = [{voters}]\n{self.peers}\n'
        )

    def start(self):
        if not self.process:
            with open(self.log, "a") as log:
                self.process = self.world.spawn(
                    [*self.enter, *self.prefix, BINARY, "node", self.config], stdout=log, stderr=log
                )

    def kill(self):
        if self.process:
            self.process.kill(), self.process.wait()
        self.process = None

    def pause(self, paused=True):
        self.process and self.process.send_signal(signal.SIGSTOP if paused else signal.SIGCONT)

    def has_ended(self):
        return bool(self.process) and self.process.poll() is not None

    def http(self, method, path, body=None, timeout=12):
        connection = http.client.HTTPConnection(self.address, 16400, timeout=timeout)
        try:
            connection.request(
                method,
                path,
                json.dumps(body) if isinstance(body, dict) else body,
                {"Authorization": f"Bearer {self.world.admin}"},
            )
            return json.loads(connection.getresponse().read())
        except (OSError, ValueError, http.client.HTTPException):
            return {}
        finally:
            connection.close()

    def status(self):
        return self.http("GET", "/v1/admin/status", timeout=2)

    def call(self, name, *arguments):
        return self.http("POST", f"/v1/call/{name}", {"arguments": list(arguments)})


class Bots:
    def __init__(self, world, count, rooms, *lists, host=None, **environment):
        words = [
            *(host.enter if host else []),
            BOTS,
            count,
            rooms,
            *[",".join(node.url for node in nodes) for nodes in lists],
        ]
        self.process, self.lines = (
            world.spawn(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=os.environ | environment),
            queue.Queue(),
        )
        threading.Thread(
            target=lambda: [self.lines.put(json.loads(line)) for line in self.process.stdout], daemon=True
        ).start()
        if not until(lambda: self.ask()["synced"] == count, 60):
            raise SetUpFailed(f"the clients did not connect: {self.ask()}")

    def ask(self, line=""):
        self.process.stdin.write(line + "\n"), self.process.stdin.flush()
        return self.lines.get(timeout=60)


class World:
    def __init__(self, directory):
        self.directory, self.processes, self.delayed, self.wire = directory, [], set(), None
        sh("ip", "link", "set", "lo", "up")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        sh("nft", "-f", "-", input="table ip t { chain f { type filter hook forward priority 0; }; }")

    def lay(self, names, queues=1):
        """Names that start with v are voters, and come first."""
        self.nodes = [Node(self, name, number, queues) for number, name in enumerate(names.split(), 1)]
        self.voters, self.edges = (
            [n for n in self.nodes if n.name[0] == "v"],
            [n for n in self.nodes if n.name[0] != "v"],
        )
        sh(BINARY, "init", self.directory / "world")
        self.environment = os.environ | {
            "WORLDKEEP_KEYS": str(self.directory / "world/keys"),
            "WORLDKEEP_NODES": ",".join(f"http://{n.address}:16400" for n in self.voters),
        }
        self.admin = self.command("token", "--admin")
        return self.nodes

    def start(self, nodes=None):
        for node in self.nodes:
            node.configure()
        for node in nodes or self.nodes:
            node.start()
        until(lambda: all(node.status() for node in nodes or self.nodes), 30)
        self.command("found")
        if not self.settle():
            raise SetUpFailed(f"not all nodes serve: {self.describe()}")
        self.command("publish", MODULE)

    def settle(self, seconds=30):
        return until(lambda: all(node.status().get("serving") for node in self.nodes if node.process), seconds)

    def describe(self, fields=("role", "offset", "serving", "waiting_for", "sources", "links_on_datagrams")):
        return {node.name: [status.get(field) for field in fields] for node in self.nodes for status in [node.status()]}

    def spawn(self, words, **options):
        self.processes.append(subprocess.Popen([str(word) for word in words], **options))
        return self.processes[-1]

    def command(self, *words):
        return sh(BINARY, *words, env=self.environment, timeout=100)

    def primary(self):
        return until(
            lambda: next(
                (node for node in self.voters if node.process and node.status().get("role") == "primary"), None
            ),
            10,
        )

    def cut(self, senders, receivers, both=True, only=""):
        """The router silently drops these packets. `only` is a further condition in nft's words."""
        pairs = {(a.address, b.address) for a in senders for b in receivers if a is not b}
        sh(
            "nft",
            "-f",
            "-",
            input="".join(
                f"add rule ip t f ip saddr {a} ip daddr {b} {only} drop\n"
                for a, b in pairs | {(b, a) for a, b in pairs if both}
            ),
        )

    def mend(self):
        sh("nft", "flush", "chain", "ip", "t", "f")

    def delay(self, some, others, ms, jitter=0, loss=0, repeats=0):
        """Both ways pass a delay line, which has one setting for all. It reorders and repeats only datagrams."""
        if not self.wire:
            self.wire = self.spawn(["nice", "-n", "-10", WIRE, "wire0"], stdin=subprocess.PIPE, text=True, bufsize=1)
            until(lambda: "wire0" in sh("ip", "link"), 5)
            sh("ip", "-batch", "-", input="link set wire0 up txqueuelen 20000\nroute add default dev wire0 table 100\n")
            [Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0") for name in ("all", "wire0")]
        self.wire.stdin.write(f"{ms} {jitter} {loss} {repeats}\n")
        rules = {
            f"from {x.address} to {y.address} iif {x.link} table 100"
            for a in some
            for b in others
            if a is not b
            for x, y in ((a, b), (b, a))
        } - self.delayed
        sh("ip", "-batch", "-", input="".join(f"rule add {rule}\n" for rule in rules))
        self.delayed |= rules

    def narrow(self, sender, receiver, rate):
        """As behind a fair queue, only the connection that has sent most is held up: it passes a narrow loop at the router."""
        self.delay([], [], 0)
        sh("tc", "qdisc", "replace", "dev", "wire0", "root", "tbf", "rate", rate, "burst", "64kb", "latency", "50ms")
        listing = sh(*sender.enter, "ss", "-HOtin", "state", "established", "dst", receiver.address)
        near, far, _ = max(
            re.findall(r"\.2:(\d+) +\S+\.2:(\d+) .*?bytes_sent:(\d+)", listing), key=lambda it: int(it[2])
        )
        self.delayed.add(
            rule
            := f"from {sender.address} to {receiver.address} iif {sender.link} ipproto tcp sport {near} dport {far} table 100"
        )
        sh("ip", "rule", "add", *rule.split())

    def shorten(self):
        sh("ip", "-batch", "-", input="".join(f"rule del {rule}\n" for rule in self.delayed))
        self.delayed = set()


def run(case):
    """Exits with 1 if `case` returns a complaint, 0 if it returns none, and 2 if it could not be set up."""
    if (
        os.getpid() != 1
    ):  # In namespaces of its own, no port, route, mount or process outlives it or meets anybody else's.
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-B",
                "-u",
                *sys.argv,
            ],
        )
    with tempfile.TemporaryDirectory() as directory:
        world = None
        try:
            build()
            world = World(Path(directory))
            complaint = case(world)
        except Exception as problem:
            print(f"could not be set up: {type(problem).__name__} {problem}")
            os.environ.get("LOGS") and __import__("traceback").print_exc()
            sys.exit(2)
        finally:
            for process in world.processes if world else []:
                process.kill(), process.wait()
            for disk in filter(os.path.ismount, Path(directory).glob("disk-*")):
                sh("umount", disk)
            if logs := os.environ.get("LOGS"):
                os.makedirs(logs, exist_ok=True), [shutil.copy(log, logs) for log in Path(directory).glob("*.log")]
    print(f"FAIL: {complaint}" if complaint else "PASS")
    sys.exit(1 if complaint else 0)
