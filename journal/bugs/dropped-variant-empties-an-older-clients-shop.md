# The plan hid that a dropped variant stops queries

Script: `dropped-variant-empties-an-older-clients-shop`. A model that tried to break the mends of publishing found it.

**How it showed.** Dropping the unused `Axe` suspended `kind IN ('Sword', 'Axe')`, and the plan said nothing of clients.

**Cause.** The plan checked only whether older clients can read the rows.

**Fix.** It names each dropped variant of a table that players can read.

**Cost.** The query is still refused, since the world cannot tell a dropped variant from a misspelt one.

**Test.** `renames` in `engine/logic/tests/all`.
