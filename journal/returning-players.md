# Getting a failed node's players back

**The problem.** Commits resumed within 250 ms of any one failure, but players did not. With 40,000 players on three voters and an edge, the last cache was live after 5.4 to 6.3 s, and everyone else's p99 was 1.2 to 2.2 s.
Tracing showed four causes. A client waited 1.5 s for a silent node. Its handshake and its snapshot or replay held up the clients that were still playing. It chose its next node at random. And a node that came back gained only 150 players a second, so each later fault hit a fuller node.

## Noticing a silent node

| Option | Result |
| --- | --- |
| A timeout of 200 ms | In a prototype, starved survivors missed their heartbeats, and 7,110 and 12,171 healthy connections were dropped |
| A second connection that is always open, on which a survivor pushes its verdict | A prototype saved 320 ms after a kill. It was not built: 40,000 players would need 80,000 sockets, which is all that four processes of 20,000 files have |
| A ticket in one datagram | Not built or measured. Browsers and large frames would still need the handshake |
| Every node sends the primary a pulse each 50 ms | Not built. A thousand edges would cost it 20,000 messages a second, and a lost primary would have to wait for the election |
| The client asks a survivor, which asks the voters, which probe the suspect | Chosen |

The question is a move's attempt with another request, so the SDKs share that code. The handshake runs while the voters probe, which takes 120 ms and two round trips. After a kill there is no such wait, so there **the handshake is still on the way back**.
A majority must agree, and each voter calls only one node lost in 2 s. A voter counts its unanswered probes as well as the time, or its own pause would look like the suspect's.

A client can suspect its node only after the longest gap between heartbeats. Heartbeats every 125 ms would triple an idle client's packets. So a node promises 300 ms only to a client that has had frames all the time for 1.5 s, and 600 ms to the others.
A false alarm costs one handshake, and doubles that client's wait for a minute.

## Where they go, and how they come back

An even split gets a lost node's players back soonest, and filling the emptiest node evens out the load. Each survivor gets a part by how far it is under one and a half even shares. The node tells each client its own choice, by rendezvous hashing, so a small change of load sends few messages.

A node that comes back now gets a quarter of its share a second, up to 1,500. A first form let the refill make that node late, whereupon the rule for late nodes limited it for a minute: in the model it stayed at 5,484 players of 10,000.
Lateness just after a quick refill now halves the pace instead.

[Relief of late nodes had made large runs collapse](large-runs.md). Only one node is now relieved at a time, at most two or one in sixteen have limits, and all moves but a drain's share 3,000 a second. None is made while most nodes refuse calls.
A test plays that run's shape against the directory's model. With those three limits taken out, 16 sound nodes were late by its fourth second, and with them none is. **Neither collapse was reproduced in the simulator**, and the feed tree is unchanged.

## The client's own cost

A pool served every due handshake in one round, so the bots sent their calls 460 to 740 ms late, and every run was invalid. Clients that are connecting now have a line of their own. It gets a quarter of the time while live clients' events wait, and otherwise half.
A first form limited its turn to 20 ms. On a starved machine, a test's 50 players then took 14 s to come back, probably at one step a poll. The turn now goes by the time since the last.

## A snapshot or a replay

A crowd used to get snapshots once 256 clients waited and recent resumes had taken twice a snapshot's work. Hidden rows add to that work, and such a snapshot had little time to seek its events.
The choice now goes by offsets and by the bytes that clients were sent. In the prototypes a replay cost about 0.23 µs a byte on top of 290 µs, and a snapshot of 4 KB cost 340 to 630 µs, and was no worse even after half a second away.
So a snapshot is preferred once 16 wait, their replays would have 100 KB, and each would have an eighth of a snapshot's bytes, which [later became a thirty-second](#what-a-returning-client-costs). It seeks its events without limit until its client has waited a second, like any other.
The means are the node's, so they still depend on what other players see. Resumes that pile up all the same are still cut short, and marked if they lack events. **This change was not timed.**

