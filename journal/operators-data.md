# An operator's commands for data

Mending a row, asking how much gold exists or finding a lost sword each needed a new call, or a program of one's own. The aim was to
add these with no new work on the paths that players use. Only the chosen designs were built; the others were judged by reading the
code.

On a table of 3 million rows of about 25 bytes, an import took about a minute and added a few milliseconds to players' calls, and an export took 3 s.
An `edit` that scans held up every call for about 50 ns a row. `changes` wrote about 50,000 commits a second.
`scripts/data-while-playing ROWS SECONDS --players 4000` measured these while bots played, on a shared machine of 32 cores.

## Changes, exports and rollbacks replay the log outside the nodes

The log has no before-images, so rows "before" exist only on a copy that replays it. A node could serve them from its history for
resumes, but that holds 32 MiB, and would put JSON on the committed thread. So the commands follow the voters as a backup does, and
share one replay with backup files. An export is then exact at one offset at any size, which paging by key over HTTP cannot be: a key has
no order unless the game declares an index. The price is that they need all the keys, and memory for a copy of the world.

A line is a whole commit, so that "the last line handled" is a place to resume. It carries the term, since offsets repeat after a restore.

A rollback takes the previous module from the same replay. Keeping it in the world would always work, but adds up to 32 MiB to every image and
changes the checksum. So it fails, and says so, once neither the log nor a backup covers the publish.

## An edit is a read, and then a comparison

Running `WHERE` in the writer would be serializable, but needs a second query engine there, and a scan would stop the game. The node
reads the rows as it does for any query, in slices, and the writer checks each by its key. Comparing whole rows would make an edit of a
hero's gold lose to each of that hero's moves, so only the columns that the statement names are compared, and written. The edit
is an ordinary request record, so the format did not change. What is given up is a row that starts to match between the read and the commit.
That gave wrong answers, and the writer [now runs the statement](bugs/edit-deletes-a-needed-row.md).

An import is a series of the same edits. A row that is already there, byte for byte, counts as inserted, so a batch whose answer was lost
is simply sent again, and needs no request ID. The first batch raises the table's counter to the whole file's highest id; raising
it batch by batch would let the game take the id that the next batch brings.

## A summary folds a plain query's answer

Accumulators inside a long read would need no memory for rows. But a read that yields must know, for each row that a commit changes, whether it has
counted that row yet, and `MIN` cannot take a value back. Folding the finished answer on an HTTP thread leaves the views untouched, so no rule
can be applied differently and no new way to learn of hidden rows arises. It is checked against SQLite on 6,000 random queries.

That has two costs. The answer's 16 MiB bound the table, at about three million rows. And at that size one second's p99 was 106 ms, and
39 in another run, against 14 without it. The likely cause is the end of the read, which joins and copies the answer without yielding; it was not profiled.

## A limited token has an issuer of its own

A `scope` claim would be ignored by a node that predates it, which would take the token for an administrator's. The check that sessions use
refuses both new issuers, so a path takes one only by asking for it, and a reading token never has a session: the node reads for it.

## Design tables

A model that built a game wanted to swap its items and drops at once. An import keeps rows that are gone from the file, and comes in batches. The command could have read the tables and sent the difference, but
a row that came in between would have stayed. So `replace` sends whole tables, and the writer finds the difference. That holds up calls, so it has a limit on rows.
From a file of 100,000 rows, with 7.5 MB of values, the whole command took 1.7 s in a debug build.
