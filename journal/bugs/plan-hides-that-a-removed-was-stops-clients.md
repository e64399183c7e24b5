# The plan did not mention a call's or a variant's removed `was`

Script: `plan-hides-that-a-removed-was-stops-clients`. A model that patched a shipped game, as a studio would, found it.

**How it showed.** The plan said that the schema stays the same, and the first release's clients then got `UnknownCall`.

**Cause.** The search for removed names had its own walk, which saw only the fields of structs.

**Fix.** It reads [the one correspondence](../one-correspondence.md), and calls are resolved in the same way.

**Cost.** None.

**Test.** `older_clients` and `random_names` in `engine/logic/tests/all`.
