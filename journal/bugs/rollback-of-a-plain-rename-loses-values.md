# A plain rename's rollback lost its values, because of an earlier conversion

Script: `rollback-of-a-rename-loses-values-after-an-earlier-conversion`. A model that tested publishes found it.

**How it showed.** `gold` became `coins` with a conversion, and later `balance` without one. Rolling that back offered only to drop the column. For a variant it was refused for good.

**Cause.** The planner asked whether any name that the member ever had was marked `converted:`. The mark has neither a path nor a time.

**Fix.** The ledger gives each name of each identity a unit. A plain rename passes it on, and one with a conversion begins a new one. Values follow only
between names of one unit. For a rename from before format level 6 there are no units, and a missing one is unknown. The old mark then decides,
unless the two modules prove that the rename was plain. That proof covers `worldkeep rollback` of a plain rename, also of one that 0.4.0 published.

A model that tested this fix found that the proof compared conversions by their functions' names alone. Another table's namesake then let copper come back as
gold. It now compares their tables too.

**Cost.** Three counters for a member's first rename, and one for each later one, from level 6 on. Across several renames from before that level, an
older module's plan may still ask to drop values that it could have kept.

**Test.** `a_plain_rename_is_rolled_back_whatever_conversion_came_before_it` and the two after it, and `random_names`, in `engine/logic/tests/all`.