## What those changes gave

These are `steady.toml` for 46 s with `--tls --faults 1 --seed 11 --first-fault 4 --fault-period 14` on 32 cores. Old and new ran in turn, three times each. The host withheld 62 s of CPU time in the first run of each.
The new side had the verdict, the choice of survivors, the first form of the refill and the pool's line. **They were timed only together.** Times are in milliseconds.

| | Before | After |
| --- | --- | --- |
| A standby is killed: last cache | 2,048, 1,958, 1,540 | 1,860, 1,884, 1,786 |
| The others' p99 | 379, 473, 219 | 227, 700, 72 |
| The primary is cut off: last cache | 5,669, 5,702, 4,784 | 3,326, 2,605, 2,556 |
| The others' p99 | 1,671, 2,163, 1,237 | 1,090, 293, 295 |
| The edge is paused: last cache | 6,357, 5,276, 5,374 | 2,966, 2,474, 1,991 |
| The others' p99 | 1,425, 1,081, 958 | 623, 88, 91 |
| The worst settled second, over the p99 before any fault | 2.5, 2.2, 1.8 times | 2.8, 4.9, 1.9 times |
| The fullest and the emptiest node at the end | 16,536 and 3,088; 17,840 and 2,643; 17,967 and 1,619 | 10,712 and 8,248; 10,030 and 9,923; 10,133 and 9,667 |
| The bots' lag to send, p99 | 737, 618, 463 | 3, 2, 2 |

The aims were 1.5 s for the last cache, 100 for the others and 1.25 times. **All three are missed.** A kill did not improve, and the settled seconds got worse, perhaps because the refill is still under way then.
Each survivor's committed thread was full for about 1.5 s, at 450 µs for each of 3,300 players. These runs came before cell tables, which make a snapshot cheaper.
Session threads were 97 to 100% busy, and one waited for a CPU up to 77% of the time while handshakes ran. The next sections take that up.

## What a returning client costs

With cell tables, a killed edge's 10,000 players were live after 1.6 s on a quiet host. Each cost a survivor's committed thread about 255 µs and its `http` threads 350, and the bots were full too.
These profiles are of 3,000 players on four shared CPUs, where everything is slower. They are single runs, in µs for each client.

| Work | Cost | Of that |
| --- | --- | --- |
| A resume | 430 | Binding nine queries 170, the history 95, joining the live set 50 |
| A snapshot between commits | 296 | Binding 114, rows 105 |
| A snapshot among 32 in a row | 220 | Binding 86, rows 80, joining the live set 13, shapes 13 |
| The node's side of the handshake | 680 | X25519 and the signature 130, SHA-384 30, HTTP without its system calls 100. The rest is spread over TLS, the kernel and the runtime |
| The client's side, with its snapshot | about 740 | X25519 90, the certificate and the signature 130 |
| A session thread | | Checking the token 54, reading the shapes again 38 |

**The floor of 50 µs is out of reach of tuning.** No function has a twentieth of a snapshot's time. We had expected cell tables to remove most of it, but five of the nine queries go through rules.
So a crowd's logins now get up to ten turns at once, which is 4 ms, and a snapshot is preferred to all but the shortest replays. The Rust client also prefers SHA-256.

## Who gets the cores

These are single runs of one paused edge, with 40,000 players on 32 cores. Each row has the client's new line, described below, and SHA-256.

| Option | Last cache | The others' p99 |
| --- | --- | --- |
| Nothing else | 1,933 and 1,810 | 171 and 287 |
| Longer turns | 2,073 | 118 |
| Those and earlier snapshots, as in all further rows | 2,089 | 219 |
| Two `http` threads instead of four | 2,048 | 155 |
| `http` threads at niceness 5, while the host withheld four cores | 2,228 | 276 |
| At niceness 15 | 2,040 | 105 |
| At niceness 10, a third of the bots' time for connecting, and a quicker refill | 1,999 | 121 |
| At niceness 10, and half of the bots' time | 2,441 | 338 |

