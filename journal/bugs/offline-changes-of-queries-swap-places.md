# Changes of queries swapped places while offline

Found by a model that tested the mends of the SDKs.

**How it showed.** A game widened a view to all columns, subscribed to one more row, and moved the view. The second change was refused.

**Cause.** The third change took the place of the first, so the second met the old columns.

**The fix.** A change is dropped from before another only if it keeps each query the same from `SELECT` to `WHERE`. Collapsing only neighbours would let two moving views pile up changes without end.

**Tests.** The scenario `06-columns-offline` for every SDK.
