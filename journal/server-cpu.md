# Where a node's CPU goes

## Problem

Emberfall played with a clean audit at 40,000 players, but no node had been profiled. The aim was the most players at
p99 50 ms with all three voters on 8 cores. The machine is a 32-core AMD EPYC VM with no hardware counters, so profiles
are of the CPU clock. Figures marked *busy* were taken while builds kept it at a load average of 30 to 60. They
repeat within about 15%, and say nothing about latency.

The first profile (27,500 players, *busy*) gave 67% to the session threads, 14% to committed state, 7% to the replicas,
7% to the writers and 5% to the logs. In a later one, 75% of a session thread's time was inside `send`, and 28 of those points were
the receiving half of TCP, which on loopback runs on the sender's CPU. No kernel function stood out: a write touches two
cold sockets, two timers and the reader's `epoll`. So the number of frames decides the capacity, and the rest decides how
many cores are left to write them.

## Kept

| Change | Before | After |
| --- | --- | --- |
| A view that moves asks for the rows of all its cells before it reads one. Before, it read ahead within each cell | waiting for rows: 1.55% of all samples | 0.38% |
| A shard looks through a release for the outboxes that it will touch, and asks for them first | `Shard::release`: 5.4% of all samples | 1.3% |
| A thread returns freed memory every 2 s | 17.6 KiB for each idle client | 6.7 KiB; 12.3 with TLS |
| While frames are held, the writer and the shards rest for a sixteenth of that time, 2 ms at most | 2.07 cores outside the session threads | 1.59 |
| The runner gives each node its share of threads and of the packet budget | each node counted on all CPUs | |

The first two are *busy* figures. A shard also asks for the next frame's memory before each write. That showed no gain of
its own: the time moved into `flush`, where the processor waits for the page walks.

## On a quiet machine

These are single runs of `steady.toml` cut to 10 s. The same set-up gave 62 and 70 ms a few minutes apart, so only larger
differences mean much. With 27,500 players, the servers on 8 cores, and 10 bot threads unless it says otherwise:

| Set-up | Frames a second | Cores: sessions; all else | p99 |
| --- | --- | --- | --- |
| As built: 2 session threads a node | 521,000 | 5.56; 1.59 | 62 ms |
| No rest for the writer and the shards | 492,000 | 5.39; 2.07 | 77 ms |
| 24 bot threads | 482,000 | 5.46; 1.81 | 68 ms |
| 3 session threads a node, budget 560,000 | 504,000 | 7.7 in all | 89 ms |
| Budget 400,000, frames held 40 ms | 461,000 | 7.2 in all | 71 ms |
| Clients that delay acknowledgements | 359,000 | 6.9 in all | 107 ms |

A late acknowledgement is sent by a timer on the CPU that received the frame, which on loopback is the server's. So the
Rust client delays them only on other links.

With 40,000 players and everything on the 32 CPUs:

| Set-up | Frames a second | p99 |
| --- | --- | --- |
| As built: 4 nodes with 3 session threads each, 18 bot threads | 1,016,000 | 45 ms |
| 4 session threads a node, budget 1,050,000 | 1,031,000 | 74 ms |
| The same with 1,100,000 and 12 bot threads | 1,090,000 | 66 ms |
| Servers on CPUs 0-15, 15 bot threads on the others | 949,000 | 54 ms |
| No edge, 5 session threads a voter, budget 900,000, frames held 33 ms | 888,000 | 67 ms |

A frame costs a session thread about 11 µs, and the bots about as much again. In both tables the session threads never
rest, so the budget and `hold_max` do not decide the wait: the CPUs do. That is why 8 cores of that machine held 20,000
players at 50 ms and not the 27,500 aimed for, and why peak on it was at the edge of 50 ms.

## On a faster machine

The later work was on a newer EPYC, where a frame costs 7 µs. With no change at all, `dee9343` played the peak there at a p99
of 29 ms, and 35,000 players on 8 cores at 49.9. So **most of the step from 20,000 players to 35,000 is the machine's**.
SpacetimeDB gained less from it, going from 5,500 to 7,000, and that is most of why the ratio rose from 3.6 to 5.

These are runs of 12 s with 40,000 players on 8 cores. Equal set-ups differ by 10 ms, since the slowest session thread
decides the p99.