**Nothing moved the last cache.** We had guessed that the committed thread was the limit. With cheaper logins it was no longer full, but the bots' CPUs and the servers' both were.
A low priority did protect the others. It would also slow the HTTP API on a busy node, so only connections past 200 a second get it, on threads of their own, and a request to the API leaves those.

A pool had put a client that merely suspected its node into the line of handshakes, with all its frames and calls. One stall of 300 ms could so cost healthy clients the line's whole length.
Now only its question waits there. This was found by reading, and has no figure of its own.

Old and new then ran in turn, three times each: `steady.toml` for 35 s with `--tls --faults 1 --seed 11 --first-fault 4 --fault-period 12`, and `everyone-reconnects.toml` cut to 11 s.
The host withheld 21, 22 and 1 s in the old runs, and 6, 5 and 1 s in the new, **which flatters the first two pairs**. All were valid, and all audits clean.

| | Before | After |
| --- | --- | --- |
| A standby is killed: last cache | 1,434, 1,671, 1,524 | 1,565, 1,450, 2,507 |
| The others' p99 | 872, 709, 75 | 92, 113, 99 |
| The primary is cut off: last cache | 3,228, 2,638, 2,998 | 2,556, 3,277, 2,605 |
| The others' p99, which includes the election | 999, 291, 299 | 289, 266, 303 |
| The edge is paused: last cache | 2,245, 2,212, 1,786 | 2,212, 2,245, 3,113 |
| The others' p99 | 516, 116, 197 | 111, 94, 115 |
| The worst settled second, over the p99 before | 3.7, 1.3, 1.5 times | 1.6, 1.5, 1.5 times |
| Everyone reconnects: p99 with nobody left out | 4,358, 4,555, 4,227 | 3,998, 4,014, 3,539 |
| The worst second's p99 among those who were back | 185, 217, 109 | 309, 354, 232 |

The others' long stalls are gone, but **all three aims are still missed**, and the last cache was later in the third pair. When everyone reconnects, commits now wait up to 160 ms to be applied, probably for the longer turns.

## Why latency does not settle

Three nodes have a p99 of about 56 where four have 42, which is already 1.33 times. So latency cannot settle until the refill is nearly over, and that takes 8 to 10 s at about 1,300 moves a second. The p99 is 37 to 43 again afterwards.
A limit of 2,400 a second made the refill no quicker. Our reading is that the node became late and halved its pace, since a move is a resume. Most runs also had a slow second 11 s after the fault, which was not traced.

## The handshake is still on the way back

Neither remedy was built. The handshake is about half of the CPU time that a return takes, so one of them is needed for 1.5 s on four nodes.

| Option | Judgement |
| --- | --- |
| A second connection that is kept open | After a fault the victims and those whose second connection was lost all need new ones, and so does each move of the refill. That about doubles the handshakes, just when latency should settle |
| A ticket in one datagram | It costs nothing between faults, and is the better way. But a datagram path leans on its WebSocket for large frames and for losses, so it would have to work without one at first |
| TLS tickets that all nodes accept | They would save the certificate and the signature, but not the key exchange or the system calls. Clients also keep tickets by host name |

## Other runs

These are single runs with TLS from before the last changes, with 40,000 players unless a row says otherwise.

| Run | Result |
| --- | --- |
| `action.toml` with its 10,000 players: a killed standby, and a paused edge | The last cache took 664 and 1,221 ms, and the others' p99 was 127 and 102 |
| `--rolling-restart` | Nobody waited over 250 ms, was dropped or was refused. It took 137 s, so only its first 44 were played |
| Twelve edges as processes | **It failed.** Fifteen nodes do not fit 18 CPUs, and the p99 was 150 to 230 before any fault. The last cache took 1.9 to 3.5 s, 2,707 clients were dropped, and 13,994 calls refused |

