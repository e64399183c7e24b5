# A rollback renamed a nested field a second time

Script: `rollback-empties-a-nested-field`. A model that patched a shipped game, as a studio would, found it.

**How it showed.** Release 2 had `#[was("gold")] old_gold` and a new `gold` inside a struct, and release 3 dropped `old_gold`. A rollback
turned 500 gold into 0, and asked nobody.

**Cause.** The world remembered renames of tables, columns, calls and parameters. Fields and variants were matched on another path, which
had no memory.

**Fix.** The plan builds [one correspondence](../one-correspondence.md), and every level of it goes through the same question. A rename
inside a type is remembered by its table and its two names. Remembering it by path was the first idea, but a parent's rename would then make
the world forget.

**Cost.** One counter for each nested `was`. A world from an earlier version remembered none, so it asks about every nested rename whose
former name stays in use. The same pair of names in two structs of one table, or of any two calls, counts as one rename, which can cost one
needless question.

**Test.** `random_names` and `renames` in `engine/logic/tests/all`.
