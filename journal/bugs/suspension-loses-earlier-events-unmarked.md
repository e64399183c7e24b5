# A suspension lost earlier events without a mark

**Found by** a model that checked the promises at a7d56ffb.

**How it showed.** A client was away while five events were emitted, and a publish then made its query invalid. Its snapshot had none, and claimed to have all.

**Cause.** The search for missed events passed over a query that no longer planned, and began again as complete when one was suspended.

**Fix.** Both mark the snapshot. Any query that does not plan does so, since telling by its tables would show which private ones exist.

**Test.** `a_query_that_a_publish_made_invalid_brings_no_events_and_marks_its_snapshot` in `engine/views`.
