# Expiries when world time loses a step

**Problem.** An expiry is a world time. After the voters' clocks are set back, a restart or a pause costs world time a whole step, and [calls ran late by it](bugs/expired-call-runs-after-a-restart-or-a-pause.md).
A voter cannot know the size of that step if the clocks went back while it was down. Only a steady clock that ran through the outage can.

| Option | Result |
| --- | --- |
| Keep the world's lead over the clocks through an outage | Only reasoned about. It fails if the clocks go back during the outage, and lets one machine's steady clock move timers. |
| The node answers "expired" itself | Only reasoned about. A copy of the call may have committed. |
| The node sends a refusal in place of a call whose deadline has passed | Part of the mend. It misses copies that are on their way, and a node that was itself paused. |
| The writer refuses all expiries for a while after a restart | Only reasoned about. Every ordinary failover would refuse sound calls, and no such while is long enough. |
| Each expiry names an era, and the writer passes over those of others | Chosen. Nothing is refused for doubt at the writer, since the node sends the call again. |

The name is the lowest eight bits of the expiry, so inputs need no new field, and a call expires up to 255 microseconds early.

## What the simulator then found

The counts are of seeds with three voters that failed.

| Step | Failed |
| --- | --- |
| No mend | 27 of 150 |
| Eras, with the node taking off the step by which its own reading fell | 42 of 300 |
| Each call's deadline on the node's steady clock, a node's highest reading as the measure of a step, and an era at the start of a slowdown | 6 of 300 |
| A node distrusts other nodes' readings from around an era that it did not see begin, if the world was ahead. The check excuses saved calls. | 2 of 800, and one through a mistake of the simulator's |

I had expected the first design to be enough. But a node that restarts or is cut off gets old times from the log, so its reading had already fallen before the era began.

Of the last two seeds, one had a Hello that was held through a restart. Its Welcome could not rule out the client's old bounds, so the SDKs now wait for a `Pong` if a Welcome is over 50 ms below them.
In the other, one clock was wrong on top of the common step, and the primary's time stayed 30 s behind its edges'. That call was 185 ms late. These seeds then left out faults of single clocks, until [that was mended](bugs/late-calls-after-a-leap-or-a-missed-step.md#with-faults-of-single-clocks).

**Cost.** After a failover, calls that expire wait for one more commit. A node keeps 16 bytes for each pending one. A call whose reading the node cannot place is refused, for 30 s after such an era began.

**What is left.** [A saved call](#the-saved-call) can be late. Shipped SDKs can also be late by the time for which a node that has restarted held their Hello.

A later sweep of 800 seeds failed three times. In one, a restarted world went on from the very time of its last record, so the node did not take that for news. That is mended.
The second was put down to clocks that had gone forward, and the third to a few milliseconds of error in a slow world. Both guesses were wrong, and [both are mended](bugs/late-calls-after-a-leap-or-a-missed-step.md).

Sweeps of 7,500 seeds found [five more causes of late calls](bugs/late-calls-in-7500-seeds.md), of which one is mended.

## The saved call

A saved call has only a world time. Take two stories, in which the client's program and every node restart.
In the first, the outage lasts 0.1 s. In the second it lasts 2 s, and all clocks are set back by 1.9 s meanwhile. Every disk, clock and message is then the same in both.
A call with 1 s to live must run in the first and be refused in the second, so no program keeps both limits of an expiry. These options give up one of them, and were only reasoned about.

| Option | Why not |
| --- | --- |
| A node refuses every reading from before an era that it did not see begin | It cannot tell a saved call from a fresh one whose client has kept its reading. That [refused sound calls](bugs/fresh-calls-expire-after-a-start.md) once already. |
| The SDK refuses a saved call with an expiry if the term has changed | Any failover or upgrade would refuse saved calls that have hours to live. |
| The SDK saves the deadline by its own time of day too | This would help whenever the player's clock is right, which is the usual case. But a player's clock that goes forward would expire sound calls, and SDKs of 0.4.0 would refuse the longer save. It is the option to try at the next change of that format. |
