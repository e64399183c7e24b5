# A snapshot lacked events, and nobody was told

Scripts: `publish-drops-a-connected-clients-events`, `publish-drops-its-own-events`, `snapshot-drops-replayable-events`.

**Found by** a model that tested the admitted limits (the first two), and one that tested the views.

**How it showed.** At a publish that added a column, 47 of 100 connected players lost up to 3,700 events. The migrate hook's own event
never reached a player who also watched the altered table. After a reconnect, a snapshot had none of 2,000 missed events, though another
player got them all.

**Cause.** A snapshot's events were replayed last, once its rows were ready. By then there were seconds of them, the snapshot had
overdrawn the player's reserve, and other clients had used up the budget of all resumes. A replay that failed was dropped in silence.
It also began after the publish.

**Fix.** A viewer that waits for a snapshot has a *listener*: its queries on events, which go on being matched, and whose operations are
kept. A publish makes it before matching its own events. In other cases the first attempt at the snapshot replays the gap and makes it,
and waits for the player's reserve if a brief replay fails. A connected client's replay no longer shares the budget of all resumes.

Events can still be out of reach: after a long absence or one that spans a change of schema, in a storm of reconnects, or past 8 MiB.
So a node now says when a snapshot has them all, and each SDK marks any other snapshot of a client that watched events.

**Options that were only reasoned about.**

- A larger budget for the replay. The later a client's turn, the more it costs, and it holds the thread.
- The snapshot as of the publish, and an exact replay. That was [built before](../meters.md), and made calls wait 1,696 ms against 229.
- Holding the events in the shard. That adds a test to every delivery.
- A new message for "some are missing". Clients of the last release would take it for a broken frame, and a new kind of Hello would
  fail on that release's nodes. An empty `Piece` means nothing to old clients, and old nodes never send one, so it says "none is missing".

**What failed.** The test against SQLite found a listener left over after a snapshot without events, as a client of 0.1.0 gets.

**Cost.** A publish binds each altered viewer's queries on events in its own commit. That was not timed. Kept events take up to 128 MiB.

**Tests.** `events` in the views' tests, and the conformance scenario `12-new-release` for the three SDKs. The first script now
delivers all 18,015 events to all 100 players.
