# An edit rounded whole numbers through a float

Script: `edit-rounds-whole-numbers`, from a model that tested the tools for data.

**How it showed.** `SET gold = gold * 1.0` changed 9007199254740993 to 9007199254740992, and `* 1.5` was off by one.

**Cause.** Arithmetic with a float in it was done in `f64`. Past 2^53 every `f64` is whole, so the test that refuses fractions passed.

**Options.** Refusing results past 2^53 misses `gold + 1e-9` and sums whose parts are large. Refusing every float would end `gold * 1.5`, which is ordinary use.

**Fix.** For a column of whole numbers, a float stands for its shortest decimal, and the arithmetic is done in fractions of 128 bits. The result must be whole. So
`100 * 1.1` is now 110, where it was refused as 110.00000000000001. A float of 1e15 or more is refused there, since reading it may already have dropped digits.
Columns of floats keep the arithmetic of floats.

**Cost.** `SET gold = 1e18` must be written out. **Test.** `a_whole_number_is_never_rounded` in `crates/views/tests/all/edits.rs`, which fails without the fix.
