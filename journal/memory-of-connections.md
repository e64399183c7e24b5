# What a connection takes of memory

## The problem

[Healthy players ended a small voter.](bugs/healthy-players-end-a-small-voter.md) [The budget](memory-budget.md) counted what waits to be sent, but not the connections themselves, and nothing limited their number but open files.

These figures are from heaptrack, on an edge with 2,000 Emberfall bots on WebTransport and TLS. The HTTP connection and the last column are from the tester's load.

| For each connection | Measured, in KB | Counted, in KiB | Grows to |
| --- | --- | --- | --- |
| Its slot, socket, open frame and login | 6.2, with a list of slots that was half empty | 5 | |
| Its path | 1.1 | 1.5 | |
| TLS | 7.9 | 9 | |
| A tunnel | 19.5 | 22 | |
| An HTTP connection | 20 | 24 | 80, by a long request |
| What its path keeps until it is acknowledged | 2.0 | As it is | 17 on average there, and 64 at most |
| Its packer | 1.2 | As it is | 48, by its constants |

The 16 KiB for a tunnel's handshake is a guess.

## The design

There are two new shares, since the two kinds of use differ in what can be done when they are full.

**What a connection cannot do without** is reserved as it is accepted, and it is refused if there is no room. Those that are refused have 8 MiB of their own, so an administrator gets in however far the share has shrunk.
The share may be all that committed state leaves of the clients' memory. The queues keep their least parts on top of that.

**Aids** are a path's buffers and a packer's patterns. A connection can do without them, so nobody is closed for them. From half of the share on, paths free their buffers at each acknowledgement. At 7/8 they grow no more, and what does not fit goes by the WebSocket. When it is full, frames go unpacked.

A frame costs two more comparisons, of capacities that it has just touched. The shares' counters are touched only when a buffer has changed its size, and read once in a turn.

Buffers that only a past burst needed now shrink too: a connection's lists of calls and of queries, and the room that rustls takes for a long record.

## Results

All are single runs of debug builds on a machine that others kept very busy, with voters of 256 MiB.

| Load | Before | After |
| --- | --- | --- |
| The tester's 5,000 players on datagrams | Ends at 248 MiB | 222 MiB |
| The same in the general test, on one of three voters | 260 MiB | 179 MiB |
| 3,000 connections that send 50 KB of headers | 354 MiB | 204 MiB |

That test's first load sent three rows in a burst each second, beside an empty history, and passed without the mend at 196 MiB.
The peak of 40,000 players has not been timed with the mend.

A tester had seen load alone lower the world's limit, on nodes with huge pages. Without those, 3,000 players with ticks, queries and uploads left the limit of a voter of 384 MiB where it was, with either allocator.

## Not chosen

These were only reasoned about.

- **Freeing a path's buffer whenever it is empty.** On a short link most acknowledgements empty it, so every player would grow it again once or twice a second.
- **Reserving the most that a connection can come to.** That is over 100 KB, and would refuse nine in ten of those that fit.
- **Counting paths in their thread's bound for outboxes.** That bound closes clients, and these have done nothing wrong.
- **Closing connections as soon as the share shrinks.** A world that grows would drop players while its node still has room. They go only while the process is past 7/8 as well.

## What is still not counted

A part of a TLS record or handshake (up to 18 and 64 KB), the first 4 KiB of an unfinished message, and what QUIC keeps of packets under way. A healthy client has little of any.
Pieces that come early by datagram are counted among the aids, but not refused. The kernel's buffers are not the process's, though a cgroup counts them.
