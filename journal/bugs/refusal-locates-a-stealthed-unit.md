# A refusal located a stealthed unit

**Found by** a model that tested the promise of privacy at a7d56ffb.

**How it showed.** Eve padded a query to the limit of 48 MiB of followed rows. It was refused for every cell but the one with a hidden unit. The same query
read her own card under `holder <> :viewer`.

**Causes.** Followed rows all counted if they were found at once, but only one for each value if they were found in steps. So a refusal measured work to one row.
And two kinds of guess changed the work: a guess picked among the cells of a rule's window though a remainder hid rows there, and `<> :viewer` counted as a
block list, which searches may steer past.

**Fix.** Both ways of searching leave the same rows (`narrow_at_once`), and the binder's own sifting is gone. Under a remainder, a player's conditions on the
window's columns are tests, and pick no cell. `<> :viewer` is a remainder.

**Cost.** Such a query reads the whole window. Scanning a table with `<> :viewer` [stalled logins](not-the-viewer-rule-stalls-logins.md), so its hidden rows are now skipped.

**What remains.** A join on the window's columns can still pick a cell. That shows only by timing.

**Tests.** The first three in `engine/views/tests/all/guesses.rs`. All failed before.
