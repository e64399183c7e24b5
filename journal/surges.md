# Pressure travels back to the client

The window below remains. [A limit on calls](call-limit.md) replaced the pauses and the charge for refusals, and takes up what is not solved here.

**Problem.** The writer could run a second ahead of the log, and any distance ahead of the edges. A surge therefore queued where
nobody could choose whom to serve. Refusals are records too, and filled a narrow feed by themselves.

**Choice.** Three steps: a window of bytes before the nodes, fair queueing before the window with waits priced by bytes, and a pause
that the node works out and the SDKs obey. A flag that says "hold" was only reasoned about: in the 10 ms until the next report the
writer would empty its whole queue, which is a second of a narrow feed.

The figures come from `crates/sessions/tests/surges`, in simulated time: the real writer, sessions and Rust client, with 3,000
players. A surge is 4 to 10 times the usual rate for 4 to 6 s, against room for 1.3 to 2.3 times. Each row is 15 random surges,
from before the way's delay became an average.

| Narrowest | Room used: mean, worst | Calm players' calls refused: mean, worst | Worst p99 to an outcome |
| --- | --- | --- | --- |
| Writer | 100%, 99% | 1.4%, 5.1% | 251 ms |
| Disk | 89%, 81% | 2.2%, 5.9% | 468 ms |
| Feed | 95%, 90% | 1.8%, 4.0% | 407 ms |
| Views | 100%, 100% | 1.0%, 2.7% | 377 ms |

Three of the 60 miss the aim of 5%. In all, p99 was back within 5 ms of its level before, 2 s after the surge. With 10,000 players
and a feed with room for less than their usual rate, an earlier version refused 10% of calm calls. The rig has no narrow sockets.

**Telling calm players from the rest.** A pause hides what a client would have asked for, so all look alike who get all that they may.

| With a narrow feed, 10 surges each | Calm calls refused: mean, worst |
| --- | --- |
| A spell of refusals costs nothing | 8.6%, 18.9% |
| It costs 2 calls; 4; 8 | 3.3%, 7.0%; 2.5%, 5.4%; 2.8%, 5.7% |
| It costs 4, but a single refusal nothing (kept) | 2.3%, 5.3% |

Charging every refusal starved some callers for good, since they fell behind faster than the others advanced. Most calm calls are
refused in the first second, when accounts are still empty. Counting the calls behind a sender's first cut that by about half.

**Wrong guesses.**

- The client's pause was rounded down to milliseconds, and so ended before the node's. Its calls were then held as if it had not
  listened, and p99 was up to 2.2 s.
- I counted every wait for the window as load. Behind a link of 200 ms, a step in the load had 19,580 calls refused while the
  window grew, and behind syncs of 150 ms, 109,933. A wait now counts only while records come late, and both are 0.
- A window of the bytes applied lately let one long sync allow the next. It now follows their rate, and is filled in halves.
- Two more were found by reading, after real runs that a starved machine had spoiled. A client sent the calls of a pause at its end
  if earlier outcomes were still out. And 60 ms of silence from all nodes counted as all being applied.

**Real runs.** The machine's load average was 60 to 190 on 32 cores, so none of these can be scored. All audits were clean.

| `surge.toml` with a calm tenth, last version | Commits a second | Calm calls refused | p99 to an outcome | Clients dropped |
| --- | --- | --- | --- | --- |
| 10,000 players, 8 edges, 100 Mbit/s; the bots themselves were up to 2.3 s late | 27,400 | 6.0% | 2.7 s | 0 |
| 3,000 players, 4 edges, 10 Mbit/s; the bots kept up | 3,500 | 61% | 3.2 s | 0 |

Refusals ended within 2 s of the first surge, and 3 s of the second. Earlier versions did worse, and three of their runs dropped 49
to 750 clients. The way's delay was then the least time seen. It is now an average, after which the second row's commits rose from
2,200; the machine's load differed too.

**Not solved.**

- The second row. That feed has room for less than the usual rate. My guess is that refusals fill it: a client sends all that it
  wants until the first refusal comes back, so the longer the queue, the more refusals join it. A limit on calls in flight after a
  pause would be the next thing to try.
- A feed with room that stands still five times a second had no calls refused if that lasted up to 200 ms, but 5,270 at 400 ms.
- A client built for 0.1.0 cannot refuse its own calls, and each that has a number needs a record. Its node passes them on only as
  fast as they run, so its calls run late. A whole population of those was not measured.
