# Late bots raced through their phases

**How it showed.** At a load of 200, two tests of Emberfall's report failed. In one, the bots were 9 s late.

**Cause.** Logins and resumes counted in the phase in which they ended, and a late squad began the next phase without the players who had yet to log in.
One test also took for granted that each phase of a second or two has a commit and a healthy player.

**First fix.** They count in the phase that led to them, and a late squad gives its logins as long as it is late. One test was also made weaker: it no longer
needed a commit and a healthy outcome in each phase. The other could still fail.

**Why that was not enough.** The loop is open, so a phase passes whether or not the nodes answer. If they stand still for its two seconds, nobody logs in or becomes healthy
in it, and the report is right to say so. No run by the wall clock can promise what the tests asked.

| Option | Trouble |
| --- | --- |
| Longer phases | They only move the limit |
| Skip a phase that looks starved | A bug that stalls players would excuse itself |
| Stop the bots' clock until the cluster has answered | Chosen |

**Second fix.** In a stepwise run the bots' clock stops every 200 ms, until all logins, reconnects and calls have ended. Both tests make their first assertions again, on such a run of the same
workload. The primary's clock cannot stop, so the test checks that each commit's time is possible, and then dates it by its call. What needs the real clock, and holds on any machine,
stays with the ordinary run: the least latencies of far and slow clients, and each phase's exact counts.

**Tried** by freezing all nodes or the bots for 9 s during the logins, and then seven more times for up to 4 s.
