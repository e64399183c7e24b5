# A duplicated tab acknowledged the other tab's outcomes

Found by a model that tested what the known issues and the journal admitted.

**How it showed.** Two tabs made purchases from one save. In 20 duplications, 5 to 7 committed whose outcome neither tab got.

**Cause.** `acknowledge()` covered all outcomes so far, including those of calls that this client never made.

**Fix.** An acknowledgement by hand, and a save's `settled`, stop before another client's outcome, and `Discard` makes room around it. The entry on the [one
rule](../who-releases-an-outcome.md) says when it does go. [An earlier try](twin-acknowledges-anothers-outcome.md) had no `Discard`.

**Cost.** After a reload from an older save, the world keeps up to 256 outcomes for up to an hour, and about 30 calls may be in flight. A world that rations
outcomes may hold the first call for 15 s.

**Test.** The scenario `09-twin-spares-anothers-outcome`, and `another_clients_outcome_is_spared_for_an_hour`.
