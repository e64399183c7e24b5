# An unselected column was read from another

Found by the model that mended narrow row types, by reading. Unit tests showed it in Rust, TypeScript and C#. It was not tried on a node.

**How it showed.** A table has `#[was("gold")] coins` and a new `gold`. With only `gold` selected, a row type with only `coins` read the gold as its coins.

**Cause.** The check for reused names looks only at the selected columns and the row type's, and neither has both.

**Fix.** A field has no column if the shape lists its name as unselected.

**Test.** `an_unselected_column_is_not_read_from_one_that_has_its_former_name`, and the same in TypeScript and C#.
