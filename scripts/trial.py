#!/usr/bin/env python3
"""Plays once, and changes switches every two seconds: trial.py WORKLOAD 'a1,b2 c1' ROUNDS [OPTIONS]

With ROUNDS as `10s`, each phase lasts so long under the first switches, and gets a line.
"""
import glob, importlib, json, os, re, statistics as st, subprocess, sys, tempfile, time
from collections import defaultdict
cost = importlib.import_module("frame-cost")
name, variants, rounds, *options = sys.argv[1:]
variants, folder, WARM = variants.split(","), tempfile.mkdtemp(), 5
P = int(os.environ.get("P", 2))
by_phase = rounds.endswith("s")
order = [] if by_phase else [v for r in range(int(rounds)) for v in (variants[::-1] if r % 2 else variants)]
seconds = int(rounds[:-1]) if by_phase else WARM + P * len(order)
text = re.sub(r"(?m)^seconds = .*", f"seconds = {seconds}", open(f"workloads/{name}.toml").read())
open(f"{folder}/w.toml", "w").write(re.sub(r"slow_seconds = .*", "slow_seconds = 4", text))
def switch(to):
    open(f"{folder}/next", "w").write(to.strip("-"))
    os.rename(f"{folder}/next", f"{folder}/knobs")
switch(variants[0])
began = time.time()
run = subprocess.Popen([os.environ.get("BIN", "target/release") + "/emberfall", "run", f"{folder}/w.toml", *options, "--report", f"{folder}/r"], env=os.environ | {"KNOBS": folder}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
samples, output = [], []
for line in run.stdout:
    output.append(line)
    if playing := re.search(r"Playing for (\d+)s", line):
        zero = time.time() + 1
        for second in range(int(playing[1]) + 1):
            time.sleep(max(0, zero + second - time.time()))
            if second >= WARM and (second - WARM) // P < len(order):
                switch(order[(second - WARM) // P])
            samples.append(cost.sample(run.pid))
if run.wait():
    print("FAILED", "".join(output[-3:])[-300:])
phases = json.load(open(f"{folder}/r"))["phases"]
probes = {f: [list(map(int, l.split())) for l in open(f) if l.count(" ") == 4 and l.endswith("\n")] for f in sorted(glob.glob(f"{folder}/probe*"))}
p99s = [p for phase in phases for p in phase["p99_by_second"][:seconds]]
def describe(which):
    cores = lambda k: sum(samples[s + 1][k] - samples[s][k] for s in which) / sum(samples[s + 1]["clock"] - samples[s]["clock"] for s in which)
    holds, nodes, every, means, frames, net = [], defaultdict(list), defaultdict(list), [], 0, 0
    size = 0
    for f, rows in probes.items():
        own = []
        for before, row in zip(rows, rows[1:]):
            if (row[0] / 100 - zero) // 1 in which:
                own.append(row[1] / 1e3); nodes[f.split("-")[-2], row[0]].append(own[-1]); every[row[0]].append(own[-1])
                size += row[3] - before[3]; frames += row[4] - before[4]; net = max(net, row[2] / 1e3)
        holds += own; means.append(st.mean(own or [0]))
    frames = frames / len(which) or phases[which[0] // seconds]["frames"] / seconds
    top = lambda l: sorted(l or [0])[len(l) * 97 // 100]
    rest = sum(map(cores, ["writer", "committed", "replica", "log", "other"]))
    return (f"{frames / 1e3:.0f}k us {cores('sessions') / frames * 1e6:.1f}/{cores('squad') / frames * 1e6:.1f} "
        f"hold {min(means or [0]):.0f}-{max(means or [0]):.0f} top {top(holds):.0f}/{top([*map(st.mean, nodes.values())]):.0f}/{top([*map(st.mean, every.values())]):.0f} {size / len(which) / 1e6:.0f}MB "
        f"ses {cores('sessions'):.1f}+{cores('sessions waited'):.1f} rest {rest:.1f} st {cores('stolen'):.1f} [{' '.join(f'{p99s[s]:.0f}' for s in which)}]")
print(name, *options, f"{time.time() - began:.0f}s", re.search(r"family\s*: (\d+)", open("/proc/cpuinfo").read())[1])
for n, p in enumerate(phases):
    own, hops = p["latency_ms"]["own"], p.get("inside", {})
    print(f"{p['name'][:4]} {p['score_ms']:.1f} own {own['p50']:.1f}/{own['p99']:.0f} lag {p['send_lag_ms']['p99']:.1f} {p['bytes_per_delivery']:.1f}B up {p.get('packets_sent_per_player_s', 0):.1f} srv {p['server_cores']:.1f} mv {p.get('moves')}",
        describe(range(n * seconds, (n + 1) * seconds)) if by_phase else "")
if os.environ.get("HOPS"):
    p = max(phases, key=lambda p: p["score_ms"])
    print([n["clients"] for n in p["nodes"]], *(f"{a[0][:3]} {a[1]:.1f}/{b[1]:.0f}" for a, b in zip(p["inside"]["hop_ms"], p["inside"]["slowest_hop_ms"])))
for v in variants if order else []:
    print(f"{v}:", describe([WARM + P * n + P - 1 for n, it in enumerate(order) if it == v]))
subprocess.run(["rm", "-r", folder])