Three runs had 1,500 players at 5% loss for 60 s without TLS or faults, on a machine with a load of 130 to 250. None had an election. One of the old code and one with the pool's change dropped nobody, with a p99 of 148 and 239.
An earlier one with that change had a stall of seconds, which was not traced, and dropped 603 clients. Each had 400 to 500 moves, which we take for the primary giving its third of the players to idle standbys.

## Holding frames while a crowd comes

A profile of the `http` and committed threads was flat again, so we looked at who has the CPUs. A busy session thread spends all that it can get on shorter holds, and the bots spend as much on reading those frames.
So while 160 clients a second or more come back to a thread, it now holds frames 2.5 times as long as usual, up to 60 ms. Moves do not count, and a thread with time to spare hardly holds at all.

Old and new ran in turn on 8 CPUs, with the faults above and clean audits. The old side is f65294ce. The host withheld 0 to 7 s of CPU time in a run. Each cell has the killed standby, the primary that was cut off and the paused edge, in ms.

| Players; the bots' CPUs | The middle cache, before | After | The last cache, before | After |
| --- | --- | --- | --- | --- |
| 10,000; any. Both runs were invalid | 1,196, 1,835, 1,827 | 1,122, 1,155, 1,434 | 2,261, 3,047, 4,227 | 1,819, 2,490, 2,621 |
| 10,000; three, one with the disk's interrupts | 1,090, 1,892, 1,720 | 627, 1,442, 1,303 | 4,293, 3,867, 5,046 | 1,352, 2,834, 2,441 |
| | 762, 1,884, 1,565 | 672, 1,036, 1,311 | 3,375, 4,850, 4,047 | 2,294, 4,555, 4,391 |
| 9,000; three others | 799, 1,212, 1,130 | 463, 901, 819 | 1,597, 2,245, 1,663 | 1,008, 3,162, 1,188 |
| | 582, 1,081, 1,122 | 463, 889, 795 | 934, 2,261, 1,868 | 1,028, 1,614, 1,393 |
| | 424, 1,098, 938 | 518, 1,130, 1,081 | 999, 2,933, 1,745 | 1,516, 2,245, 1,958 |

The middle cache was sooner in 15 faults of 18, and the last in 13. With 9,000 players the last gained only 7% on average, and the others' p99 was 121 to 293 before and 169 to 334 after. **The aim of 1.5 s is still missed.**

With 40,000 players on 32 cores, the commit ran in turn with its revert, three times each. The last cache took 1,356 to 1,492 ms after the kill, 2,312 to 2,860 after the cut, and 1,882 to 2,032 after the pause.
In the two pairs with a quiet host it gained 60 to 510 ms, and the others' p99 was up to 27 ms longer. That commit also has [the hold for a full network](bugs/a-full-network-stays-full.md).

**On 8 CPUs, what is left is mostly the bots.** A trace of every client showed that the nodes took 30 to 130 ms in the middle from a client's dialling until its cache was live, and at most about 600. The rest was spent in the pool's line, on threads of bots that were full.
One waited 1.8 s there before it read that its node had closed. Giving that line half of a busy thread's time gained nothing in one run, and made the bots' calls six times as late. Real players each have a processor of their own.

## Moves and drops at 5% loss

`scripts/links/play.py --players 1500 --loss 5` ran for 20 s in turn with 0.3.0, on 8 busy CPUs. This version moved 491, 481 and 489 players with a p99 of 26 ms each time, and 0.3.0 moved 469, 489 and 480 with 30, 27 and 26.
**So the moves are not new.** They are a third of the players, as when the primary gives its own to standbys that have room. Nobody was dropped.

The stall that once dropped 603 clients did not come back, and is still not traced. Seven more runs of this version shared their CPUs with builds and tests, and one of them dropped one client. Six such runs of 0.3.0 dropped none.
There this version's p99 was the higher in five pairs of six, at 165 to 1,139 ms against 79 to 545. Its bots were later too, and we did not find out why.
