# Calls that fill the link up from an edge

## The problem

An edge sent every call at once, by both its sources. On a link that could not carry them, its reports waited behind the calls, so its
feed stalled and it sent its clients away. Sessions then sent their calls again, which kept the link full. The writer had room all the
while, so no refusal came to limit anybody.

## The choice

- Calls have a window like the feed's, and wait on the edge. A report asks for a receipt after every 4 KiB of calls, so a quiet link pays little.
- The second copy stops by the feed's rule, judged by those receipts.
- The edge tells its sessions when calls wait, and they use [the limit](call-limit.md) that a refusal sets.
- A session thread cuts its inputs into pieces of 16 KiB instead of 1 MiB, since a piece passes the window whole.

Two other ways were considered and not built. Reports on the control lane would save the feed, but leave the calls unbounded. Sessions
could limit whoever has waited long, with no word from the edge, but would then refuse calls in every failover.

## What was measured

`scripts/links/play.py workloads/surge.toml --players 2000 --edges 3 --far voters --round-trip 20 --link-mbit 4 --seed 273`, with debug
builds on a busy machine, one run each:

| | Before | After |
| --- | --- | --- |
| Healthy clients sent away | 5,044 | 0 |
| Calls without an outcome | 57,520 | 0 |
| Calls refused | 20,623 | 100,032, none later than 4 s after the surge |
| p99 in the last 30 s | calls never finished | 152 ms |
| Audit | failed | clean |

With seed 274, 0.1% loss, a voter that paused, a cut of 0.8 s and a killed voter, nobody was sent away and the audit was clean. The pauses
went on to the end, and in the last 30 s p99 was 885 ms and 804 calls were refused.

With no cap, 80 ms and 0.02% loss, the surge had 6,331 calls refused before and 6,062 after, in runs side by side. Another run after,
beside other load, had 10,961.

## What did not work

At first, calls that waited were enough to call a link full. A test then found a wide link full while its window opened. Asking for
50 ms of queue too did not mend that: the link had just grown 80 ms longer, which looks like a queue until its round trip is measured
anew. It now takes 100 ms, and the window holds 150.

## What is left

- In the surge on 4 Mbit/s, outcomes took 983 ms at p99, which misses the aim of 500. The first 10 s, before the surge, had 582 ms.
- A link that grows over 100 ms longer, or whose receipts meet such a queue on their way down, can pass for full under heavy load.
- The link from a standby to the primary has no window.

At the peak on separate machines, one run each of f8a0c5c showed no cost: a plain p99 of 37.6 ms, and in a surge 173,000 commits a second,
344 ms to an outcome and 1.8% of calm calls refused. [Earlier runs](figures-of-bb8e745.md#on-separate-machines) were on other machines.
