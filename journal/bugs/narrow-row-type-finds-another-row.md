# A narrow row type in C found another row

Found by a model that tested the engines' SDKs.

**How it showed.** With the row type `slot(position, bag, count)`, `find({1, 2})` gave the row of bag 2, position 1.

**Cause.** The library ordered the key as the row type's text did, while `wk_key` has the table's order.

**Fix.** The key has the table's order. TypeScript's `pick` already keeps it, and in Rust and C# a row type declares its own key.

**Cost.** A program that had found this out, and gave keys in the row type's order, must give them in the table's.

**Test.** `a_row_types_key_has_the_tables_order`.
