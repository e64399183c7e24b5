# TypeScript sent a present option of a unit as none

Found by a model that tested the SDKs as a game uses them, with `typed-option-of-unit-is-sent-as-none`.

**How it showed.** A row's own value of an `Option<()>`, as a `Typed` parameter, found 0 of 2 rows.

**Cause.** The codec takes `undefined` for the unit. Parameters had their own copy of the test for none, which lacked that case.

**Fix.** Both use `isAbsent`.

**Test.** "an option of a unit is present as `undefined`, as it is in a row".
