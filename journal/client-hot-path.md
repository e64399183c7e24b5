# What a frame costs the Rust client

At Emberfall's peak the bots read about a million frames a second on the machine that also runs the servers, so the
client's cost for a frame comes out of the servers' cores.

`cargo bench -p worldkeep-client -- 2500` gives one thread 2,500 clients of 400 rows each. A frame is 99 bytes: five
transactions and seven row changes. All figures are processor time on a 32-core AMD EPYC VM with thin LTO, while
other builds held its load average between 20 and 130. They compare options; they are not the product's figures.

## Where the time goes

| Clients on the thread | Without sockets | With sockets |
| --- | --- | --- |
| 20 (one run) | 0.47 µs | 3.3 µs |
| 2,500 (median of 16) | 3.7 µs | 9.5 µs |

The instructions are the same in both rows, so nearly all of the decoding time is waiting for memory. In a profile,
finding and changing rows was the largest item by far. Most of the rest is the kernel's `epoll_wait` and `read`.

## A first pass over the keys: tried and removed

Commit 075bb8c skims a frame for its keys and touches their hash buckets in a tight loop, so that the misses overlap.

| 2,500 clients, 16 runs each | Without sockets | With sockets |
| --- | --- | --- |
| Plain: median (range) | 3.7 µs (2.7 to 4.6) | 9.5 µs (8.3 to 12.0) |
| First pass | 3.1 µs (1.3 to 3.9) | 8.5 µs (6.9 to 11.3) |

I expected it to halve the decoding time. It gained about a tenth overall, which this noise cannot confirm, and with 20
clients it took decoding from 0.47 to 1.15 µs. It also has nothing to overlap when a frame holds one transaction, as
at light load. It is worth another look on a quiet machine if the bots become the limit.

Touching each ready client's tables before serving any of them showed no gain in five runs. Asking glibc for huge pages
showed none in one.

## Decided by reading, not measured

- **Frames are decoded in place.** tungstenite's socket keeps a buffer for each connection, zeroes its free part before
  each read, and only reports "no more" after a read that would block. The client uses its handshake parts and frame
  headers, one buffer for the thread, and stops at a short read.
- **Rows are cached decoded**, in the hash table itself. Caching bytes would be smaller, but a game reads rows far more
  often than they change.
- **A bad transaction is undone from its list of changes**, which holds the old rows anyway. Checking a frame first
  would decode it twice.
- **Timers are never moved.** Each frame pushes a client's silence deadline back; the old entry fires early and is set
  again, once in 1.5 s instead of once a frame.

## Long frames

At an action game's pace a frame has some 25 deliveries. It often goes plain, and a packed one tells where only the operations in its first 128 bytes start.
So in `./bench deliveries` a quarter of the client's time was spent waiting for rows, half of it for those that leave a moving view.

| Option | ns a delivery, in two rounds in turn |
| --- | --- |
| Before | 304, 301 |
| A frame of over 200 bytes first fetches each changing table that is at most 16 times as long (chosen) | 252, 257 |
| That, and a table's position remembered in place of the binary search | 252, 262 |

These ran at load averages of 130 to 145, which makes frames longer than they would be. The search had 7% of the samples, but those belonged to the mispredicted jump before it.
After the change no line of the profile has over 5%. What is left is decoding, the list of changes and the call of the handler for each transaction.
