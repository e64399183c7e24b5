# A guest learned of a private table's column

A model that tested the latest mends found it.

**How it showed.** A private table gained a column and later became public. Its schema then gave the number of a private table with such a column.

**Cause.** Private rivals were left out only when the column came or went.

**Fix.** A table that becomes readable drops them from its lists, and [they keep the entries](new-column-changes-a-services-query.md).

**Test.** `a_table_that_becomes_readable_lists_no_private_rival` in `engine/logic/tests/all/older_clients.rs`.
