# A publish of an unrelated table lost connected players' events

**Found by** a model that tested [replays in slices](../replays-in-slices.md). A move left 120 players behind, and a second later a publish added a private table. 80 of them lost a second of shouts.

**Cause.** Every change of schema emptied the history, and nothing listens for the events of a client whose replay is under way. That window had been one turn, and slices made it up to 5 s.

**Fix.** A publish forgets only the past of the tables that it adds or alters. A replay that reads none of them begins again and ends as it would have. If it reads one, its client gets a snapshot,
with all the events whose own queries read none. The history's block is closed at the publish, so that no chain is built over rows of two layouts.

Starting a listener for every replay that goes in slices was the other way. It was not built: it adds work to each, and misses the clients that still wait for their first turn.

**What went wrong.** At first a client that was *away* got its events from before the publish too. The conformance scenario `12-new-release` relies on that snapshot being marked, and failed.
Such a client is treated as before again, and the scenario is unchanged.

**What is left.** A client that is already behind still gets a marked snapshot if the publish alters a table that its queries on events read, or writes more than a transaction may, which empties the whole history.

**Tests.** `a_publish_ends_only_the_replays_of_the_tables_that_it_alters` in the views' `resumes.rs`, and `a_connection_that_was_behind_before_a_publish_loses_only_the_events_whose_shape_it_changes` in `events.rs`.
The script alone would prove little now, since [its replays end](one-move-freezes-a-crowd-and-loses-its-events.md) before its publish.

**A listener that had stopped.** A model that tested the core found what this mend had left (`unrelated-publish-drops-kept-events`). Players waited for a snapshot, a move stopped the listener that kept
their events, and a publish of another table then dropped them all: 80 of 100 players got a marked snapshot. Only a listener that still listens is told by an eviction that its table has changed, so the
others were all taken to be out of date. Each now remembers the tables of its events, and loses them only if the publish alters one of those. Keeping the plans, to ask the same question as an eviction does,
would have needed them planned anew at every publish. `a_publish_after_a_move_loses_only_the_events_whose_shape_it_changes` failed before.
