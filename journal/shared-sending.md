# Session threads send for each other

## The problem

The peak's worst phase had been 31 to 39 ms, and was then 45, 61 and 69. Packed frames, moves, spreading and the end of thread placement had landed on one day, and we only guessed that packing was the cause.

Commit 272e376e has switches that change every two seconds of one run, and each session thread notes every 10 ms how long its oldest frame has waited. `scripts/trial.py` in that commit drives them.
All runs on this page were on otherwise idle VMs of 32 cores (EPYC, family 25), with clean audits.

The peak's phases took 43, 46, 39 and 40 ms there.

| Suspect | Seen |
| --- | --- |
| Spreading | Each node had 13,333 players, and none was moved |
| The pacer's rule | The network's hold was zero. All twelve threads were full, so only their speed set the hold |
| The commit path | 4.3 ms from a call's arrival to its fan-out. The slowest hundredth of traced calls took no longer there, but their frames then waited 46 ms, where the mean was 26 |
| Packing | 1.1 µs of a frame's 9.6, which is a tenth of the frames and about 4 ms |
| **Uneven threads** | In the market storm, threads with equal numbers of players had mean holds from 23 to 34 ms |

The p99 is the 97th percentile of all threads' holds, and 7 ms more. In that storm the percentile was 39 ms. It would have been 31 if each node's four threads had been even, and 29 if all twelve had.
Which thread is slow changes within seconds, so moving connections would come too late. We take it to be the host, which gives some virtual CPUs half of a core.

## Options

Each is four single seconds of `steady.toml` with 40,000 players. The rows of a group took turns in one run.

| | Thousand frames a second | The threads' mean holds; 97th percentile | p99 of each second, ms |
| --- | --- | --- | --- |
| As it was | 1,248 | 18 to 24; 29 | 34, 34, 33, 40 |
| No packing | 1,388 | 17 to 20; 27 | 30, 29, 28, 43 |
| **A thread sends batches for one that is further behind (kept)** | 1,258 | 20 to 21; 25 | 32, 33, 32, 33 |
| A further thread on each node does nothing but that | 1,460 | 15 to 17; 23 | 32, 30, 33, 31 |
| | | | |
| Sharing, in another run | 1,324 | 18 to 20; 25 | 30, 31, 34, 28 |
| And reading the sockets three times as often | 1,238 | 20 to 22; 27 | 32, 34, 33, 36 |
| And half of the writer's rest | 1,279 | 19 to 21; 26 | 33, 35, 34, 29 |
| And 192 frames in a turn, not 96 | 1,291 | 19 to 20; 25 | 32, 32, 34, 33 |
| And two further threads | 1,445 | 15 to 17; 25 | 44, 49, 39, 42 |

Further threads lose where CPUs are short, since one that is put aside holds up its batch. With 28,000 players on 8 cores, one for each node turned 46 ms into 68. Sharing neither gained nor lost there, with two threads a node.

[An earlier trial](server-cpu.md#on-a-faster-machine) let threads take over whole groups of connections, and gained little. Sealed datagrams are simpler to pass on: they have no state, and sending them is two thirds of the work.
A later datagram for the same client waits until the batch has left. Otherwise the client would report a gap, and its next 512 packets would carry copies.
AF_XDP's sends are not shared.

With five threads a node, on a host that took 0.8 cores, ten single seconds each had a median p99 of 49 ms without sharing and 45 with it. The holds' 97th percentile was 37 against 28.

## WebSockets

Their writes were left out at first, since a partial write would have to come back in order. Now a wire keeps its encrypted bytes under a lock, and a batch holds only a pointer to them. Whoever writes takes them from the front, so order needs no rule.
A full socket is noticed one frame later, so only frames of up to 2 KiB go this way.

The two took turns in one run with 40,000 players on WebSockets and TLS, for three scored seconds each.

| | Thousand frames a second | The threads' mean holds; 97th percentile | p99 of each second, ms |
| --- | --- | --- | --- |
| Each thread writes its own at once | 715 | 42 to 53; 67 | 89, 81, 105 |
| In shared batches (bd17ec04, kept) | 736 | 44 to 46; 53 | 77, 92, 97 |

The longest holds fell by a fifth, but p99 did not clearly follow, since a thread of bots stayed behind under both. With 15 and 16 CPUs for the bots, not 14, whole runs had 83 and 87 ms against 93. The runner's layout was left alone.

## More threads

Five threads a node write 12 to 20% more frames than four. But the peak's phases then took 40, 49, 41 and 41 ms against 38, 39, 40 and 41, with single seconds of up to 146 in which the holds stayed short.
We suspect a thread of bots that can no longer keep up. Keeping the coordinator off the bots' CPUs did not end those seconds. The runner stays at four.

## Smaller changes

These took turns each second, six to ten times in a run. Commits 0a206b0b and 169d75cd have the switches.

| Change | Result |
| --- | --- |
| Each frame takes the next four a step further in fetching their memory, where 32 had been fetched at once | Kept. 4% more frames by AF_XDP. Nothing showed by sockets, on a host that took 5 cores |
| Fetching 80 words of patterns, not 40 | Kept. 1 to 3% less for the bots |
| A pool fetches no whole tables for a client whose frames are packed | Kept. 4% less for the bots |
| A pool also fetches for the first clients of a round | Kept, though nothing showed on that host |
| Timers in groups of 64, for nodes and pools alike | Kept, since one kind replaces two. The pool's heap had 3% of its samples. Not timed by itself |
| Inlining the Rust client's steps | Kept. With four clients and no sockets, a delivery takes 100 ns for 104, and 84 in afed090d |
| While a thread is behind, connections whose frames average under 40 bytes go plain | Removed. 0 to 2% more frames, for 5 to 19% more payload |
| The same under 64 bytes | 6% more frames by AF_XDP, for a third more payload, which is over 0.7 of afed090d's |
| Asking for each item's first line before any further ones | Nothing |

We had expected the spare bytes to buy most of packing's time back. They do not: its cost seems to follow the rows and not the frames, so a fifth more payload saves only about a fifth of it.
Packing only transactions' heads would leave about 0.73 of the payload, so no cheaper coding was built.

## The floor

Two thirds to three quarters of a session thread is the kernel, and over half of that is the receiver's part, which only loopback charges to the sender. Our own 3 µs a frame are spread thinly: packing has 6% of the samples, fetching ahead 4%, fan-out 4% and seals 3%.
A p99 of 20 ms leaves a hold of about 10, which [takes 1.85 million frames a second](frame-holding.md). The kernel alone then needs 13 cores for the nodes and about 7 for the bots.
With today's other costs that is 34 cores, so 32 that also carry the bots cannot reach it by sockets.
