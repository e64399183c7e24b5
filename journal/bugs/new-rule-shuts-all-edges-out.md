# An accepted rule shut all edges out

**Found by** a model that tested the limits of memory.

**How it showed.** A publish renamed an indexed column of text, and gave its table a rule with three branches. It was accepted, and both edges of 512 MiB gave the world up. Short texts in the first 1,100 rows did the same.

**Cause.** The plan looked the column up by its new name, and sampled only the first rows. The exact check that should have caught that held one copy of the rule's indexes against an edge's doubled room. A hook's rows and an import's did too.

**Fix.** [Every check has an edge's own figure.](../one-admission.md) The plan follows a column to where it comes from, and its sample is spread over the table.

**Cost.** None that was seen.

**Test.** `engine/writer/tests/all/near_the_limit.rs`.
