# An edit refused values as `query` prints them

Script: `edit-refuses-valid-values`, from a model that tested the tools for data.

**How it showed.** A struct with `10` for a float, or `5` for a timestamp, was refused as a parameter. A struct whose only field is `duration` could not be written at all.
And an edit or a summary of 7,530 bytes was refused as one of 9,045.

**Cause.** A parameter's JSON gets its types before the column is known, and `{"duration": 5}` is how a duration is written. A condition went to the parser as tokens with spaces between them.

**Fix.** Once the column's type is known, a part of a list, struct or variant may be in the form that answers have. A bare string is still not taken for bytes, since `'00ff'`
could mean either. A tagged value is taken for a struct whose only field has that tag's name. The condition is passed on with only the spaces that it needs.

**Left.** The query around a condition is up to 17 bytes longer than its statement, so one that close to 8 KiB is still refused.

**Tests.** `a_struct_is_taken_as_an_answer_prints_it` and `a_long_condition_does_not_grow_past_the_limit` in `crates/views/tests/all/edits.rs`. Both fail without the fix.
