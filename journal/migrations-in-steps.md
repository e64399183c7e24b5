# Migrations in steps

An index on 30 million rows held players for 21 s, of which 9.6 were reported, and logged them all out. The writer built it, and
then each node did. A node sends its signs of life from the thread that was building, so its lease ran out.

## Indexes

Each node builds the index beside the old ones and keeps the built part current. It could have done so in its idle time, but
the primary would then have to learn when every node was ready, and a replay would have no idle time. So the log sets the
pace, with records that only say "build one in so many of what is left". They are hints: a node that starts from an image in the
middle takes larger steps, and any node finishes at the publish what it lacks. The index is thus in no image or checksum.

## Tables

Converting on each node would keep the log small, but it works only for changes that need no code, and it would make the recoding
rules a stored format. I did not build it. The primary fills a hidden table through ordinary records instead, so undo, images and
failover needed almost nothing new.

The table notes the keys that are written, and after each slice the primary copies those rows again. Noting them at commit would miss
a row that a failed call deleted and put back in another slot. The walk goes down the slots, because rows move only downward.

That rests on each row keeping its key. When one does not, the draft is given up and the table is rewritten at once, as before.
Doing it in steps would need a map from old keys to new, which is not built.

The old table is freed on another thread. An open image keeps it rather than copying it, since a checkpoint is likely to be under
way after so much log. The freed memory then counts toward the next checkpoint. Without that, a restart after a column was added to
5 million rows peaked at 1,410 MiB, against 797 before it. It now peaks at 747.

## What still holds calls

A hook does. The lease is not renewed from another thread, because a node whose committed state is dead should lose it. The writer
instead allows nodes three times as long as it took itself. My first version of the watchdog waited three minutes whenever it had last seen a staged
module, and so missed a thread that died just after a publish. It now asks the writer.

The outcome is logged before any node applies the migration, so the node that answers adds its own time. A hook that wrote 5 million
rows and then spun was reported as 27.2 s. The slowest of 300 players' calls took 27.8 s, and none was logged out.

## Figures

Three million rows, with 1,000 players making 2,000 calls a second, on one 32-core VM whose load was 60 to 90 from other work.

| Change | It took | Calls were held at the end | The slowest call meanwhile |
| --- | --- | --- | --- |
| an ordered index | 18 s | 3.2 ms | 41 ms |
| the same in a debug build | 57 s | 298 ms | 970 ms |
| a column, in three runs | 22, 29 and 65 s | 6.9, 15.4 and 10.7 ms | 1.1, 2.1 and 2.4 s |

The last column is mostly the machine. During the first of those three runs a second cluster had the same load and no migration. It stalled
in the same seconds, for up to 1.7 s, and in the later seconds their p99s were 8 to 34 ms and 7 to 10. I could not tell whether the
rewrite's fresh memory helps to cause such stalls. So the aim of 100 ms for any call is not shown for a rewrite, and 30 million rows were not tried.
