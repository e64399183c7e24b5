# Searching for "Reviewer" killed the node

**Found by** a model that tested [the mend of the sum of memory](over-limit-locates-a-cloaked-player.md), which caused it. No release has it.

**How it showed.** A guest replaced a query with one that differed only in a string, and the node panicked.

**Cause.** A query with the same outline and topics was taken for unchanged. But its whole text decides how it is counted, so it was released otherwise than it had been held.

**Fix.** A query is unchanged only if it has the same plan.

**Test.** `a_query_is_counted_anew_when_one_with_the_same_outline_and_topics_replaces_it` in `engine/views`.
