# A moving subscription over very many hidden rows is not served under load

**Mended** by [one way to read](../one-way-to-read.md), which is the second option below. A snapshot always ends, and a search passes no hidden row. A view whose visible rows cost more than
the whole thread still cannot be served by any design. It is suspended after it has failed twice to catch up.

**Found by** a model that tested reads and moves, as a subscription that never ended. It passes very many hidden rows, and follows a row that every commit changes.
[Since then](reads-begin-again-for-ever.md#subscriptions-are-refused) it ends, after 18 s with 800,000 rows, but with a refusal or a suspension. It is served once commits let it.

**Cause.** A subscription must be exact at the latest offset, and each commit that moves it makes its read begin again. It could end only if commits waited, and they wait for 400,000 to 600,000 rows at most.

**Why it stayed at first.** These were reasoned, not run.

| Option | Why not |
| --- | --- |
| Hurry it however long it takes | One player could hold a node for as long as a table is large. |
| Read it at an old offset, as a one-off query is, and then replay | Each commit costs the whole read again, so the replay never catches up. Its client's [calls would wait](long-moves-stall-their-clients-calls.md) in place of one query. |

An index that narrows its search avoids it.

**Test.** `such_a_subscription_is_served_while_the_load_lasts`, in the sessions' `endings.rs`, was expected to fail until then.
