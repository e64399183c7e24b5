# Emptying a table during its conversion killed the primary

Script: `conversion-of-an-emptied-table-kills-the-primary`. A model that patched a shipped game, as a studio would, found it.

**How it showed.** While a large table was rewritten, a player closed the last trade in a table that the publish converts. The primary
failed an assertion.

**Cause.** A publish is planned again after its preparation, and both schemas must be equal. An empty table got no conversion, and the
schema's `gone` names depended on whether it had one.

**Fix.** `gone` goes by whether a conversion would run, whatever the rows. An empty table still accepts any change. Two assertions became
refusals, and a panic in planning now refuses the publish. Refusing alone would have made ordinary publishes fail at random.

**Cost.** Converting an empty table can now ask for `clients:`, as it would with rows.

**Test.** `conversions::the_new_schema_is_the_same_with_and_without_rows`, and `random_names`, which publishes everything to an empty world
too. Both are in `engine/logic/tests/all`.
