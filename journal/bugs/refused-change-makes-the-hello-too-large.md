# After a refused change, the accepted queries did not fit a Hello

Script: `refused-change-makes-the-hello-too-large`. Found by a model that tested the clients and connectors.

**How it showed.** A game swapped 136 KB of queries for 136 KB of others without waiting. The change that dropped the first set was refused for a
bad query in it, both sets stood, and the next reconnect stopped the client as `TooLarge`.

**Cause.** The SDKs checked the size as if every waiting change is accepted, and the node did not check it.

| Option | Result |
| --- | --- |
| The SDKs count as if no drop is accepted | Not tried. It refuses the same swap when nothing is wrong with it. |
| The SDKs hold a change back until the drops before it have answers | Not tried. It is a new mechanism in three SDKs, and does nothing for released ones. |
| The node refuses a change that grows the queries past 224 KiB | Chosen. Only the node knows what stands when a change has its turn. |

A Hello that asks for a snapshot also carries the waiting changes, so it could be too large with no help from the node. It now leaves them out if they
do not fit, and they get ordinary answers. And a change that only drops is no longer refused by an SDK for the size of what waits.

A test of the views reached the 4 MiB of a node's memory with 70 parameters of 60 KB, and now met this limit first. Moving the check behind binding did
not change that, so it is back in front. The test now expects this refusal, and reaches the other under a lower bound.

**Cost.** Two sums over a client's queries for each change, beside those that binding makes. Not timed.

**Tests.** `a_change_is_refused_if_the_queries_would_not_fit_a_hello` in the sessions, and "changes that counted on a refused drop stay out of the Hello" in each SDK.
