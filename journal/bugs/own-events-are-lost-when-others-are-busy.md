# The forecast refuses replays that would be short, and their events are lost

**Open.** Scripts: `own-events-are-lost-when-others-are-busy` and `connected-player-loses-its-guild-chat`, from a model that tested the mend of `resume-reads-a-hidden-rows-value`.

**How it shows.** A player who watches its own hits with `damage > 0` reconnects while others take 70,000 hits, and gets none of its 6 events. A connected player who is left behind by a move loses its guild's shouts.

**Cause.** Since fd87b232 a query on a table with a rule is replayed only if its worst case is short, and the worst case of these is not.

**Tried.** Nothing yet. That commit stays, since it closes a leak of exact values. A replay in slices would need no forecast.
