# A table's second row type hid the first

Found by a model that tested the SDKs.

**How it showed.** A client had the generated tables and a narrow type of `account`. In Rust `table::<Account>()` was empty, and in TypeScript its rows lacked `name`.

**Cause.** Row types are kept by their table's name, so the last replaces the others. No read looked at which one had been kept.

**Fix.** A read of the cache, the changes or the events as the replaced type fails and names the table: Rust panics, and TypeScript throws if a column is missing.
Refusing the second type was simpler, but replacing one generated table by a narrow type is the natural way to select some columns, and such programs work.
C# already refuses two definitions, and C converts each read.

**Cost.** A program that reads a replaced type and ignores the result now fails there. One of our own tests did.

**Test.** `a_row_type_that_another_has_replaced_is_not_read_as_empty`, and `row-types.test.ts`.
