# Sick machines, with real processes

Each node ran in a network namespace of its own, behind a router with `nft` and `tc`. A preloaded library slowed syncs and look-ups.
Emberfall played `steady.toml`. All ran on one VM that other work kept at a load of 20 to 115 on 32 cores, and every audit was clean.
[The figures](#measured) are from the last three seeds.

## A stall of 0.75 s sent all clients away

A node gives up after 1.1 s alone, and the simulated links passed. But TCP repeats a lost packet after 0.2, 0.6 and 1.4 s, so a real stall
of 0.75 s was 1.4 s of silence. All three voters that were stalled for that long lost their clients, and none that was stalled for 0.5 s.

| Option | Result |
| --- | --- |
| Wait 1.5 s | Only reasoned about. Players of a node that is really cut off must be live elsewhere by then. |
| Dial again during a silence | Only reasoned about. It needs a second way to replace a connection. |
| Linear timeouts for thin streams | No change. I guessed that too many packets were in flight, but `ss` showed one. Linux also wants slow start to be over, and BBR never leaves it on a quiet connection. |
| The same, with Reno on the control lane | Chosen. No client left in 11 runs with three stalls of 0.75 or 0.9 s each. |

The log's own connection still backs off, so the stalled node's players wait about 1.5 s.

## A narrow primary kept its players

It handed over after 2.3 s, but went on serving, since a log that moved at all was good for 30 s of lag. With 4,000 players, their p99
reached 6.8 s and lasted until the link was mended.

I first only cut that lag to 3 s, and the p99 still reached 11 s. That time the log came in quickly enough, and it was the players' calls
that queued on the way out, behind the old term's entries and their own repeats. So a standby also counts the round trip that it
measures in line with them. A limit of 3 s cannot empty all nodes at once in a surge, as long as the writer waits for three quarters of them.

The 81 and 98 dropped clients of [the first runs](primary-placement.md#with-real-processes) did not come back, and their cause is still unknown.
In each run now, either nobody left or exactly as many as the narrow voter had.

Not done: an edge has no figure for the queue of its calls, so a narrow link that only fills upward does not send its clients away.

## Two smaller findings

- The worst simulated failover from a deaf primary had risen to 969 ms. The primary stepped down and stood again, and the standbys gave way
  to an election that it could not hear. It now waits 400 ms, and the worst of 1,000 seeds is 654 ms.
- Bots that polled twice a second seemed to be dropped during faults. They were the killed node's clients, which read the closed socket
  before the notice of the fault. With the notice read first, three runs of five faults dropped no healthy client.

## Measured

Real processes on one busy VM, each in its own network namespace, with 2,000 Emberfall players unless stated. Each range covers three
seeds, and every audit was clean.

| Fault | Result |
| --- | --- |
| The primary's disk hangs while its link to a standby is cut | Another voter leads after 2.0 s. Its own players leave after about 5 s. |
| The primary's syncs take 1.5 s | Another voter leads after 2.0 s. Its own players' calls take up to 4.6 s during the move. |
| Its link to the other nodes carries 3 Mbit/s; 4,000 and 6,000 players | Another voter leads after 2.3 to 2.6 s. In 8 runs of 9 its own players left, 5 to 8 s after the fault. |
| The primary, a standby or an edge is cut off from its peers | Its players are live elsewhere after 1.2 to 1.4 s. |
| A standby is cut off from its players too | They are live elsewhere after 1.9 s. |
| A voter's link stalls for 0.9 s, three times | No client leaves. The primary is replaced, if it is that voter. |
| Names take 5 s to look up, and all voters restart; no players | All serve after 5.7 s. |
| One voter is killed, and another restarts a minute later; no players | Both serve after 0.6 s. |

In simulation, with 1,000 seeds each, syncs of 1 ms and hops of 0.15 ms, commits resumed after these times. `cargo test -p worldkeep-cluster -- --ignored --nocapture --test-threads 1` prints them.

| The primary | Median | Worst |
| --- | --- | --- |
| dies | 18 ms | 33 ms |
| is cut off, paused or powered off | 229 ms | 256 ms |
| is heard, but hears nothing | 608 ms | 654 ms |
