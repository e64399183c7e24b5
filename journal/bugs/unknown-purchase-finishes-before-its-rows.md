# A call whose outcome was gone finished before its rows

Found by a model that tested the clients and connectors.

**How it showed.** A duplicated tab acknowledged a saved purchase. The first tab came back, heard "unknown" while its cache lacked the sale, and bought again.

**Cause.** Such calls were reported at the Welcome.

**The fix.** They are reported after a snapshot. Nothing marks the end of a resume's missed transactions, so a client that named an offset connects once more without one.

**Tests.** `a_call_whose_outcome_is_gone_finishes_after_its_rows` in the Rust client, and its twins in TypeScript and C#.
