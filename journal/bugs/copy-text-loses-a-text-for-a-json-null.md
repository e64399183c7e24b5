# A JSON null cost COPY a text

**Found by** a model that tested the mends of import and the feed.

Every cell of `COPY` counts as quoted, so a JSON `null` passed for a sign that the file quotes its word for `None`. That sign no longer counts there.

**Test.** None yet.
