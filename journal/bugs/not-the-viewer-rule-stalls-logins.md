# A rule of `seller <> :viewer` stalled logins

**Found by** a model that tested the mends of the views.

**How it showed.** In a market of 400,000 offers, 400 players each asked for a few by an index. Logins took minutes.

**Cause.** [A mend of privacy](refusal-locates-a-stealthed-unit.md) had made `<> :viewer` a remainder, under which no condition of a player's may use an index.

**Fix.** It undoes part of that mend. Where nothing else in a branch depends on the viewer, the branch reveals the key and the indexed columns, and the publish plan says so.
Other columns stay private. A rule with a `REVEALING` of its own keeps to that.

**What remains.** A player can time guesses at the indexed values of the rows that such a branch hides from her, as at a7d56ffb. Any other account can simply read them.
To have both, an index would have to skip one seller's rows without meeting them. An order by item and seller does that for one item, but no index here does it for the ten cheapest.
Not counting those rows would pass the test, and leave the time as it is.

**Tests.** `the_offers_of_others_are_found_by_their_indexes` in `engine/views`. The one beside it is expected to fail, and shows what remains.
