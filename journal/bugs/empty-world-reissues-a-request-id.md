# A new world gave a call an old world's ID

The limit was admitted in the manual, and a model that reproduced the known bugs showed it with `empty-world-reissues-a-request-id`.

**How it showed.** A call without an ID failed. The world was founded anew and gave that ID to the next call, so a look-up said that the failed call had committed.

**Cause.** A new, empty world counts its streams from 1, and skipped to a random place only for `POST /v1/streams`.

**Fix.** A call, an edit or a batch without an ID takes a stream from after the skip too, and drops a pooled one from before it. Skipping for every
HTTP request was considered, and is simpler. But every world's first publish would then skip, and [an earlier try](../histories.md) at always skipping broke
scripts that took a young world's IDs to be small. So a publish or a timer's command that is in doubt names its ID only if no other world can issue it.

**Cost.** One more record and stream, once for a world. IDs from such calls have about eleven digits.

**Test.** `two_worlds_give_calls_without_an_id_different_ones`, which fails against the last release.
