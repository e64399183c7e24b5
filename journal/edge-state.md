# Edges: all the state, or only their clients' topics

## The problem

An edge holds the whole world and applies every commit, so that cost grows with edges times commits. At 200,000 players
and 100 edges, each holds 15 million rows to serve 2,000 clients. The guess was that thin edges would win there.

## The two designs

**Full (kept).** An edge takes the log, applies it, and evaluates its own clients' views.

**Thin.** A node upstream evaluates the views of many edges' clients. It tracks which edges watch each topic, and cuts
each release into one message for each edge. A shared operation is encoded once, and crosses a link once however many
clients there watch it. The edge decodes the message and runs the same fan-out and outboxes. It holds no rows.

Commit `b0e4e31` has both, in `experiments/src/link.rs` and `edges.rs`:

    cargo run --release -p worldkeep-experiments -- edges workloads/peak.toml 40000 0 5 SEED
    cargo run --release -p worldkeep-experiments -- edges workloads/capacity.toml 200000 0 3 SEED

The real writer plays Emberfall's mix, and the real views serve the bots' nine queries. Players are spread evenly over the
edges, whatever their place on the map. Every link's messages are built, and one edge of each kind is run. All of its
clients got the same number of bytes from both. The first 200 also had their caches rebuilt, and saw the same offsets
and ended with the same rows. The bytes themselves may differ, since rows in a transaction are ordered by topic number.

It all runs in one process on simulated time, and the measure is the thread's CPU time, because the machine (32 vCPUs of
AMD EPYC, load average 40 to 60) was shared and overloaded. Figures are medians of seeds 1 to 3. Times were up to half
above or below the median; bytes and memory (on the heap) are within a few percent. There are no sockets, so neither
side pays for its links or its clients' writes. The thin edge has only the path down: calls and query changes going up
were not built, and first snapshots did not cross the link.

## Results

One edge, and the link to it:

| Players | Edges | Full: cores | MiB | MB/s | Thin: cores | MiB | MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40,000 | 10 | 0.18 | 237 | 1.95 | 0.022 | 4.6 | 2.30 |
| | 30 | 0.09 | 226 | 1.95 | 0.007 | 3.6 | 1.21 |
| | 100 | 0.08 | 218 | 1.95 | 0.003 | 0.9 | 0.54 |
| 200,000 | 10 | 1.10 | 1,112 | 10.1 | 0.25 | 34 | 12.1 |
| | 30 | 0.58 | 1,056 | 10.1 | 0.061 | 15 | 5.97 |
| | 100 | 0.50 | 1,022 | 10.1 | 0.017 | 3.9 | 2.40 |

Full edges cost the nodes upstream only [the feed](edge-feed.md). For thin edges, with one node upstream:

| Players | Edges | Applying and views: cores | Cutting: cores | MiB | MB/s out | Cores in all: thin | full |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40,000 | 10 | 0.49 (0.40–0.59) | 0.04 | 339 | 23 | 0.75 | 1.8 |
| | 30 | | 0.03 | 343 | 36 | 0.74 | 2.8 |
| | 100 | | 0.04 | 346 | 54 | 0.81 | 8.0 |
| 200,000 | 10 | 3.5 (2.8–3.6) | 0.19 | 1,602 | 121 | 6.2 | 11 |
| | 30 | | 0.23 | 1,622 | 179 | 5.6 | 17 |
| | 100 | | 0.24 | 1,634 | 240 | 5.4 | 50 |

Views run on one thread, so 3.5 cores means that one upstream **cannot** serve 200,000 players. It takes a tier of full
nodes. One of ten, with 20,000 players on ten thin edges, took 0.83 of a core and 1,108 MiB, and sent 24 MB/s. From that:

| 200,000 players, 100 edges | Cores | Memory | All links |
| --- | --- | --- | --- |
| Full edges | 50 | 100 GiB | 1,010 MB/s |
| Thin edges under ten full nodes | 10 | 11 GiB | 340 MB/s |

Placing players by map region cut the links of 100 thin edges from 240 MB/s to 87, and at 40,000 players from 54 to 17.
But the engine would have to know the game's map.

## Failover

No fault was run on thin edges. This is reasoned from the measured cost of subscribing, about 120 µs and 3.8 KB a client.

| What is lost | Full | Thin |
| --- | --- | --- |
| The primary | Edges keep their clients and views | The same, unless it was an upstream |
| The node that feeds an edge | The edge asks any other for the next entry; clients only wait | Its clients' views are gone, and must be built again on another upstream |
| An edge | Its clients subscribe on all the other edges, side by side | They subscribe on the few upstreams; a new edge needs no checkpoint |

Building views again took 4.6 s of one thread and 149 MB of snapshots for 40,000 clients, and 2.3 s and 77 MB for one of
the ten upstreams. That work would land on threads that are already 80% busy. [Resuming](resume.md) sends fewer bytes, but
takes as much time. A warm spare for each upstream would hide it, at twice the tier's cost.

## Why full edges stay

The guess was right about resources: at 200,000 players and 100 edges, thin ones need a fifth of the CPU and a ninth of the
memory. Add socket writes, which are the same for both (an estimated 40 cores for a 20 ms hold), and the CPU saving is a
little under half. At 40,000 players and 10 edges it is one core beside about eight for sockets, and the links carry more.

Against that, thin edges need a second kind of node, add a hop, and turn the loss of a feeding node from a pause into
seconds of resubscribing. Full edges fit at both sizes, and a few large ones get most of the saving with no new part: ten
take 11 cores and 11 GiB in all. Their limit is the thread that applies and evaluates. At 200,000 players it is 0.4 busy
with no clients and 0.8 with 20,000, so ten edges is about the fewest there.

Thin edges are the design to build if edges must be many and small, or if the world outgrows an edge's memory.