| Design | p99, ms | Verdict |
| --- | --- | --- |
| No spare node unless there are faults, so one copy of the world less; a budget that the CPUs can just fill | 47 to 60 | kept |
| 9 or 12 session threads, not 6, to use the idle core | 84 to 101 | They write 940,000 to a million frames, not 850,000, but each waits whole time slices for a CPU |
| The same with scheduler slices of 300 µs | no better | |
| 9 threads and a fixed hold of 35 ms | 55, 56 | |
| Resting for a 16th of the hold, a 40th, or not at all | no clear difference | left alone |
| Shards that any of a node's threads may take (commit `3e273d8`) | 50 to 57, against 55 to 60 beside it | Removed. The unevenness is between nodes, which it cannot mend |
| Reno in place of BBR, which arms a timer for each socket | no difference, here or between machines | |

Six threads use six cores, nearly all of it in the kernel's TCP. Everything else on three voters takes under one. So what is
left to gain is one idle core, and after that only a transport that costs less than a TCP write for each frame.

[The views](views.md) and [the writer](writer-speed.md) then became cheaper. [The final sweep](figures-of-0.1.0.md#players-on-8-cores)
has 35,000 players at 36 to 42 ms, but the 49.9 was one run with a fourth node, so that is no measure of those changes. Timed in
turn on an idle machine of the older kind, with 22,500 players and three nodes each, they show no gain in p99:

| Seeds 401, 402, 403 | p99, ms | Thousands of frames a second |
| --- | --- | --- |
| `dee9343` | 52.2, 47.9, 43.0 | 518, 540, 548 |
| `58752cd` | 48.6, 48.1, 45.8 | 559, 587, 601 |

The peer is near its cliff at 7,500 players. One build of it gave 44.8, 48.8, 48.3 and 55.2 ms there on a morning when
Worldkeep's 40,000 gave 47 to 60. A second, in the final sweep, gave 53, 138 and 1,605. Taking the first build's median would
make the ratio 4.7.

## Tried and dropped

| Option | Result |
| --- | --- |
| Look topics up by a slice of the row, with no copy of the key | 1.08 and 0.78 µs a commit before, 1.06 and 0.77 after (*busy*): too little for a second path |
| No huge pages (`MIMALLOC_ALLOW_THP=0`) | a voter at 3 million rows falls from 602 to 488 MiB, but a commit takes 1.39 and 1.24 µs instead of 1.09 and 0.96 (*busy*). The variable is there for whoever is short of memory |
| Return memory at once (`MIMALLOC_PURGE_DELAY=0`) | 581 MiB for that voter and 3.8 KiB for an idle client; every large buffer would be a page fault again |
| Return only what the allocator considers overdue | 9.1 KiB for an idle client, 5 s after the logins |

Only reasoned about:

- `io_uring`: the system call itself is a few percent of a write.
- Keeping a shard's calls for 2 ms before passing them on would save about 0.15 of 8 cores, and cost 2 ms of the 50.
- Making a caller's own result wait its turn would save about 4% of the frames, and make it several times later.

## Wrong guesses

- Idle clients' memory was put down to handshake buffers freed on another thread. Freeing them on their own thread changed
  nothing: the allocator returns memory only in the course of later work, and a quiet node has none.
- The committed thread's 2 to 3 µs a commit on a small edge looked like the views' cost. Alone, in batches of 60, applying
  and routing take 0.8 to 1.2 µs (`cargo bench -p worldkeep-views -- edge`, 3 million rows, no streams, *busy*), most of
  it the store's cache misses.
- On the busy machine, delayed acknowledgements seemed to cost the server nothing (11.2 µs of system time a frame, against
  11.0). A profile with callers showed 7% in their timer, and the quiet runs above showed much more.
- `crowd.toml` at 2,000 players first scored 192 ms. Its two bot threads were saturated; with 14 it scores 5 to 6 ms.

## The bots

On loopback the sender also pays for waking the reader, which no server does for a real player. While frames keep coming,
bots now nap for 150 µs between rounds instead of sleeping in `epoll`. The share of a session thread's time under the lock
that wakes readers fell from about 20% to 10% (*busy*; the second run also had half as many bot threads). The nap is part
of every measured latency.

Three reports showed one or two "healthy" disconnects with no reason, always in the last phase. The bots had dropped those
sockets themselves. In a run's last 50 ms a bot counts as caught up without a newer call to prove it, and one that had just
asked to reconnect still looked live. It now asks after that check, not before.
