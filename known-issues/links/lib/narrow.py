"""Puts the script in a network of its own, with a second one behind a veth pair. Import it before `world`."""

import contextlib
import ctypes
import json
import os
import subprocess
import sys

if not os.environ.get("IN_OWN_NETWORK"):
    os.environ.update(IN_OWN_NETWORK="1", PEER_HOST="0.0.0.0")
    os.execvp("unshare", ["unshare", "--net", *["--map-root-user"] * (os.geteuid() != 0), sys.executable, *sys.argv])
NEAR, FAR, CLONE_NEWNET, libc = "10.9.0.1", "10.9.0.2", 0x40000000, ctypes.CDLL(None)


def sh(line):
    if subprocess.run(line.split()).returncode:
        os._exit(2)


def here():
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


near_side = here()
libc.unshare(CLONE_NEWNET) and os._exit(2)
far_side = here()
libc.setns(near_side, CLONE_NEWNET)


@contextlib.contextmanager
def far():
    """What this thread does meanwhile happens behind the link."""
    assert libc.setns(far_side, CLONE_NEWNET) == 0
    try:
        yield
    finally:
        libc.setns(near_side, CLONE_NEWNET)


sh(f"ip link add near type veth peer name far netns /proc/{os.getpid()}/fd/{far_side}")


def configure(device, address):
    sh("ip link set lo up")
    sh(f"ip addr add {address}/24 dev {device}")
    sh(f"ip link set {device} up")


configure("near", NEAR)
with far():
    configure("far", FAR)


def narrow(kbit):
    sh(f"tc qdisc add dev near root tbf rate {kbit}kbit burst 4kb latency {os.environ.get('QUEUE_MS', 100)}ms")


def carried():
    return json.loads(subprocess.check_output("tc -s -j qdisc show dev near".split()))[0]["bytes"]
