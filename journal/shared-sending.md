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
AF_XDP's and WebSockets' sends are not shared.
