# Packing frames

## The problem

At Emberfall's peak a delivery took 18 bytes of payload, of which about 4 were values. At an assumed $0.05 a GB, and $4 an hour for 98 cores, one
byte less in each of 4.8 million deliveries a second saves $0.87 an hour. That buys 21 cores, or 4 µs for each delivery. So prices alone would
allow almost any coding. Two other things set the budget: session threads limit the peak's p99, and no SDK may lose over a fifth of its rate.

## The traffic

A model recorded what one bot in 29 received. The machine was shared, so `steady.toml` ran with all its players at a quarter of its rates for 32 s,
and `action.toml` at an eighth for 20 s. Times and tags were then scaled back, and frames cut anew at 20 and 10 ms. That gave 17.9 and 22.1 bytes
a delivery, close to real runs. `./bench frames` makes up the other games.

| Bytes for a delivery | steady | action | grid | arena: floats, long keys, text |
| --- | --- | --- | --- | --- |
| Plain | 17.9 | 22.1 | 18.5 | 35.1 |
| Made once for all watchers | 15.4 | 19.7 | 16.1 | 30.6 |
| **Made for each connection (kept)** | **9.3** | **12.5** | **9.4** | **13.9** |
| The same, with no patterns for single rows | 9.9 | | | |
| The same, with a pattern for every row | 10.2 | | | |

## Made once: built and removed

Commit e0ac86fc has it in `benches/frames/shared.rs`, and da871cec removes it. One byte names an operation's kind, table and columns. Numbers and floats
are differences from the old row, and an insert has only the columns in which it differs from the last. It was built as a coder and a decoder of whole frames,
and never put into the views. It did not see snapshots, so a row's first update went whole, which costs it a few tenths of a byte.

It saved 11 to 14%. Half of a delivery is the transaction's head, and in the arena half is the key. What either costs depends on what *this* client got before.
Its unoptimised coder took 140 to 340 ns, which about 80 watchers would share, and its decoder 120 to 280 with a look-up that an SDK makes anyway.
So at the peak it would cost no cores and save $2.20 an hour. The other costs about one and a half, or $0.06, and saves $7.50.

Differences from the cached row would also have reached into each SDK's handling of other schema versions, own codecs and NaNs, where a mistake is a wrong cache.

## Made for each connection

It is a layer below the items. A session thread packs a finished frame as it leaves, and an SDK unpacks it to the same bytes.

- Views, outboxes and caches did not change, and the committed thread does nothing for it. Outboxes may still share, cut and drop frames.
- Its one promise is that the bytes come back, whatever they are. The packer uses shapes only to guess where items end.
- It reads only what the client is sent, so it cannot show a hidden row. Patterns that a shard's clients share would have saved memory, but are learned from others' rows.
- Text is never compared between rows. Otherwise whoever sees a player's packets and writes rows could guess a secret from their lengths. Numbers are compared, so
  lengths do tell a little more about them than their varints did.
- It stayed behind a feature bit. Plain frames are needed anyway, so that costs one test of a flag, and HTTP's sessions, scripts and a new SDK need no unpacker.

| Of steady's 9.3 bytes | Bytes | Bits each time |
| --- | --- | --- |
| Keys and values | 4.0 | 25 |
| The tag | 1.45 | 11.6 |
| The offset; the time | 1.0; 0.55 | 8.2; 4.4 |
| Naming patterns | 1.0 | 6.3, or 2 for a repeat |
| Making and changing patterns, mostly in a connection's first seconds | 0.9 | |
| Frames' starts, padding and results | 0.4 | |

The goal of 6.8 bytes is out of this design's reach: the first three rows are already near the randomness of what they carry. Going on would take short names for
the rows of a view, and leaving a cell without naming its rows. Both need the cache.

## In real runs

On an idle machine of 32 cores, in runs of 12 s taken in turn. "Plain" is the same build with bots that do not ask for packing.

| | Payload bytes a delivery | Wire bytes a player-second | Session µs a frame | Bots' µs a frame | p99, ms |
| --- | --- | --- | --- | --- | --- |
| steady, afed090d | 16.85 | 4,270; 4,220 | 10.0; 10.5 | 10.6; 11.2 | 41; 53 |
| steady, plain | 18.0 | 4,480; 4,670 | 9.1; 8.0 | 9.1; 7.8 | 37; 30 |
| steady, packed | 9.35 | 3,180; 3,250 | 9.9; 9.4 | 9.6; 8.9 | 40; 38 |
| action, plain | 22.1 | 24,100 | 11.3 | 13.8 | 29 |
| action, packed | 12.45 | 16,400 | 12.5 | 15.2 | 29 |

