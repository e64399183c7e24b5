# A snapshot had the events of a suspended query

**Found by** a model that tested the core's reads at a7d56ffb.

**How it showed.** A publish made a query invalid while its snapshot was being read. The snapshot had its events but not their shape, and could not be decoded.

**Cause.** A publish made the collector forget which queries its events had come from.

**Fix.** It remembers them, and begins again if one is suspended.

**Test.** `a_query_that_a_publish_made_invalid_brings_no_events_and_marks_its_snapshot` in `engine/views`.
