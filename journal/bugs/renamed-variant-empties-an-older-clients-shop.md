# A renamed variant suspended an older client's query

Script: `renamed-variant-empties-an-older-clients-shop`. A model that patched a shipped game, as a studio would, found it.

**How it showed.** After `#[was("Sword")] Blade`, a subscription to `kind = :p` with `Sword` was suspended for good, and the plan had said nothing.

**Cause.** The binder found a struct's fields by their former names, but not variants. A condition such as `stats.frost > 5` had the same gap.

**Fix.** Both fall back on `was`.

**Cost.** None. An older world still refuses the new name, which it has never heard of.

**Test.** `parts` in `engine/views/tests/all`.
