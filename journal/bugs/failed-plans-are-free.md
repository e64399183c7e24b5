# A plan that failed was not paid for

Script: `failed-plans-are-free`. Found by a model that tested queries and subscriptions.

**How it showed.** One player sent a refused query of 428 bytes on 60 connections. Another's calls went from 5 ms to 205 ms.

**Cause.** The charge was worked out afterwards, from the finished plan's conditions. One that failed as unsupported in the last of 1,001 branches
had none, and paid only for its text.

**Fix.** The planner adds to a count as it goes, and the caller pays that whatever the result. This also covers two costs that plans which succeed
had left out: branches that were multiplied out and then came to nothing, and choosing among many tables in each branch. Charging every failure for the
largest plan would have made each typing mistake a long request. The other player's calls now take 3 ms before and 2 ms meanwhile.

My first version dropped the flat charge for a query with too many conditions, which an older test caught. It is kept.

**Cost.** A query of 16 tables pays 225 more rows of work for each branch, once, when it is planned.

**Test.** `bounds.rs`: `a_plan_that_fails_or_comes_to_nothing_pays_for_what_it_built`.
