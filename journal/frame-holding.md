# When to write a frame

## The problem

At peak there are 4.75 million deliveries a second, and a socket write costs 6 to 9 µs. Written as they come, one frame
for each client and millisecond, they make 4.2 million frames a second: 25 cores or more. So frames must be held. But a
quiet world should not wait at all.

## Four rules

| Rule | A frame leaves |
| --- | --- |
| Budget (kept) | in the order of first pending changes, as fast as a packet budget allows, and after 35 ms at most |
| Last write | a set time after that client's last write, or at once if that has passed |
| Fixed | a set time after its first pending change |
| Steered | as fixed, with the time steered each millisecond so that frames meet a budget on average |

Under all four a caller's own result leaves at once. Commit `b0e4e31` has them in `experiments/src/shard/holding.rs`:

    cargo run --release -p worldkeep-experiments -- holding workloads/peak.toml 40000 0 10

The real writer plays Emberfall's mix with random arrivals. The real views, outboxes and pacer serve the bots' nine
queries. It all runs in one process, on simulated time in steps of 1 ms, with no sockets, because the machine was shared
and overloaded. So the figures are counts, and a wait is **the hold alone**, without commit or network. One shard of at
most 5,000 clients is run, and its frames are multiplied by the number of shards. There is one seed, for 10 s (60 s at
400 players). Times were swept in steps of 1 ms and budgets in steps of 2.5%, so smaller differences mean nothing. Every
run checks that each client gets the same bytes as with no holding, apart from where frames are cut.

## Fewest frames a second, in thousands

At equal p99, with the p50 in ms in brackets:

| Players | p99 (ms) | Budget | Last write | Fixed | Steered |
| --- | --- | --- | --- | --- | --- |
| 400 (21.7 unheld) | 5 | 21.2 (0) | 20.7 (0) | 16.9 (5) | 18.9 (2) |
| | 10 | 19.5 (1) | 18.8 (0) | 13.9 (10) | 15.2 (7) |
| | 20 | 14.0 (8) | 14.7 (7) | 10.4 (18) | 11.0 (16) |
| | 30 | 10.4 (15) | 11.6 (13) | 8.3 (22) | 8.8 (21) |
| 10,000 (725 unheld) | 5 | 639 (1) | 653 (0) | 516 (5) | 537 (4) |
| | 10 | 472 (6) | 555 (2) | 407 (10) | 430 (8) |
| | 20 | 323 (13) | 403 (8) | 290 (15) | 304 (14) |
| | 30 | 244 (19) | 305 (14) | 227 (20) | 239 (19) |
| 40,000 (4,236 unheld) | 5 | 2,975 (2) | 3,191 (1) | 2,489 (5) | 2,564 (4) |
| | 10 | 2,087 (6) | 2,486 (4) | 1,855 (8) | 1,902 (8) |
| | 20 | 1,357 (12) | 1,676 (9) | 1,259 (13) | 1,314 (12) |
| | 30 | 1,027 (17) | 1,240 (14) | 962 (18) | 1,004 (17) |
| 40,000, market storm | 20 | 1,392 (11) | 1,685 (9) | 1,306 (12) | 1,348 (12) |
| | 30 | 1,027 (16) | 1,241 (14) | 987 (17) | 1,030 (16) |

At equal p50, with the p99 in brackets:

| Players | p50 (ms) | Budget | Last write | Fixed | Steered |
| --- | --- | --- | --- | --- | --- |
| 400 | 2 | 18.2 (12) | 17.5 (13) | 19.5 (2) | 18.9 (5) |
| | 10 | 12.7 (23) | 12.7 (26) | 13.9 (10) | 13.4 (14) |
| 10,000 | 2 | 593 (6) | 555 (10) | 621 (2) | 608 (3) |
| | 10 | 376 (16) | 358 (24) | 407 (10) | 389 (12) |
| 40,000 | 2 | 2,900 (6) | 2,871 (7) | 3,234 (2) | 3,055 (3) |
| | 10 | 1,501 (17) | 1,569 (22) | 1,494 (15) | 1,485 (16) |

How even the packets are: frames in a busy 10 ms (the 99th percentile) over the mean, at 40,000 players and p99 30 ms.

| | Budget | Last write | Fixed | Steered |
| --- | --- | --- | --- | --- |
| Steady | 1.00 | 1.36 | 1.43 | 1.62 |
| Market storm | 1.00 | 1.36 | 1.46 | 1.80 |

## Why the budget stays

**Holding from the last write loses where it counts.** It spends a frame on every change that finds a client quiet. That
buys the median, at best 6% fewer frames at equal p50. But the target is a p99, and at 20 to 30 ms it needs 21 to 25% more
frames with 10,000 players or more.

**A fixed hold needs the fewest frames at any p99**, so the budget is not the most frugal rule. The budget's hold swings
with each burst, and its p99 is the top of the swing. The gap is 6 to 7% at peak and 20 to 30 ms, and up to 28% in a small
world, which has packets to spare. But a fixed hold has to be set for the peak, and then 400 players wait 20 ms too. One
budget of 800,000 gives a p99 of 0 ms at 400 players and 2 ms at 10,000.

**Steering was built to get both**, and nearly does. But at peak it saves only 2 to 3%, and it passes bursts on, at 1.6
to 1.8 times the mean. A thread or a network that saturates is limited by its bursts, and only the budget caps them.

## What it means for sizing

The budget must be large enough, or the 35 ms limit takes over and the rule becomes a fixed hold, bursts included.

| Budget of all threads, 40,000 players | Frames a second | p50, p99 (ms) |
| --- | --- | --- |
| 800,000 | 864,000 | 20, 35 |
| 1,200,000 | 1,200,000 | 14, 24 |
| 1,600,000 | 1,600,000 | 10, 16 |

## A budget that sets itself

The budget was a constant for each thread, and every good figure had it set by hand for the machine. A frame costs from 6 to
17 µs, by processor, carrier and TLS, so no constant is right.

| Option | Verdict |
| --- | --- |
| A constant | Too high, it saturates the thread and calls wait. Too low, it holds frames beside idle CPUs |
| A fixed share of the thread's time | Not built. A high share spends a whole core to save 2 ms in a small world, and a low one misses the peak |
| A share that grows with the hold, from a fifth at once to all at 12 ms | Kept |
| The queueing delay that acknowledgements show | Not built. A client that polls once a frame adds up to 17 ms of its own, and there was no narrow network to try it on. The operator's cap remains for that case |

The thread times each flush and averages the cost over about 2,000 frames. With 40,000 players over WebSockets and TLS, on
one saturated machine, in turn with 0.1.0 and the budget that its runner had set:

| | p99 (ms) | Frames a second (thousands) |
| --- | --- | --- |
| 0.1.0 | 67.6, 89.1, 58.9 | 848, 809, 887 |
| Self-set (1e075f5) | 72.7, 87.6, 84.5 | 871, 798, 802 |

The ranges overlap, and the last pair is much worse. Both are limited by the CPUs here, so this shows only that the rule
reaches the same rate with no setting. It has not been run on separate machines.
