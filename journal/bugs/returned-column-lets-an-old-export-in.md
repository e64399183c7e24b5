# A column that came back let an old export in

A model that tested [the check for conversions](import-overlooks-a-conversion-that-kept-the-name.md) found it.

**How it showed.** A column was added and rolled back, and returned with a conversion. An export from its first time was imported unconverted.

**Cause.** The column passed for a sign of a newer file, since `gone` lacks columns that a default may stand for.

**Fix.** The world remembers every sign that a table loses.

**Test.** `a_column_that_comes_back_with_a_conversion_is_no_sign_of_a_newer_file`.
