# An unselected column stopped a newer client

Script: `unselected-column-stops-a-newer-client`. A model that patched a shipped game, as a studio would, found it.

**How it showed.** `Pet` gained `#[default] name`. The newer client's `SELECT pet FROM hero` stopped it, because `hero.name` was not selected.

**Cause.** A shape listed unselected columns among the names that are gone at any depth.

**Fix.** A shape now says how many of those names are only columns. The list itself is unchanged, since shipped clients need it.

**Cost.** Three bytes in a shape that leaves columns out. A name that was really dropped still counts at every depth of its table.

**Test.** `mapping` in `crates/client/src/cache`, and TypeScript's `reused-names.test.ts`.
