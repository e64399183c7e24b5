# A new session had an ended one's ID

Found by a model that tested other projects' bug reports against real nodes.

**How it showed.** A client came back after 13 s. A game with a row for each session turned it away for good, `other_sessions` was out of order, and a timer for the old session ended the new one.

**Cause.** A session's ID was its stream's, and a stream outlives its sessions.

**The fix.** A later session on a stream draws its ID from the streams' counter, which is [stored](../stored-sessions.md). Running sessions keep theirs.

**Tests.** `the_last_sign_in_plays_under_an_id_of_its_own` in the writer.
