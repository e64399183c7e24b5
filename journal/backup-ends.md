# When a backup starts, and when it is whole

## The problem

A backup could exit with 0 and not restore to the moment at which it ended. A followed one recorded for 300 ms after its
signal and then wrote the end mark, however far behind it was. A plain one ended when its edge began to serve, or at a
signal. And each began with a voter's last checkpoint, so it held rows that had been erased long before.

## Knowing the end

| Option | Why not |
| --- | --- |
| Wait until the edge reaches the tip in its source's beacon | Beacons travel behind the entries, so on a slow link the tip is as old as the backlog. |
| Commit a marker, and wait for it in the feed | It needs a new record, and a writer that runs; a backup has no session. |
| Ask a node over HTTP | The command is given only the voters' peer addresses. |
| Ask the voters for the ends of their logs, with a nonce | Chosen. |

A confirmed entry is on two voters, so the later of any two ends is at or after it. That end may never commit, but then
a later term's first entry does, and positions compare by term first. One answer is not enough, not even a primary's,
which may have been deposed.

Knowing the end showed a second fault. Through a relay of 250 kB/s, with about 1,500 calls a second, a stopped backup got
no further than offset 4,390 of 6,737, and failed after 68 s. A message took longer than the 75 ms after which an edge
changes its source, and each change had the backlog sent again. A backup has no clients to hurry for, so it now bears
with a source for 3 s. In the same test, with a voter killed just before each signal, all 16 backups then held every
confirmed call; the four on the slow link took 8 to 22 s to finish.

## A fresh image

Asking a voter for a new checkpoint would cost it a write of the whole world, and would prune the history that an
operator needs after an accident: taking the backup would destroy it. So the backup loads the old checkpoint, replays
the log, and writes its own image. That costs memory for a world on the backup's machine. In return every byte that is
written has been replayed once, and a gap is known when it happens. Deleting the past is a separate command, `purge`,
which reuses the repair of a damaged segment.

## The hold

Restoring with a new module in the same step would mend a timer, but would leave no time to look at the rows or to fix
them. A setting on each node would be lost with a node's file, and could differ between voters. So the hold is one of the
engine's counters, which needed no change of format. It is set only in a founding image. Opening is therefore an input
that is safe to repeat or to deliver late, and the client protocol did not change.

Disconnect hooks wait too. They are game logic that would run by itself 10 s after the restore, and may be the fault.