In `./bench caches` on that machine, the median rate with packed frames over that with plain ones was 0.80 to 1.00 in Rust, 0.83 to 1.01 in TypeScript
(two runs, without sockets), 0.82 to 1.03 on .NET and 0.96 to 1.16 on Mono. Single runs differed by up to a half. With only 20 Rust clients, whose rows all stay
in the processor's cache, it was about 0.63 on a busy machine.

Packing costs a session thread 0.8 to 1.4 µs a frame, where the benchmark of the coder alone predicts 0.3. Those threads are saturated there, so they send 7 to 13% fewer frames, and p99 rises.

## Where that time goes

A model that tested packing profiled it on a very busy machine. `Packer::pack` had 5% of a session thread's samples, and two fifths of those followed loads of the connection's state or frame.
A steady connection has 52 words of patterns, and a frame reads 2.5 cache lines of them. 37% of frames read the index. The recorded frames were then packed for 40,000 connections in turn, 32 at a time:

| Fetched ahead | ns a frame to fetch | To pack | Both |
| --- | --- | --- | --- |
| Nothing | 0 | 1,390 | 1,390 |
| The packer | 56 | 960 | 1,010 |
| And 40 words | 110 | 455 | 565 |
| **And the index (kept)** | 147 | 333 | 480 |
| The same with 24 words; with 64 | 126; 162 | 369; 336 | 495; 498 |
| All of it twice | 179 | 298 | 477 |

So the prefetches already hide five sixths of the wait, and no layout could gain more than 0.2 µs of a frame's 9. None was changed.

## Crowds

A tick of 1,000 rows takes 37 µs to pack, for each watcher. So a shard leaves a frame plain if it has over 512 bytes, the recent frames average that too, and packing its whole queue
would take over a quarter of a millisecond. Emberfall's recorded frames average 68 and 175 bytes. A crowd's shorter frames still pay up to 2 or 3 µs each. Going by the thread's load instead
would notice a burst only after it, and would stop packing at the peak, where bytes cost most.

## A few Rust clients

With all rows in the processor's cache and no sockets, a delivery took 67 ns in 0.1.0 and 120 packed. Unpacking is about 40 of that. Skipping the look ahead for warm clients, and reading keys and patches inline,
together brought 0.55 to 0.64 of the old rate to 0.67 to 0.71, which still misses four fifths. With sockets the medians were 0.87 million deliveries a second in 0.1.0, and 1.00 packed.

| Change | Result |
| --- | --- |
| A word keeps the sum of its holes | Unpacking takes 2 to 9% less |
| Reading bits from a padded copy, without `unsafe` | Up to 4% more. Dropped |
| No `pext` or `pdep` | The same bytes, in 9 to 24% more time |

## What was tried on the way

| Change | Result |
| --- | --- |
| A pattern for every row, as its short name | Worse by 0.9 bytes. A short key takes 16 bits and a name 9, and a row leaves before that repays the pattern |
| Patterns for rows with long updates, without a limit | The same bytes as now. But the Rust client's benchmark has random values, so they saved nothing there and halved its rate. `RowAccount` now makes them only while they pay |
| Thresholds for widening a hole, doubled and halved | 9.32 to 9.34 bytes |
| Starting holes at 4 bits for rows' patterns; at each value's size for inserts | 9.6 either way |
| Trying the pattern that the last such start had, before reading columns; writing without checks | Packing went from 119 to 74 ns, and unpacking from 68 to 50. They were timed together, and the timing changed to the best of eight runs |
| `pext`, `pdep` and their like, where the processor has them | A tenth less for packing, and a sixth to a third for unpacking |
| Fewer virtual calls in the Rust client; fetching a row beside its control byte | Under a tenth each. The second was dropped |
| Fetching all of a frame's rows first, from where the unpacker saw operations start | 245 ns a delivery against 430 to 490, with 400 clients on a thread. Plain frames took 375. That was on a busy machine; on an idle one, plain frames were still quicker |

I guessed 25 ns to pack a delivery and 15 to unpack it. Both are three times that: about 400 instructions, with no one place to blame. A first pass over a frame's keys
had [failed before](client-hot-path.md), since it parsed each frame twice.

One bug was found by reading. A packed frame may start with one byte below 128 once offsets have passed 127. At first the unpacker's own count of the offset decided that. But a packer with
stale shapes can take a row's bytes for a head, and a young world's next heartbeat would then have looked packed. Only an offset that a frame names counts now.

Not built: arithmetic coding, which no SDK's budget would allow, and holes that follow a row's last value, for an estimated 0.1 bytes in Emberfall and 8% in the arena.
