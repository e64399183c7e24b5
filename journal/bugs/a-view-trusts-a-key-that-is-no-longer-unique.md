# A view trusts a key that is no longer unique

A model that tested the views found this by asking what a sliding window assumes, and what could change that later.

A window slides only if a unique key picks the row that it follows, as in `WHERE me.owner = :viewer`. That was checked once, when the query
was bound. A publish that only changed indexes bound no query again, since "indexes decide only how fast a query is answered". So after a publish had turned
`#[unique]` into `#[index]`, and the player had a second hero, the view went on following one of them. The cache lacked the other's rows, and nobody was told.

By reading, the opposite publish had an older fault. A viewer that is behind reads the past with the new schema, and would take a key for unique at offsets where it was not.

## The mend

A table whose unique keys change now counts as altered. Live viewers are bound again and keep their caches. Those that are behind get snapshots.
The cost is one binding for each viewer of that table, at a rare publish.

Checking the key at each move would have mended only the window, and cost every move.

The test is `a_window_follows_every_row_when_a_publish_changes_what_is_unique`.
