# A rollback to an array was refused, or emptied it

Script: `rollback-of-named-array-elements-is-refused-or-empties-them`. A model that tested publishes found it.

**How it showed.** `[u32; 3]` became a struct with `#[was("0")]` and so on. Its rollback was refused, or turned optional elements into `None`.

**Cause.** The ledger keeps values by writing a `was` into its copy of the module, and an array has no fields to write it into.

**Fix.** If a running field is one of the array's elements, that copy has the tuple of those elements, whose values have the same bytes. The world's schema
still has the array. A running array now also counts its later elements as present, so the way back to the struct keeps them too, even without a `was`.

The random test then found that a client of the struct could read such an element as its default, since an array listed no former names. It lists them now.

A model that tested this fix found that it read every inner array of `[[u32; 2]; 2]` by the names that the first one had been given, which could swap values.
Each element that was a named field is now surveyed under its own identity.

**Cost.** One look-up for each element, in a publish, if the array has ever had fields.

**Test.** `named_elements_go_back_into_their_array_and_out_again`, `each_inner_array_gets_its_elements_back_by_their_own_names` and `random_names`, in `engine/logic/tests/all`.
