# Adding a column without a pass over the rows

One byte with a default took 156 s to add to 20 million rows, and a second copy of the table. Every row went through a draft and the log. It now takes 0.25 s.

Many things read rows: logic, searches, rules, indexes, deltas, images, later migrations and tools. All take a whole encoded row as `&[u8]` from a shared table.

| Option | Against it |
| --- | --- |
| Rows stay short, and each reader supplies the default | Dozens of places copy, compare or send a row's bytes. One that forgets is a wrong cache. It also allows only columns at the end. |
| Rewrite in place on all cores, at the publish | Calls wait in proportion to the table, and for seconds if rows are on the heap. |
| Rewrite a page when it is first read, in safe Rust | A page has 16,384 rows. Random reads would reach all pages in the first moments, which is the same wait. |
| **Rewrite a row in its slot when it is first reached** | A read writes, which takes `unsafe`. |

Only the last was built. All access to slots goes through `engine/store/src/slots.rs`, so no other code can meet a short row. A bit for each slot says whether it has
been filled, and a lock keeps the table `Sync`. Each record of the time fills a few more rows, so the bits go away. After that the cost is one comparison for each access.

**The checksum** is a sum of the rows' hashes, and must not depend on which rows a node has reached. So a row's hash leaves out each added column that still
has its first value, its *fill*. Adding a column then changes no hash. The fills are part of the table and of its images until it is next rewritten. They do not
come from the module again, so a later default changes no row.

**The size** must be exact too. A table counts its rows in 39 classes of length, which is enough to tell what all of them will take.

**An image that is open** takes the column out again as it writes a row. **Undoing** a publish takes it out of the rows that were reached.

To views and `changes` the table counts as rewritten, with all its old columns kept, so they needed no change.

## Costs

On one core of a busy machine, with rows in the cache:

| Added columns | Filling a row | Replacing a row |
| --- | ---: | ---: |
| None | | 8 ns |
| One at the end | 59 ns | 45 ns |
| One in the middle | 51 ns | 60 ns |
| Eight | 138 ns | 86 ns |

The second cost stays, and is about 2% of a call for each such row that it writes. A record at which all nodes go back to the plain hash would end it, but each
would have to keep two sums until then. Small tables are simply rewritten.

A publish that indexes the new column still takes a draft, since that index cannot be built ahead on the old rows. A column that is not added at the end moves
those that the rules' indexes name, so those are built again, as after any rewrite.

## Tests

`engine/state/tests/all/added_columns.rs` runs two worlds through the same random calls, publishes, failed hooks, undos and images. One fills, and the other rewrites.
Its first run found that the table was taken out of the world, as the rewritten ones are.
