# A new column empties the caches that did not choose it

**Found by** a model that tested lists, by reading, before any release.

A client watches `SELECT gold FROM account`, and a publish adds a column. The client rightly keeps its cache. But its next change of any query silently emptied that table,
and its next resume ended in a protocol error.

**Cause.** A shape lists the columns that were not chosen, in `gone`, so the publish changed it. The node compares a client's old and new queries under the new schema, saw one shape, and sent no rows.
The client compared the shape that it held, saw two, and dropped its rows.

| Option | Verdict |
| --- | --- |
| Give those clients a snapshot at the publish | Adding a column would send most players all their rows again. |
| The node remembers what it told each client | A node to which the client resumes cannot know. |
| Clients ignore `gone` when they compare shapes | Chosen. Newer bindings then go on giving the new column its default until the next snapshot. |

**Test.** The clients `plates` and `board` in the conformance scenario `12-new-release`.
