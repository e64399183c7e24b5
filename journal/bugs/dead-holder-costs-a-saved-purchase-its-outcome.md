# A client without presence gave up a stream whose holder was dead

Script: `dead-holder-costs-a-saved-purchase-its-outcome`, from a model that tested the mend of [twin-without-presence-never-connects](twin-without-presence-never-connects.md).

**How it showed.** A game bought, saved, and died without closing its socket. A client without presence loaded the save, and after about 15 s reported the committed purchase as unknown.

**Cause.** The node holds the dead connection for 90 s. Since 8bfd6aa7 such a client takes the holder for a living twin, and moves to a stream of its own. Before, it waited and was told.

**Options.** Only the last was built.

| Option | Trouble |
| --- | --- |
| Wait 90 s if a call has a number | Beside a living holder the client is then of no use for that long, and its calls still end as unknown |
| The node says `Unavailable` while it keeps newer outcomes | A holder that never acknowledges shuts the client out again, unless each node times each stream |
| Connect once with presence | It evicts a living holder, acknowledges its outcomes, and may log in a player who has just left |
| Look the calls up from the new stream | Chosen, in all three SDKs |

**Fix.** A call that is left behind keeps its place on the new stream as a cancellation, as one from a gone stream does after a restart. That is sent once the look-up
has its answer. The call then finishes with the outcome that was found, under its old ID, if the mark is its own. That also serves a client whose twin is alive.

**What stays unknown.** A call that had not run, since the holder may yet send it; before 8bfd6aa7 it ran after 100 s. One whose outcome the holder has acknowledged. And one that
is saved again before it has finished, if the process then dies; its ID can still be looked up.

**Cost.** A look-up and a commit for each such call.

**Tests.** The scenario `09-twin-without-presence` asked for `unknown`, and now asks for `committed`. Its holder acknowledges by hand, so that the outcome is surely kept.
`a_client_that_is_shut_out_looks_its_call_up_and_takes_only_its_own_outcome` and its like in TypeScript also meet another's mark, and failed without the fix.
