# An import read an exported text as hexadecimal

**Found by** a model that tested the mends of publishes.

**How it showed.** A column went from `String` to `Vec<u8>`. Importing an earlier export then replaced the four bytes of "1234" with two.

**Cause.** A file has bytes in hexadecimal, so the cell fits both types. That change needs no conversion, and only conversions changed the stamp that
exports carry.

**Fix.** A change between text and bytes, at any depth, counts as a conversion of its table. One that a7d56ffb published left no record, so older
exports still pass there.

**Test.** `a_text_that_becomes_bytes_counts_as_a_conversion`, which failed before the fix.
