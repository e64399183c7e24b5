# Pages of an optional column ended early

**Found by** a model that followed the guide.

**How it showed.** The guide's `(price, id) > (:price, :id)` gave 2 of 12 rows when `price` was optional. `None` sorts first, so the first page ended on one, and no row compares as greater than NULL.

**Fix.** The guide has a query for each direction that also handles NULL.

**Not chosen.** Comparing rows as `ORDER BY` does would have made the short query right. But it would differ from SQL, and would change which rows a published rule shows.

**What the test found.** It runs the guide's own text after every row of a table. A descending page after a row whose ID was under 1,024 took up to 84,563 rows of work, where others take under 1,000.
`price = 2 AND id < 1022` was turned into 1,022 primary keys, since the binder did not know that an ordered index sorts its ties by the key. It now leaves that a range.

**Tests.** `pages.rs` in `engine/views`.
