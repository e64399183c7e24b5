# A search by call missed commits around a rename

**Found by** a model that tested the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A saved request ran after its call's rename, and `--call` found it under neither name. | The commit had the name of the former version that it ran as, and the search knew only the present one. | A commit has its call's present name. The search also takes former versions' names, which the indexes of older archives have, unless another call has that name now. |
| After two renames and a new parameter, the first module was published again. The search printed nothing from there on, with status 0. | The world's ledger renamed the call back, and the schema kept no trace of that. | The publish leaves the mark `from:NAME` in the call's `gone`, which the search follows. Without a mark, it fails at a publish in which its call vanishes and a like one appears. |

**Left.** A publish under 0.4.0 left no mark, so there the search guesses from two schemas, since an archive's index has nothing else. A replay could ask the ledger, but would have to compile both modules; that was not built. A call is alike if it has lost a parameter or field, or if the vanished one had been renamed and they share a parameter's name.
Failing at every publish that drops one call and adds another was rejected, since that is ordinary.

**Tests.** Those in `call_name.rs`, and `the_schema_says_which_call_an_older_module_has_renamed_back`.
