# Unread outcomes got later calls refused

Script: `unread-outcome-gets-calls-refused`. Found by a model that tested the latest mends. It came from the mend of
[outcome-behind-promise-all-is-forgotten](outcome-behind-promise-all-is-forgotten.md).

**How it showed.** A TypeScript game acknowledged by hand, and awaited calls with results of 4 KB without reading them. From call 129 on, 256 of 600 were `OverBudget`.

**Cause.** The SDK let go of an unread outcome only once 256 calls had followed it, and the world refuses at 512 KiB. C# had the same gap for a saved call without
a label. Rust has none, since there the game must take every outcome. By reading, a full world would also hold a request for ever for such outcomes, or refuse it at 4 KiB.

**Fix.** Both SDKs now also acknowledge an outcome that the game need not read:

- when the kept results, with those on their way counted as large as the largest, pass 256 KiB;
- after a refusal for memory;
- when a request has waited 15 s with all else acknowledged.

It stays in saves until 256 calls have followed, as before. So a restarted game hears of it as unknown, rather than not at all. Going back to counting any `then` would
have lost such a purchase silently, and a fixed small bound would have given up results for which there is room. Neither was built.

**Cost.** An outcome that only a `Promise.all` has had becomes unknown if a later call waits for 15 s and the game then dies. In a world that rations outcomes, a game that
reads none waits 15 s for each ration.

**Tests.** "unread outcomes are acknowledged before they get calls refused", "an unread outcome is acknowledged once a call has waited 15 s", and
`UnreadOutcomesAreAcknowledgedBeforeTheyGetCallsRefused`. Each was seen to fail without the fix.
