# Outboxes: copies, or cursors into shared logs

## The problem

A change is encoded once, and at peak reaches 76 clients on average, or 8,000 for the hot market row. Copying it to each
costs time and memory for every delivery, and a stalled reader keeps its own copy of everything. Shared logs should avoid
both. The question was whether merging them costs more than that.

## The two designs

**Copies (kept).** Each delivery is appended to its client's open frame, which is ready to write as it stands.

**Cursors.** An operation is stored once in each shard, in its topic's log. An append touches only the watchers that had
nothing pending on that topic, and gives each a cursor. When a frame is due, the logs on which the client has a cursor are
merged in commit order, and a row that moved between two of its topics is netted. Entries count their cursors, so a log
is cut as soon as its slowest reader moves.

Commit `b0e4e31` has both, the second in `experiments/src/shard/cursors.rs`:

    cargo run --release -p worldkeep-experiments -- outboxes workloads/peak.toml 40000 PHASE 10
    cargo run --release -p worldkeep-experiments -- outboxes workloads/crowd.toml 5000 0 5

The real writer plays Emberfall's mix, the real views serve the bots' nine queries, and the real pacer decides when to
write. One shard of eight is run. In every scenario each of its clients got the same bytes from both, apart from where
frames were cut.

It all runs in one process on simulated time, and the measure is the thread's CPU time, because the machine (32 vCPUs of
AMD EPYC, load average 40 to 60) was shared and overloaded. The two designs ran alternately, five times each. Runs differ
by a factor of two or more, so trust the ratio. A frame is copied to a ring in place of a socket, so caches are warmer
than in a node, and neither side prefetches as a node does. Memory is the shard's peak on the heap, watcher lists included.

## Results

At the default budget of 100,000 frames a second unless it says otherwise. Medians, with the range.

| Scenario | Deliveries a second | Copies, ns each | Cursors, ns each | Ratio | Copies, MiB | Cursors, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| Steady, 5,000 of 40,000 clients | 594,000 | 61 (61–165) | 175 (139–229) | 2.9 | 7.0 | 17.7 |
| The same, budget 200,000 | 594,000 | 122 (109–152) | 267 (243–291) | 2.2 | 7.0 | 17.6 |
| Storm: 8,000 watchers, 200 changes a second | 794,000 | 88 (47–120) | 176 (86–214) | 2.0 | 7.0 | 17.7 |
| 500 readers stalled for 10 s, 59 of them here | 594,000 | 61 (60–84) | 138 (135–198) | 2.3 | 10.4 | 22.2 |
| Crowd, 625 of 5,000 clients | 3,914,000 | 19 (19–19) | 44 (44–45) | 2.4 | 1.1 | 1.0 |
| The same, budget 20,000 | 3,914,000 | 14 (11–20) | 36 (29–47) | 2.7 | 2.7 | 1.0 |

When the 59 stalled readers woke, the last flush took 0.3 ms with copies and 9.7 ms with cursors.

## Why copies stay

- **Cursors put the copy off, and do not avoid it.** Each client needs its own frame in commit order, with its own offset
  steps. So every delivery is still copied once, and now it is sorted first. An operation is too small for sharing to pay.
- **Most topics have few watchers in a shard.** A log and an entry of 64 bytes then cost more than the copies that they
  replace. Cursors use less memory only in the crowd, where neither uses much.
- **Stalled readers were the case for cursors, and cursors lost it**: 4.5 MiB more, against 3.4. Such readers are spread
  over the map, so each pins logs that few others need. Their merging also falls due all at once.
- An outbox's length is its client's lag in bytes, which is what the limit is stated in. With cursors that would take a
  sum over logs, which was not built and is not in these times.

Copying takes 0.04 to 0.08 of a core for each shard, beside about 0.6 for 100,000 socket writes, so even a free fan-out
would gain little.

A first version indexed the logs by the node's topic numbers and kept larger buffers, and took 52 MiB. Sharing one merged
run among clients with the same topics might help in a crowd. It was only reasoned about: private topics cut into those
runs, and copies are already cheapest there.
