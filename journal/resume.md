# Resuming from an offset

A client that comes back has missed about a dozen of the 6,000 commits in a 100 ms gap. Its view may have moved and its
permissions may have changed in between. The workload has 200 of these a second, and 13,000 at once when a node is lost.

## Replay the live code

A resume makes an audience of one at the old offset, and runs the ordinary commit code over the history. Reads at an old
offset take the stored rows and undo the changes since. No query shape needs code of its own, and the comparison with
SQLite checks each replayed offset as it does a live one.

Keeping each topic's encoded operations instead was only reasoned about. The node that a client resumes on has often never
had its topics, and could not know where its view was.

## Find the commits through chains that are built on demand

| Option | Cost |
| --- | --- |
| Test every commit of the gap (reasoned) | about 0.5 ms for each resume, a tenth of the thread at 200 a second |
| Chain every change by its index keys as it commits (reasoned) | a few hashes for every commit, on every node, resuming or not |
| Chain a block of the history when a resume first asks (built) | a commit only copies: 0.07 to 0.12 µs with no viewers. A resume takes 74 to 113 µs, and one that builds chains about 1.5 ms |

Figures are medians from `cargo bench -p worldkeep-views -- game` on a busy 32-core AMD EPYC VM.

## A storm

I assumed that resumes cost far more than snapshots, and gave them an allowance that commits refill, with a floor of 1,000
rows' work for each. That was wrong for short gaps. Of 13,000 clients with a gap of one second:

| | Resumed | Time for one that resumes | Time for one that falls back |
| --- | --- | --- | --- |
| Floor of 1,000 (6a58d76) | 472 | 221 µs | 263 µs, the failed try included |
| Floor of 3,000 (3dda524) | 12,915 | 184 µs | 394 µs |

A failed try and a snapshot cost more than finishing the replay, which also sends fewer bytes and keeps the events. The
higher floor doubled the work of a storm in which every try fails, which a test caught. So failed tries at the floor have
an allowance of their own, and once that is spent a resume falls back without trying.

When look-ups and new topics came to count for more than one row, and a row for 50 ns instead of 100, the floor of 3,000 let only
882 resume. It is now 6,000, the same time as before, and 12,981 do.

The allowance is the node's. One player who resumes costly views within [its share](abuse.md) can use it up, and the others
then get only the floor.

## A storm lasts longer than the absence

When every client of a busy world reconnected at once, about half got a snapshot. Clients wait for each other, so the last have
missed several seconds however briefly they were away. With the benchmark's gap raised from 1 s to 4 s, 2,657 of 13,000 resumed.
Those that passed the floor used up the allowance for failed tries, and then nobody tried.

The floor is now 18,000, and four successes make up for one failure. Of 13,000, 12,997 resume after 4 s. The price is that such a
resume took 1.3 ms where the fall back to a snapshot took 0.2 (a debug build on a busy machine), so a long storm lasts longer. The
history also keeps its oldest block while resumes read it, up to four times its size, so that the queue does not outlive it.

## At the peak's call rate

Real processes on one busy VM played 61,000 to 64,000 calls a second, and then every socket was dropped at once. The bots were changed for the
occasion, to time each absence up to its resume or snapshot.

| Players and nodes | Away for under 2 s | Of those, resumed | Of all, resumed |
| --- | --- | --- | --- |
| 8,000 on 3 voters | 8,000 | 99.5% | 99.5% |
| the same | 7,556 | 99.7% | 98.9% |
| 16,000 on 4 edges | 15,087 | 99.9% | 99.5% |

An earlier run, in which deliveries came up to 3.4 s late and absences were not timed, resumed 94.0% of all.
