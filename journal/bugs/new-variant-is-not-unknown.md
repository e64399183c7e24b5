# C# did not read a new variant as `Unknown`

Script: `new-variant-is-not-unknown`. A model that tested the C, C# and Bevy clients found it.

**How it showed.** With the guide's own enum, a later variant came as the undocumented `Mood.UnknownVariant`.

**Cause.** The game's `#[unknown] Unknown` had taken the name, so the generator chose another for its own class.

**Fix.** One class is both. Its `Name` is null for the game's own variant.

**Cost.** Code that names `UnknownVariant` must say `Unknown` once its bindings are generated again.

**Test.** `crates/codegen/tests/awkward.rs`.
