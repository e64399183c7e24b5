# Sort keys were copied without being counted

Script: `sort-keys-copy-the-table`. Found by a model that tested queries and subscriptions.

**How it showed.** Four players each asked `SELECT id FROM chunk ORDER BY tiles` of a table of 56 MiB. The node went from 275 to 1,564 MiB.

**Cause.** A read in slices keeps every row's sort key. It was charged by rows, and its limit on bytes counted only the values that it returns.
A leaf that split also kept the room that it had had for both halves.

**Fix.** It pays a row of work for each 64 bytes of key, as a read in one piece did already. It also ends once the keys that it holds are worth its
whole limit, since work on guarded tables and in commits has other budgets. Leaves give back their spare room. Adding keys to the 16 MiB of an answer
would have been simpler, but refuses snapshots that fit today. The four queries are now refused, and the node peaks at 511 MiB: 59 MiB for each, of which
25 MB are keys. I take most of the rest to be each leaf's copy of its first key, since a leaf holds only one key that long.

**The same mistake elsewhere**, found by reading:

- A sort in one piece went on making and keeping keys for up to 16,384 rows after its budget had run out: 831,105 rows of work under a limit of 400,000.
- Rows that a query follows were sorted by a copy of their used columns, for one step each however long those were.
- A join that starts from its far side kept each partner's values for nothing.

Each now stops at the limit, or pays by bytes.

**Cost.** Sorting by, following or joining on values of 64 bytes or more uses up the limit sooner.

**It came back** when a limit of 48 MiB on keys replaced the one on work: the node went from 273 to 771 MiB. Each leaf's copy of its first key now counts toward that limit.

**Tests.** `bounds.rs`: `long_values_that_are_copied_and_not_returned_count_toward_the_limit` and `long_values_are_copied_in_short_slices`.
`gathered_rows.rs`: `every_copy_of_a_long_key_is_counted`. The charge for a join's values has no test of its own.
