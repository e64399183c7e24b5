# Unread outcomes still got larger calls refused

Script: `unread-outcomes-still-get-larger-calls-refused`, from a model that tested the mend of [unread-outcome-gets-calls-refused](unread-outcome-gets-calls-refused.md).

**How it showed.** A TypeScript game left 120 results of 2 KB unread, and then made 24 calls at once with results of 16 KB. The last 4 were `OverBudget`.

**Cause.** The SDK took the results on their way to be no larger than the largest that it kept. C# had the same sum. Rust had no sum at all, since its games must
take every outcome. But it too keeps outcomes that are newer than its save, which no game hears of, and a test showed that those got calls refused.

**Options.** Only the last was built.

| Option | Trouble |
| --- | --- |
| Acknowledge all unread outcomes with each request | An outcome that only a `Promise.all` has would become unknown in any game that goes on calling |
| Count each result on its way as 16 KiB, the most there can be, and acknowledge to make room | The same, at any burst of 30 calls |
| Count them so, and let the request wait | Chosen, in all three SDKs |

**Fix.** Unread outcomes are acknowledged only for bytes that have come: past 256 KiB, as before. While any is left, a request is sent only if all results before it would fit
in 480 KiB at their largest. Outcomes that a Welcome has announced, and that are of no call in the save, count as unread from then on.

**Cost.** A game that acknowledges by hand and leaves outcomes unread has 15 to 31 calls on their way, rather than 256. No other game waits, except for the outcomes that follow a Welcome.

**Tests.** "unread outcomes get no later calls refused, however large their results", `UnreadOutcomesGetNoLaterCallsRefusedHoweverLargeTheirResults`, and in Rust
`outcomes_that_are_newer_than_the_save_get_no_calls_refused`. Each failed without the fix.
