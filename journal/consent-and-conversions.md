# Consent, renames and conversions

**Problem.** A publish could do something other than what its author had read. A flag that consented to any loss dropped
a table that someone else had added since the dry run. A `was` between two known names was ignored, so the wrong column
was dropped. A conversion was chosen by the stored columns alone, so it was skipped when an enum in it gained a variant,
and ran twice after a rollback. Scripts against a real cluster showed each of these. The options below were reasoned
about, and only the chosen ones were built.

## Consent

| Option | Why not |
| --- | --- |
| A hash of the plan | Row counts change with every call, and a hash in a script tells a reviewer nothing |
| The digest of the module that is expected to run | A table that was empty in the dry run can gain rows under the same module |
| Names in the command, and the old flag kept in HTTP and the SDKs | The fault stays for every publisher that is not the command |

The writer takes only names. `dev`, the test kit and the question at a terminal all read the names from a plan or a
refusal, and then send them. The names travel in the text's last line, because outcomes are logged and can be looked up by
old clients, which cannot decode a new kind of refusal.

## Renames

A first idea was a rule without memory: a `was` between two known names is harmless if the module keeps both. That
ignores `#[was("new_score")] score` beside a fresh `new_score`, which is the fault again. A record in the world would be
missing from every world of 0.1.0. The running module's own description already says which renames have been made, so the
plan compares with that. Swaps are refused, since a rollback and a second release would swap the values back.

## Conversions

The running module is not enough here, since a rollback replaces it. The world keeps a counter for each conversion that
was ever published for a table, and takes the running module's as published, which covers worlds of 0.1.0. The name of the
function alone would have stopped a game that calls each release's conversion `upgrade`. The full type would have made an
old conversion new whenever one of the game's enums grew. So the key is the name, and the fields with structs and enums by
their names. A world that 0.1.0 had already rolled back has no trace of the conversion: with the real programs, 7 gold became
70,000. So a conversion on a table that 0.1.0 created needs consent. Asking only while 0.1.0 made the last publish was not
enough, since any small publish in between would end the question without answering it. One counter holds how many table ids
0.1.0 gave out. Once ids have gone round, a newer table may be asked about too, which is safe.

The key by the parameter's text did not hold, and a `was` needed a record after all: see [conversion-runs-again](bugs/conversion-runs-again.md)
and [second-rotation-ignores-was](bugs/second-rotation-ignores-was.md).

## Rollback from a backup

`rollback --backup` took the backup's last publish of the running module. If that module had been published again since, after
another, it went back to the wrong one. Demanding that the backup reach the voters' logs would rule out a nightly backup, so each
publish records its time in a counter, and the backup must end with the same value. Reaching the logs is the other way to pass,
and the only one for a publish of 0.1.0.
