# Import kept the padding of aligned columns

**Found by** a model that tested the operator's data tools.

**How it showed.** In `axe   ,hand`, the key became `"axe   "`.

**Cause.** Only spaces before a heading counted as a sign of padding.

**Fix.** Spaces after a heading or a number count too. If the heading is the widest cell it has none, so texts that are filled to one width are refused unless an origin settles it. Exports now guard a text that ends with a space.

**Test.** cli `a_table_is_read_exactly_or_refused_with_advice_that_works`.
