# A saved call ran twice after a restore

Script: `saved-call-runs-again-after-restore`. A model that tested the C# SDK found it. All three SDKs had it.

**How it showed.** A call was saved while its client was offline, and a second process ran it from the save. The world was then restored from a
backup that held the sale. The first client was told `OtherWorld`, sent the call under a new ID, and the world had two sales.

**Cause.** A call that was saved under 30 minutes ago, and never sent, was held to be free of doubt. That is true only if the stream has expired,
which takes an hour without use. It is false after a restore, and also when a node says `StreamGone` because the token is another player's. There the
call was reported as cancelled, though its save could still make it run.

**Fix.** In those two cases such a call is cancelled on the new stream, and finishes as unknown under its old ID.

**What failed.** The first version reported the call at once, before the new snapshot. The script then failed with 0 sales: the game was told
"unknown" while its cache lacked the sale, so a game that looks before it buys again would have bought twice. The second version reported it in its
turn on the new stream, but as `0-0`, and the simulator's seed 21 refused a call that lost its ID. Dropping the 30 minutes for every `StreamGone` was not
built, since calls that are made offline would be lost after each long sleep.

With the old ID, seed 3690 of 5,000 failed the simulator's check of order, though the calls finished in the order made. That check compares IDs, and
started afresh when a client was told of a rollback, after which a stream may have a lower ID. A first change compared these late calls with those
before the rollback, but a model that tested the SDKs' mends read that a late or repeated one with a higher ID could pass, and that a second rollback forgot
the order. The check now orders all of a process's calls by how many rollbacks the player had been told of when it last had their stream, and then by ID.

Calls that were sent are still reported as unknown before the new snapshot.

At first a save that was made between the refusal and the call's end did not hold the old ID, so after a restart that call was unknown as `0-0`. The simulator's
seed 2449 refused that. A save now has a fourth intent, `ReportUnknownAs`, with the ID. A finished call whose outcome the game has yet to take keeps its ID in the
same way. Earlier saves load as before, but an earlier SDK cannot load one with this intent. Finishing the call at once would have needed no new format, but is the
first version above. The simulator also forgets the order of these late calls at a restart, as it does for all others, since an older save reports them again.

**Tests.** `a_saved_call_is_not_made_again_in_a_restored_world` and its namesakes in TypeScript and C#, and the scenario `09-saved-and-switched`.
For the ID, `a_call_that_a_restore_put_in_doubt_keeps_its_id_through_a_save` and its namesakes.
