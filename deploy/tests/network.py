"""Hosts with addresses of their own, for a process that has its own network, mounts and process IDs."""

import itertools
import json
import os
import re
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

DEPLOY = Path(__file__).resolve().parent.parent
PATIENCE_SECONDS = 120
CLIENTS = ["10.0.0.251", "10.0.0.252"]


def run(*command: str | Path, stdin: str = "") -> str:
    result = subprocess.run(command, input=stdin, capture_output=True, text=True)
    assert result.returncode == 0, f"{command} failed:\n{result.stdout}{result.stderr}"
    return result.stdout


def eventually(check: Callable[[], object]) -> None:
    """Repeats `check` until it raises nothing."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            check()
            return
        except (AssertionError, OSError):
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


class Network:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.addresses = {"localhost": "127.0.0.1"}
        self.numbers = itertools.count(1)
        self.processes: list[subprocess.Popen[bytes]] = []
        (directory / "hosts").touch()
        run("mount", "--bind", directory / "hosts", "/etc/hosts")
        run("mount", "-t", "tmpfs", "run", "/run")
        steps = ["link set lo up", "link add switch up type bridge"]
        run("ip", "-batch", "-", stdin="\n".join(steps + [f"address add {it}/24 dev switch" for it in CLIENTS]))

    def add_host(self, name: str) -> str:
        """A name that is known moves to a new address, and its old one goes dead."""
        if name in self.addresses:
            run("ip", "link", "delete", self.addresses[name])
        address = self.addresses[name] = f"10.0.0.{next(self.numbers)}"
        run("ip", "netns", "add", address)
        run("ip", *f"link add {address} up master switch type veth peer name eth0 netns {address}".split())
        steps = ["link set lo up", "link set eth0 up", f"address add {address}/24 dev eth0"]
        run("nsenter", f"--net=/run/netns/{address}", "ip", "-batch", "-", stdin="\n".join(steps))
        Path("/etc/hosts").write_text("".join(f"{ip} {host}\n" for host, ip in self.addresses.items()))
        return address

    def start(self, host: str, *command: str | Path, **variables: str) -> subprocess.Popen[bytes]:
        with (self.directory / f"{host}.log").open("a") as log:
            entered = ("nsenter", f"--net=/run/netns/{self.addresses[host]}", *command)
            variables["PATH"] = os.environ["PATH"]
            self.processes.append(subprocess.Popen(entered, env=variables, stdout=log, stderr=log))
        return self.processes[-1]

    def stop(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()

    def start_container(
        self, host: str, command: list[str], variables: dict[str, str], volumes: dict[str, str]
    ) -> subprocess.Popen[bytes]:
        """Runs what the image would. Each path in `volumes` stands for the directory of that name."""
        volumes = {**volumes, "/etc/worldkeep": f"{host}-etc"}
        for volume in volumes.values():
            (self.directory / volume).mkdir(exist_ok=True)

        def outside(text: str) -> str:
            return re.sub(rf"(?<![\w/])({'|'.join(volumes)})\b", lambda it: f"{self.directory}/{volumes[it[0]]}", text)

        Path(outside("/etc/worldkeep/node.toml")).write_text(outside((DEPLOY / "node.toml").read_text()))
        name, value = of_image("ENV").split("=")
        variables = {key: outside(text) for key, text in {name: value, **variables}.items()}
        return self.start(host, *map(outside, command), **variables)


def of_image(instruction: str) -> str:
    return str(re.findall(rf"^{instruction} (.*)", (DEPLOY / "Dockerfile").read_text(), re.MULTILINE)[-1])


def image_command(arguments: list[str] | None) -> list[str]:
    return [*json.loads(of_image("ENTRYPOINT")), *(arguments or json.loads(of_image("CMD")))]


def succeeds(process: subprocess.Popen[bytes]) -> None:
    assert process.wait(PATIENCE_SECONDS) == 0, f"{process.args!r} failed"
