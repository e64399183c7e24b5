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
| A share that grows with the hold, from a fifth at once to all at 12 ms | Kept, and [changed later](#the-network-was-the-narrower) |
| The queueing delay that acknowledgements show | Added later, as below |

The thread times each flush and averages the cost over about 2,000 frames. With 40,000 players over WebSockets and TLS, on
one saturated machine, in turn with 0.1.0 and the budget that its runner had set:

| | p99 (ms) | Frames a second (thousands) |
| --- | --- | --- |
| 0.1.0 | 67.6, 89.1, 58.9 | 848, 809, 887 |
| Self-set (1e075f5) | 72.7, 87.6, 84.5 | 871, 798, 802 |

The ranges overlap, and the last pair is much worse. Both are limited by the CPUs here, so this shows only that the rule
reaches the same rate with no setting.

## The network was the narrower

On 27 edges of 4 cores, the peak made 3.1 million frames a second with session threads that were 29% busy. Each machine's
packets pass through one process, which saturates near 120,000 a second and then queues for seconds. Each row is one run, and
the last was on other machines.

| Budget | Frames a second | p99; p99.9 | p99 at 20 ms and 1% loss |
| --- | --- | --- | --- |
| By CPU alone (b8a9e49) | 3.1 million | 42.8; 235 | 709 |
| Capped by hand | 1.9 million | 32.1; 135 | 61.7 |
| With the two changes below (9a622b0) | 2.3 million | 34.0; 43.0 | 58.4 |

**The share grows with the square of the hold.** Those edges then hold frames for about 5 ms, which saves a quarter of them.

**A rise in many round trips sets a least hold.** Each path times five packets a second. A thread takes 128 of those, and compares the
delay that two in five reach with the least such figure of the last 15 to 30 s. If it rose by more than the present hold, and by
6 ms, the time between a client's frames grows by a quarter, or by 60% if the last step was not enough. The hold halves in 12 s.

| Option | Verdict |
| --- | --- |
| Cut a rate, as TCP does | Only reasoned about. A stall at low load would leave a low cap for the peak that follows, while a false step of the hold costs a few ms at any load |
| Each client's hold follows its own delay | Only reasoned about. Polling and Wi-Fi would look like a queue |
| The lowest delay of a window | Only reasoned about. It misses a queue that half of the clients are behind |
| Steps of a quarter only | In the test's model, a network with half the capacity needed still queued 516 ms after 5 s, since the answers come late too. With the larger second step it is 31 |

No run shows how much of the gain is the second change's. It sees neither a network that drops without queueing, nor clients that
have only WebSockets.

**A mistake (f0091df).** The square at first started from a twentieth of the thread's time. Where frames are rare each costs several
times as much, so 1,000 players were held for 6 ms, and their p99 at 2% loss rose from 42 to between 48 and 59. With bots that poll in
step it rose from 54 to 70, probably because their delays passed for a queue. Now a thread's first 10,000 frames a second leave
at once, and no delay is answered below that rate.

## A hold that no player can see

A share of each thread's time made 8,000 players take 8.2 cores for a p99 of 11.9 ms, and the more threads there were, the more it spent. It is gone, with the
measuring of a frame's cost. A node now writes 40,000 frames a second at once, and any more when their first transaction is 14 ms old. Counting from the
transaction lets a slow commit shorten the hold. Own results go first, but one frame in eight is a held one.

These are single runs of 7 s, with 8,000 players on an idle 32-core EPYC of family 25.

| Hold | Rests: sessions; writer | Cores: sessions; all | p99; own p50 (ms) |
| --- | --- | --- | --- |
| afed090d | | 5.2; 8.2 | 11.9; 2.2 |
| 8 ms | none | 4.6; 8.3 | 12.0; 1.8 |
| 12 ms | none | 4.4; 8.1 | 16.2; 1.8 |
| 12 ms | 1 ms; none | 3.3; 6.5 | 18.2; 2.9 |
| 12 ms | none; 1 ms | 3.8; 6.0 | 16.8; 2.4 |
| Until 14 ms old | 1; 1 | 3.1; 5.1 | 18.8; 3.9 |
| The same | 2; 2 | 3.2; 4.8 | 19.6; 5.5 |
| The same, kept; the host took 2.7 cores | 1; 2 | 3.7; 5.5 | 22.7; 6.2 |
| The same, with all servers on 4 CPUs | 1; 2 | 2.2; 3.2 | 25.2; 4.7 |

The guess was that a longer hold would save the cores, and that the rests could go. But the hold alone saved nothing: waking threads costs more than the frames.
So the rests stay, while frames are held. The aim of 4 cores at 20 ms was missed.

Congestion control now drops each round trip that began or ended while its thread stood still for 4 ms. In the peak's runs on loopback, with up to 4.8 cores
taken by the host, twelve threads took two steps in all.

## By the calls' own time

A transaction's age needs the primary's clock, and [on separate machines](full-networks.md) the clocks differ by more than the hold. Each thread already times one of its calls every 20 ms.
The hold is now 14 ms less that time, and at least 5. A transaction's age counts only by how much it exceeds the usual one.

## Waking once for each batch

A resting session thread slept for 1 ms at a time, whatever came. Now it sleeps until a release comes, so results leave at once, and all threads pass their calls on together.
These are single runs of 8 s with 8,000 players on an idle 32-core EPYC of family 25. The bots' cost for a frame, which did not change, shows how the machine drifted.

| The writer's rest | Cores: replicas; all | Bots' µs | p99; own p50 (ms) |
| --- | --- | --- | --- |
| b06eb46d: 2 ms | 0.75; 4.1 | 14.8 | 18.6; 3.9 |
| 2 ms (kept) | 0.61; 4.1 | 15.4 | 19.6; 3.8 |
| 2.6 ms, and 0.5 ms more hold | 0.57; 4.1 | 15.9 | 21.5; 4.7 |
| 3 ms | 0.48; 3.6 | 14.2 | 21.0; 4.9 |

We had expected 0.8 cores from this, and it saves about 0.15. The earlier figure of 5 cores was not reproduced with any build.

On 8 cores, saturated session threads woke the replica at every turn, for a few calls. So a thread now reads its sockets only twelve times in a hold, and the writer rests for an eighth
of a long one. A stall now means 6 ms.

## A primary without players

Later, 8,000 players took 5.1 cores, and we blamed packing. That costs 0.2 of them. The rest came from [spreading](moving-players.md): the primary gives its players away while the others have room.
It then holds no frames, so its writer never rested, and all threads but the sessions' took 2.3 cores where they had taken 1.4.

Each node now reports its slack to the primary, and the writer rests for as long as half of all players' nodes allow, up to 2 ms. That also holds where all players are on edges, which adds about 1 ms to an own result there while frames are held.

| Session threads a node | Cores; p99 (ms), in single runs |
| --- | --- |
| 2, where the primary keeps its players | 3.7; 19.8 |
| 4, the runner's choice | 4.2; 19.8 |
| 5, while the host took 0.5 cores | 5.0; 20.0 |
