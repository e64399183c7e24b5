# The simulator

## Choices

- **It drives the engine's parts, not the cores below them.** The mail between threads is where a deposed writer or a
  late release would hide, and a node runs the same parts. Each gets a mailbox and turns at random times.
- **The model follows the log's order** instead of searching for an order that explains what clients saw. Checking is
  then linear, and a failure names the first wrong record. The model still gets each call from the client's bytes on the
  wire, not from the log, so a log that is consistent but wrong is noticed.
- **Tiny sizes rather than long runs.** 100,000 seeds of about 8 simulated seconds and 16,000 events each took 319 s on 8
  threads, or 26 ms a seed, and saved 2.3 million checkpoints.
- **Our own event loop**, not turmoil or madsim (only reasoned about): the cores do no I/O, so there was nothing to intercept.

## What it found

No run lost or repeated a commit, or showed a wrong cache. All that it found concerned availability or staleness,
except for the two primaries in the second table.

| Symptom | Seeds | Cause | Fix |
| --- | --- | --- | --- |
| A restarted voter served behind what was durable | 2 of 5,000 | a heartbeat from before its restart set the target | c7858d4 |
| A client was dropped as lagging at every reconnect | 3 of 5,000 | its replay counted as lag when the outbox was smaller than a piece | 0368cc3 |
| A client took over 20 s to find a live node | 1 of 5,000 | instant refusals during an election quadrupled its timeouts | 068c5fd |
| An edge took over 20 s to catch up | 4 of 35,000 | one disk read per round of the feed | 91bd20c |
| Clients sat frozen on a voter that was mute or whose disk hung | 134 of 4,000 | it went on serving for 30 s | 67a7ead |
| An edge was stranded for good | 1 of 100,000 | it asked for the new voters once a second, and the last one it knew died first | deeff5f |
| Two edges stayed behind for good | 2 of 300,000 | their source's disk hung while it was itself up to date | b238fa3 |
| All commits stopped | 1 of 150,000 | the primary's disk hung, and it waited to hand over for a standby that needed that disk | 65cbdcd |

The last four needed the final phase, in which one fault never ends. The first version healed everything before it asked
for progress, and so could not see them. Each of three long runs found one more, and the fourth, of 100,000 seeds, was
clean; it repeated seeds of the third.

More seeds were the wrong tool: another 170,000 found nothing. The lasting fault struck only a calm cluster, so it met a
standby that was behind only by accident. Once it could strike during a squall, 8 of the first 20,000 seeds stuck.

| Symptom | Seeds | Cause | Fix |
| --- | --- | --- | --- |
| All commits stopped | 7 of 20,000 | the primary's disk hung in a read, or before its first commit; neither counted as a hang | both do, and the successor need not be serving |
| All calls were refused | 1 of 20,000 | a full primary waited to hand over for a standby that needed its checkpoint | only the successor must be current |
| An election without a fault | 1 of 330,000 | a voter deposed the primary that it had just voted for | see [what we rely on](what-we-rely-on.md) |
| Two primaries in a term | 1 of 330,000 | an old disk, from before two replacements, joined a replaced machine whose disk was old too | the configuration overrules such a disk |
| A restarted voter served behind what was durable | 1 of 160,000 | its two answers came from either side of two lost disks, and an old heartbeat arrived | the first heartbeat must echo a challenge |
| An edge took over 20 s to catch up | 1 of 190,000 | a late request set its source back | a report moves it on again |
| A voter took over 20 s to catch up | 2 of 460,000 | it copied two entries' worth for each round trip | it asks for a window |
| A client's calls never ran | 1 of 1,100,000 | sent again together, they were larger than the writer's whole queue, which is tiny here | an empty queue takes any size |

The last row is the only failure in 1,100,000 seeds with the other fixes, and 200,000 more passed with it. Asking for a
window at every request, repeated ones too, was a wrong first try: after one delay a slow link filled with copies.

A new primary gets twice its last sync more before it counts as hung. Without that, with 3 s syncs on every disk, 49 of
600 periods of 10 s saw a commit instead of 183. With 4.5 s syncs hardly any do, before or after: each primary hands over.

## What it missed, and its own mistakes

- A replaced voter with the lowest id was never told so. The simulator allowed a replaced voter to stop but did not demand
  it, and a test of real processes found it. It is demanded now.
- Its first 200 seeds gave 42 failures, all its own: the administrator called as soon as the *checker* knew of the module,
  before the administrator's node did, and was rightly refused.
- Counting events showed paths that it hardly reached. 100,000 seeds dropped only 898 lagging clients, until outboxes were
  made smaller (887 in 15,000). Calls cost nothing at first, so budgets of time were never used. The fixed seeds now fail
  if a listed kind of event stops occurring.

## Failover in simulated time

When the primary was killed, paused or cut off for good, the next one led within 0.5 s in 25,108 of 25,133 runs, and
took more than 1 s in 4. Those runs have hops of up to 15 ms and syncs of up to 30 ms; the 4 were not looked into. All
players had committed again within 5 s in 98.6% of all outages. Most of the slower ones that we sampled were hung disks, which
take 2 s to notice and 3 s more to send clients away. In the four others that we traced, clients still listed replaced
machines, and waited 1.5 s for each.

## Outgoing HTTP, one voter and stand-ins

One call in 24 now orders from a web service, which answers late or fails during the storm. Failing calls order too, under a number that must never arrive. Each answer that the game takes must be one in which an
attempt really ended. One voter and stand-ins got seeds of their own, so that the others lose none of their faults.
