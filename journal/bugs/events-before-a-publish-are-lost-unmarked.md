# Events before a publish were lost without the mark

**Found by** a model that tested a studio's releases with shipped clients.

**How it showed.** A client watched the event `chat`. While it reconnected, three were emitted, and a publish made `chat` a table of rows. Its snapshot had none of them, and `lacksEvents` was false.

**Cause.** The search for missed events planned the client's queries in the new schema, and passed over those that now selected rows.

**Fix.** A node remembers which names its publishes have taken from tables of events (`former_events.rs`). A query on rows that uses one marks the snapshot, if its client missed a commit before that publish.
So does any query of a client from before the node's history, such as after a restart. Clients that had no table of events ignore the mark, so no SDK changes.

Marking for every table that a publish had altered needed no list, but would have marked snapshots that have all their events.

**Test.** `missed_events_whose_table_has_become_one_of_rows_are_said_to_be_missing` in `engine/views`.
