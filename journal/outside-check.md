# Checking the promises from outside

The simulator and Emberfall's audit both learn the true history from the engine's own records. A mistake in how those are
written or read could hide from both. The outside check needed a history that comes through the public interface alone.

## Where the history comes from

| Option | Verdict |
| --- | --- |
| A backup, read with `worldkeep-backup` | Shares the engine's replay. Only reasoned about. |
| A client that subscribes to everything | A snapshot after a fault leaves a hole just where it matters. Only reasoned about. |
| The game numbers every commit in a table | Chosen. Row n must be offset n, which also tests dense offsets and the undoing of counters. |

That table is still the engine's word, so Porcupine judges the registers from call and return times alone.

## A kill is no power cut

After `kill -9` the kernel keeps unsynced writes, so a node that never synced would pass. A preloaded library therefore
notes each log write until its sync returns, and the check erases those bytes. To see that this bites, the library was
made to report syncs that it had not done. `disks` then failed because a call settled while the primary could not sync,
and `crashes` failed at the power cut of all voters, when the edge stopped by itself.

The program does not import libc's `statvfs`, so the library cannot fake a
low disk. `space` mounts small file systems instead.

## Clients that move hide an edge's faults

The players leave a node that fails them, so they commit even if an edge never leaves a stalled source. `edges` keeps one
client on one connection instead.

Ten planted faults each failed the step meant for them: a 17th subscriber, no limit on logins or pings, a larger share for
brief and for long reads, free subscriptions, one stream too many, an edge that keeps a silent source or one with no
primary, and a refused hand-over to the primary. One did not: a voter that serves before it is current still gave a current
first answer. The likely reason is that every new session waits for its own record in the log.

## Long calls

The simulator has no CPU clock, so it runs without the reserve for long calls. It does use the writer's second queue: a
panic planted there failed 94 of seeds 0 to 299. That queue cannot repeat or reorder a call: the writer runs only a stream's
next number, wherever it waited. The step in `shares` failed as it should with the reserve turned off, and with a
reserve that also refused the player's brief calls.

## What it found

No run lost or repeated a commit, or showed a wrong row. It found these:

- A node that turned a resuming client away started the frame at offset 0, which by the protocol costs the client its cache.
- A replaced voter that came back was never told so, and waited for ever.
- A player could log in 1,025 times at once, since any part of the next 5 ms counted as all of it.
- Three things were undocumented: the limit on messages that change nothing, that a replaced row's old size counts
  against a transaction, and that a voter cannot be removed just after it was last heard.

Four alarms were false:

- After many rounds, an edge's file named only voters that had been replaced, so it reached nobody when it restarted. The
  check keeps one living voter there.
- A paused node dies of SIGHUP if the shell that started the run ends during the pause.
- One player subscribed to 512 queries in two rounds 0.6 s apart, which overdrew its reserve for reads, as documented. Each
  round has a new player. Its name was first drawn from the run's generator, which changed the seed's schedule, so the pass that
  followed proved nothing. It is now counted.
- A power cut tried to erase unsynced writes from a disk that had just been emptied. Emptying a disk drops those notes.

## On separate machines

Commit 7626036 passed the check on five VMs of two cores, one for each voter, an edge and the check: 103,950 commits in 320 s,
through 25 faults.

| Fault | Times |
| --- | --- |
| A power cut, which drops unsynced writes | 6 on all voters at once, and 1 on each |
| A kill; a pause; a full cut; a one-way cut | 1 of each on each voter |
| Slow disks | 1 on a voter, and 1 on all until a power cut |
| The edge is lost | 1 power cut and 1 full cut |
