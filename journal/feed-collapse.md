# A feed that never caught up, and telling the writer

## The problem

An edge or a backup that was behind on a link of under about 30 Mbit/s never caught up, even in an idle world. One message
of 256 KiB took longer than the 75 ms after which an edge changed its source. Each request to follow forgot what was in
flight, and queued 8 MiB more behind the stale bytes.

## What was done

- **Arriving bytes count as life.** The links tell the replica when part of a message has come.
- **A request to follow changes nothing for a known edge.** Only a report of a gap rewinds a feed.
- **The window is what the link lately carried.** A fixed 256 KiB would allow 1.7 MB/s at 150 ms, so it was not built. A
  sender that stays ahead by what was taken in the last span keeps a queue of that span, at any speed, and needs no estimate of a rate.
  Edges that do not serve get a shorter span, which gives live traffic the link with no scheduler.

In simulated time, eight edges that are 6 MB behind catch up at 0.5, 5 and 50 MB/s with under a tenth sent twice. The
beacons still travel behind the entries. A lane of their own was only reasoned about: they also show gaps, and a bounded
queue before them was enough. Backups had been given 3 s of patience with a source as a stopgap, which is now gone.

## What the writer is told

Every node with clients reports the index that it has applied, and the primary passes on the one that three quarters have
reached. A plain "hold" signal was the first plan. It was dropped unbuilt, since a writer empties its whole queue in the 10
to 20 ms until the next report. The window is therefore in the writer.

Reports are passed on as they are, and not merged at each level, so that the primary can tell a slow node from a silent one.
If silence counted as lag, the loss of a third of the edges would stop all commits until they were given up.

An edge that had been paused grew to 1,262 MiB, because 8 MiB of small records can mean a gigabyte of changes for clients.
Committed state now stops between two records while its session threads have 64 MiB to read. The same case peaks at 82 MiB.

## What went wrong

- A catching-up edge's window was the least plus recent arrivals, and one large entry doubled it. Two joiners queued 105 ms.
  It is now the greater of the two, and messages are cut to the room that is left.
- With a span of two round trips, a lost packet can close the window just as arrivals stop. It is four for edges that
  serve. p99 at 80 ms and 0.02% loss was 98 ms before, and 90 to 97 after, so the gain is within the noise.
- A congested edge drops entries that it has acknowledged. They stayed in the source's count, and could fill the window for
  good. A seed of the simulator found it, after its game had changed; 2,000 seeds before that had not.
- Life from bytes was not enough on a real, shared 40 Mbit/s link in a surge. Edges still met silences of 75 ms, changed
  sources several times a second, and at times all nine hung on one standby. The harness's links share packet by packet, and
  never showed it. We first blamed the second copies and made them stop sooner, which did not help. A source now tells its edges
  the longest queue that it has seen in the last second, and they wait twice that longer. No edge moved during the next surge.
