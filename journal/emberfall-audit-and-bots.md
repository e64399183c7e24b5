# Auditing every client, with bots that stay cheap

All figures here come from a 32-core machine that other builds kept at a load average of 25 to 85. Counts and bytes are
exact. Times are upper bounds.

## The problem

At peak, 40,000 clients get 4.7 million deliveries a second. A missing one must count as infinitely late, so sampling 1%
of clients is not enough for the score. Yet the bots share their cores with the servers, and an audit that takes many
minutes would not be run.

## What the clients record

| Option | Cost | Verdict |
| --- | --- | --- |
| Every client keeps every delivery's rows | about 470 million deliveries in peak.toml: several GB | reasoned only |
| 1% keep rows, the rest only their final cache | a lost delivery that a later one overwrites goes unseen in 99% of clients | reasoned only |
| Every client keeps a count and a running hash of its offsets; 1% also keep a hash of each delivery's rows | one hash step for each delivery | built |

A cache's digest is the sum of its rows' hashes, so a transaction's effect is a difference of digests. The model then
needs no rows, only a digest for each cell, guild, owner and market row, and evaluating all of a player's queries is a
few dozen additions. The price is a poorer message: a violation names the player, the table and the offset, not the row.
The backup file is kept after a failure, and has the rows.

On one thread, the audit of 1,483,923 transactions and 100 million deliveries to 40,000 clients took 14 s, loading 3
million rows included. A profile at 14,000 players put over a third of the time in replaying the backup, so that now runs on
a thread of its own. The gain was not measured.

The first real run failed its audit with 2,245 violations, all of them the audit's own. It took the backup's image for
the seeded world, but a follower's image can be an old checkpoint with the log behind it.

## Conservation does not find a split trade

A trade whose gold moves in one transaction and whose goods move in the next conserves both totals in each. So the audit
checks the transaction that deletes an offer for both parties' exact gains. The test for it requires that conservation
alone finds nothing.

## Sending on time

`poll` rounds its timeout up to a millisecond, and a call's wait counts as latency. A squad therefore polls without
waiting when its next call is under a millisecond away, and naps 150 µs at most if nothing came. With 400 players in a
development build, two runs each:

| Wait | Send lag, median | Bots' cores |
| --- | --- | --- |
| `poll` alone | 0.46 ms, 0.83 ms | 0.27, 0.25 |
| with naps | 0.08 ms, 0.08 ms | 0.30, 0.31 |

Other load rose during the runs with `poll` alone, so their tails say nothing. Their median is what rounding predicts.

At 14,000 players, 54% of the bots' CPU was the kernel's, and most of the rest the client library's. A worker held
26 KiB for each player.

## Bytes

A position is a cell and two one-byte coordinates inside it, in quarter metres. Coordinates across the whole map would
take two or three bytes each in every move; that was not built. The tag is four bytes: 31 bits of due time in steps of
8 µs, and the caller's health. A delivery averaged 14.8 bytes at 40,000 players, 17.4 at 14,000 and 18.0 at 2,000, where
nearly every delivery had a frame to itself.

## Offers

A player trades about once in 17 s. If each accepted offers only on their own turn, most would expire, or some 20,000
would be open at a time (reasoned only). Instead the buyer accepts in place of their thread's next trade, which shifts 2%
of calls between players and keeps the mix.
