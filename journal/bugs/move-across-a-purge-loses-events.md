# A move across a purge lost events

Found by a model that recorded clients under faults.

**How it showed.** Edges were drained while the world was purged. Players who were never disconnected got a marked snapshot, and missed events.

**Cause.** [Nobody may resume from before a purge](newcomer-replays-hidden-and-purged-rows.md), and a move ends in a resume.

**Fix.** A node turns a move down if the client's offset is from before the last purge, and the client plays on where it is. A purge that comes after the node has accepted the move does not count for that connection.
So it gets no more than a client that was connected and behind. Trusting every mover would have let anybody read purged rows by asking for a move first.

**Cost.** A move that is turned down is asked for again later.

**Test.** `a_move_across_a_purge_is_resumed_or_does_not_begin`.
