# An empty table with an array column killed all voters

Script: `array-column-kills-all-voters`. A model that tested the operator's tools found it.

**How it showed.** A column `[[[Block; 16]; 16]; 16]` of 60 variants made voters of 800 MiB run out of memory, and again at every start.

**Cause.** An array's type was a struct with a copy of the element's type for each element, and a node keeps about 20 copies of the schema.

**Fix.** `Type::Array` has [the element's type once](../arrays-in-types.md). A publish counts its schema against the voters' memory.

**Cost.** A schema may take 16 MiB encoded, and one that grows needs 32 times its size.

**Test.** `crates/schema/tests/arrays.rs`, and `large_schemas` in `engine/logic/tests/all`.
