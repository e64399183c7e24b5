# Lists, counts, prefixes and pages

**Problem.** A studio that built an auction house had to filter and sort its cache again to learn which rows a page had. It could not watch one table with two choices of
columns, search names by a prefix, page by `(price, id)`, filter on a struct's field, or show a number of unread letters without fetching them.

## A subscription's own rows

A query may carry the number of a *list*. Its rows then come under a shape of their own, which names the order, and the cache keeps them as one more table.
So coding, snapshots, resumes and change events needed nothing new. Queries with one number share a list.

| Option | Why not |
| --- | --- |
| Mark each row with the queries that have it, by the header's reserved bit | Every delivery would pay for it. Rows that many viewers share are encoded once, and could not be. |
| Give every subscription its own rows | Nine cells around a player would be nine tables, and a row that crosses a border would be sent whole. |
| Let the server number the shapes | A resume on another node would have to agree with the first. |
| Send positions | An insert would shift the rest. The client has the sort columns anyway, so it sorts. |

## Counts

A watched `COUNT(*)` is a ranking without a limit, whose one row is its size. Sending each change as a step of one would leave a resumed cache with no row to compare.
Where an index holds just the counted rows, the first count takes logarithmic time. Otherwise it passes them in slices, and holds none. No count includes a hidden row.

## Searches

- `LIKE` tells upper from lower case, since only then is a prefix a range of an index. A pattern is matched by shifting a word of 128 bits, so no text makes it backtrack.
- `(a, b) > (x, y)` becomes `a > x`, and `a = x AND b > y`. An ordered index ends with the primary key, so the second is a range even among a million equal prices.
- A struct's field is tested in the row's bytes, and has no index.

## Left

Pages that end only at their `LIMIT` are ranges without an upper end. A write is compared with the boundary of every page that begins below it, so a thousand different open pages
cost it 0.3 to 1 ms. Filing each by its boundary would mend that, but would refile it whenever the boundary moves.
