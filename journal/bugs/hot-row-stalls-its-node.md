# A hot row silenced its node

Script: `hot-row-stalls-its-node`, found by a model that tested the cluster under stress.

**How it showed.** 8,000 players on a standby watched one row that changed 10,000 times a second. The node took 1.7 to 7.4 GB. Twenty players there who did not
watch the row were disconnected, and their calls took up to 15 s.

**Cause.** A session thread copied all waiting releases before it wrote a frame, so each turn was longer than the last. The writer leaves the slowest node out
when it holds back, and that was the one with the crowd.

**Fix.** A shard keeps its releases, and copies about 1 MiB between two rounds of writing. It stops while 32 MiB wait for sockets that have room. The writer sees that
as it sees any slow node. Long frames take turns apart from short ones, so a heartbeat does not wait behind a gigabyte.

If the writer is not held back, the shard closes watchers. It does so when its backlog is over 1.5 s of work, or over 0.5 s and still growing after 0.5 s. It weighs the waiting rows that go to
64 or more of its clients, and closes those who get most of them, until about 0.25 s of work is left.

**Options not built.** Having the writer wait for the slowest node too would let one weak edge slow the whole world. Letting each watcher read the releases at its own pace would close nobody, but each
would have to go through all of the node's changes.

**Numbers**, on a machine with a load of 30 to 60, in single runs:

| Watchers | Writer | Closed | The others' slowest call | Memory, MiB |
| --- | --- | --- | --- | --- |
| all on a standby (the script) | not held | 27,064 times | 1.0 s | 137 to 452 |
| all players on the primary | held to 8,820 commits | never | 0.3 s | 124 to 243 |
| a third on each voter | held to 23,609 | 6,676 times | 0.3 s | 123 to 561 |

In a later run of the script, beside two other scripts, the others' slowest call took 2.6 s.
I did not trace whether the last row's watchers were thinned, or were too slow to read on that machine.

**What failed.** The first rule closed watchers whenever 250 ms of work left more than 500 ms. With half the watchers on one voter and a quarter on each other, it closed 5,615 though the writer
was being held back. So the rule now gives the writer time. That run still closed 9,945, since the voter with half is left out; the gain of the change by itself is not shown.

**Cost.** Other players on the thread wait a second or more before a crowd is thinned. Closed watchers come back, and are closed again while the storm lasts.

**Tests.** `a_hot_row_that_outruns_the_group_costs_only_its_subscribers` and `a_burst_of_small_transactions_is_copied_no_faster_than_it_is_written`. The second at first passed on
the old code, which wrote everything before it counted; it now looks at the sizes of the frames.
