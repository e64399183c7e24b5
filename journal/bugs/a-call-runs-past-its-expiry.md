# A call ran past its expiry

Found by a model that recorded clients while nodes failed under load.

**How it showed.** At a72b044e, nine TypeScript calls in two records ran up to 1.9 s past their expiry.

**Cause.** [The mend of early expiries](a-late-welcome-expires-calls-early.md) took the latest that the server's clock could be, by the quickest exchange. That is too late by the time
that the question took. Five of the nine calls were traced. Their page sent its first `Ping` to a node that had just been paused for 2.3 s. It then lost that connection, and made the calls
with this one sample. The Welcome before it had given a far better bound, which the first `Pong` replaced. Twins suffered most, since they reload often and so have few samples.

A second cause was not in the records. A node told its own wall clock, while the writer goes by [world time](../world-time.md). A node that was an hour fast gave every call an hour more.

| Option | Trouble |
| --- | --- |
| The node says how long it held the Hello | A paused node, or a slow link, does not know |
| The least of all upper bounds | It mends this record, but one slow Hello is still as late as it was slow |
| Only the lower bound | Never late, but a delayed Welcome expires calls early again |
| Send the time that is left | The request's own way is then not counted, and that is the stall that expiry is for |
| Keep both bounds, and wait while they are far apart | Chosen |

**Fix.** No client can tell a slow question from a slow answer, so no single estimate can be safe both ways. Each SDK now keeps the narrowest lower and upper bound of all exchanges, the Hello's included.

- An expiry is the upper bound, but at most 100 ms above the lower one. So it is never over 100 ms late, whatever was delayed.
- While the bounds are over 250 ms apart, an expiring call waits, and the client pings again at once. So it is at most 150 ms early. After three `Pong`s the link is taken to be that long,
  and a call is early by the quickest answer's way less 100 ms. Its outcome could not have come back in time at that pace anyway.
- The deadline is converted at each sending, so a call gains from what was learnt after it was made.
- A node tells the time on which the voters agree. After two clocks were set back, world time is ahead of that, so it tells at least the log's last time plus seven eighths of the time since.
  An edge that reads three voters now leaves its own clock out.

Two new records under 20 faults, wrong clocks included, had 29,305 expiring calls that ran and 13,069 expired outcomes. The checker found none late or early.

**Cost.** After a first login of over 250 ms, an expiring call and those behind it wait for one to three round trips. Reconnects keep the bounds, and do not wait.

**What is left.** The bounds assume that world time keeps its pace. If two voters' clocks are moved, a client is off until its next exchange. A node whose own clock is fast may also tell a time that is ahead by one message's
way to a voter. A call that is saved while the bounds are wide keeps the cautious expiry in that save.

**Tests.** "An expiry is never late, and early only if every answer was slow", with random delays in all three SDKs, and `a_node_tells_the_worlds_time_whatever_its_own_clock_shows`.
