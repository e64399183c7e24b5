# A saved call's result could not be read after a rename

Script: `saved-result-lost-after-rename`. A model that tested the C, C# and Bevy clients found it.

**How it showed.** A saved purchase committed with 42. After an update that renamed the call, `wk::value_of` was empty and C#'s `As` was
`Undecodable`.

**Cause.** Both went by the name in the save alone.

**Fix.** Both also take the world's present name for the call, as Rust does.

**Cost.** None.

**Test.** `catalog` in `crates/client/src`, and `RenameTests.cs`.
