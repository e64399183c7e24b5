# A second rollback across a conversion was refused

Found by a model that tested publishes.

**How it showed.** After a rollback across a conversion, the next rollback was refused, also with `convert:TABLE.NAME`. The refusal said to rename or remove the conversion, which nobody can do to a module in the log.

**Cause.** A conversion whose name the world knows never ran.

**Fix.** In a rollback it runs with that consent, and the plan says that values may be converted twice. Any other publish is refused as before, since a script's stale consent could otherwise convert a table at each change of its columns.
The table's stamp changes again, so an export from between the two rollbacks is not taken for a converted one.

**Test.** `a_second_rollback_runs_it_again_with_consent`.
