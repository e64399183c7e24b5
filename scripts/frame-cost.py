#!/usr/bin/env python3
"""Plays Emberfall on Linux, and prints for each phase what a frame cost the session threads and the bots.

    scripts/frame-cost.py target/release/emberfall run workloads/steady.toml --players 8000

Each kind of thread shows the cores that it used, and after a plus those for which it waited in a run queue.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

KINDS = ("sessions", "squad", "tunnels", "writer", "committed", "router", "replica", "log")
START_NOTICE_SECONDS = 1
Seconds = dict[str, float]


def threads_under(process: str) -> Iterator[Path]:
    with suppress(OSError):
        for thread in Path("/proc", process, "task").iterdir():
            yield thread
            for child in (thread / "children").read_text().split():
                yield from threads_under(child)


def sample(process: int) -> Seconds:
    seconds: Seconds = defaultdict(float, clock=time.monotonic())
    for thread in threads_under(str(process)):
        with suppress(OSError):
            kind = (thread / "comm").read_text().strip().split("-")[0]
            kind = kind if kind in KINDS else "other"
            ran, waited, _ = (thread / "schedstat").read_text().split()
            seconds[kind] += int(ran) / 1e9
            seconds[f"{kind} waited"] += int(waited) / 1e9
    cpus = {f"cpu{number}" for number in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    seconds["stolen"] = sum(int(row[8]) for row in rows if row[0] in cpus) / os.sysconf("SC_CLK_TCK")
    return seconds


def describe(phase: dict[str, Any], first: Seconds, last: Seconds) -> str:
    def cores(kind: str) -> float:
        return (last[kind] - first[kind]) / (last["clock"] - first["clock"])

    frames, own = phase["frames"] / phase["seconds"], phase["latency_ms"]["own"]
    median_second = sorted(phase["p99_by_second"])[len(phase["p99_by_second"]) // 2]
    each = " ".join(f"{kind[:3]} {cores(kind):.2f}+{cores(f'{kind} waited'):.1f}" for kind in (*KINDS, "other"))
    return (
        f"{phase['name'][:6]} p99 {phase['score_ms']:.1f} ({median_second:.1f}) own {own['p50']:.1f}/{own['p99']:.1f} "
        f"lag {phase['send_lag_ms']['p99']:.1f} {frames / 1e3:.0f}k/s "
        f"us {cores('sessions') / frames * 1e6:.2f}/{cores('squad') / frames * 1e6:.2f} "
        f"{phase['bytes_per_delivery']:.1f} B up {phase.get('packets_sent_per_player_s', 0):.1f} "
        f"servers {phase['server_cores']:.1f} {each} stolen {cores('stolen'):.1f}"
    )


def main() -> int:
    with tempfile.NamedTemporaryFile() as report:
        command = [*sys.argv[1:], "--report", report.name]
        run = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        assert run.stdout
        samples, output = [], []
        for line in run.stdout:
            output.append(line)
            if playing := re.search(r"Playing for (\d+)s", line):
                begins = time.monotonic() + START_NOTICE_SECONDS
                for second in range(int(playing[1]) + 1):
                    time.sleep(max(0, begins + second - time.monotonic()))
                    samples.append(sample(run.pid))
        if run.wait():
            print("".join(output[-20:]), end="")
        text, start = Path(report.name).read_text(), 0
    for phase in json.loads(text)["phases"] if text else []:
        end = start + int(phase["seconds"])
        print(describe(phase, samples[start], samples[end]))
        start = end
    return run.returncode


if __name__ == "__main__":
    sys.exit(main())
