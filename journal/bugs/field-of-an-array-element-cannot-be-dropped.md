# A field of an array's element could not be dropped

Script: `field-of-an-array-element-cannot-be-dropped`. A model that reviewed the causes of other finds found it.

**How it showed.** Dropping a field of `Tile` from `[[Tile; 64]; 64]` was refused with any consent, because the plan was too long.

**Cause.** The plan listed the loss once for each element.

**Fix.** It lists a loss once.

**Cost.** None.

**Test.** `renames::dropping_a_field_of_an_arrays_elements_is_one_loss` in `engine/logic/tests/all`.
