# A query that named a dropped variant was refused

Script: `dropped-variant-empties-an-older-clients-shop`, from a model that tested publishes.

**How it showed.** A patch dropped the unused `Axe`. A shipped `kind IN ('Sword', 'Axe')` was suspended for good, and the swords vanished too.

**Cause.** The world could not tell a dropped variant from a misspelt one.

**Fix.** The table keeps [a mark](../marks-in-gone.md), `variant:.kind:Axe`, until the name comes back or a conversion runs. In `=`, `<>` and `IN`, such a name is a
value that no row has. It is still refused in `<`, where its place is unknown, in rules, as a value to store, and inside a struct or list that is compared whole.

**Test.** `parts` in `engine/views/tests/all`, and `older_clients` in `engine/logic/tests/all`.
