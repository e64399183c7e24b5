# A valid game in TypeScript got bindings that crashed or did not compile

Found by a model that tested the clients for game engines.

| How it showed | Cause | Fix |
| --- | --- | --- |
| TypeScript bindings threw a `ReferenceError` as they loaded | A variant's fields were looked up by equality, and found a struct that is declared later | They are described in place |
| There were no Rust bindings for the variants `1v1` and `2v2` | Rust cannot spell those | They are `_1v1` and `_2v2`, and an attribute keeps their names in the world |
| A pair with a default did not compile in C# or Rust | A plain tuple has no place for a default | It gets a struct of its own |

**Cost.** Such a pair has a named type in new C++ and TypeScript bindings too.

**Tests.** The table `lobby` in `crates/codegen/tests/awkward.rs`, whose bindings each SDK compiles.
