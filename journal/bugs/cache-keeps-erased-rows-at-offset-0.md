# A cache kept erased rows at offset 0

Found by a model that tested clients through restores, losses and full worlds.

**How it showed.** After a restore to an earlier offset, clients showed an undone purchase for as long as the world was held. After a switch of players they showed the last player's rows until the new snapshot.

**Cause.** Only a snapshot removed rows, and that needs a connection.

**The fix.** The client empties its cache by itself, in a snapshot at offset 0, as soon as no connection brings more rows. Keeping the old offset was the other way, but a game would then go on choosing calls by those rows. A new cause of updates would have broken games' exhaustive matches.

**Tests.** `rows_of_an_erased_history_go_at_once` in the Rust client, and its twins in TypeScript and C#. The scenario `09-switch-without-a-call` has the switch.
