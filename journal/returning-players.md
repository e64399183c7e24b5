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
So a snapshot is preferred once 16 wait, their replays would have 100 KB, and each would have an eighth of a snapshot's bytes. It seeks its events without limit until its client has waited a second, like any other.
The means are the node's, so they still depend on what other players see. Resumes that pile up all the same are still cut short, and marked if they lack events. **This change was not timed.**

## What it gave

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
Session threads were 97 to 100% busy, and one waited for a CPU up to 77% of the time while handshakes ran. A lower priority for the `http` threads is the next thing to try.
Twelve edges, `action.toml`, `everyone-reconnects.toml` and a rolling restart were not measured again.
