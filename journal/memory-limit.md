# A limit on memory

Nothing limited the world. With 2.5 GB for each voter, one player's uploads of 60 kB killed all three together, and they died
again at each restart. A table that had held ten million rows kept their slots, and each scan walked them.

All figures here are from one 32-core VM whose load was 40 to 130 from other work.

## What is limited

Only the last option was built.

| Option | Against it |
| --- | --- |
| the process's resident memory | It differs between nodes and runs, includes clients' buffers, and lags behind deletes. It says nothing of a voter that is down, or of a restart. |
| an allocator that counts | The same, and it costs every allocation. |
| **a size worked out from rows and definitions** | It is an estimate, so it needs a margin. |

The size is the same on every node, and a restart needs no more. A test compares it with what nine kinds of table ask of the
allocator, and they take 0.7 to 1.1 times as much. With the allocator's waste, a voter with 3.3 million timers had 1,011 MiB resident for
a size of 834, and one full of uploads had 1,440 for about 1,690, since no checkpoint was holding rows.

I first gave one copy of the world a third of the memory, to leave a checkpoint room for a whole copy. By that rule 30 million small
rows could not get an ordered index in 12 GB. But a checkpoint holds only encoded rows, which for small ones are a fifth of
their memory. So the size is now two copies and the encoded rows.

The voters' limits are counters in the world. In heartbeats they would be forgotten at a failover, and the world could then
outgrow a small voter while it was down.

## Who is refused

Only running a call shows whether it grows, so near the limit the writer compares the sizes of the tables that it wrote.
Far from the limit that costs a branch in each write, and a sum over the tables in each slice.

One threshold would stop every insert, and so every login, because of one table. It would also refuse updates at random,
since a number takes another byte as it grows. So the last eighth is kept for small tables and slight growth.

A refused timer must not be lost, so it waits as a run. Two mistakes showed in the test of timers that set more timers.
A run is larger than a timer, and 10,000 of them used up the reserve of a small world, so their number now follows the limit.
Then a run paid for two new timers with its own size, and the world grew by a ratchet. It now counts as the timer that it was.

Disconnect hooks first passed at any size, so players who came and went could grow a full world without end. The hook was next made to fail
once logouts had used up a further 1/16. But a lowered limit puts a world there at once, and a game whose hook also writes a line of
history then kept every player who left online for good. So the logout is now put off, and only a ban's hook passes at any size.
Passes that were stuck for memory also kept every other job from starting, the one that would delete rows included. Each job now
gets one pass whatever the count.

## Giving memory back

Each removal moves at most two rows from the last slots into holes, once a fifth of the slots are vacant. That needs no
background work and no pause. Hash segments halve but do not merge, which leaves about 300 bytes for 2,000 former rows.
Ten rows in a table that had held ten million are now scanned in 56 µs, the whole call included.

That returned less than I expected. After five million rows were deleted a voter still had 384 to 410 of its 815 MiB, and 100
with huge pages turned off: the allocator returns only whole huge pages. It may now split them while the process is shrinking,
which leaves 157. Huge pages stay on otherwise, since [commits are quicker with them](server-cpu.md).

## The writer's speed

In five pairs of runs, calls a second in WebAssembly were 1.00, 0.82, 0.92, 1.54 and 1.05 times those before. That is noise, and
the pairs also differ by other changes to the writer. In the quietest pair the figures were 697,000 and 700,000. A sixth run of
the new code ended in refusals for overload, while the machine starved it.

## What threads and modules take

Threads took 110 MiB of a limit on data, and 22 more for each session thread. Of a limit on addresses they took 1,774 and 150.
Compiling a module of 23 MiB took about 600 MiB. Voters of 1 GiB took a module of 24 MiB into an empty world, and one of 8 MiB into a full one.
