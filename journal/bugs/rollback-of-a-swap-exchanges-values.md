# Rolling back a swap of names exchanged the values

Script: `rollback-of-a-swap-exchanges-values`. A model that tried to break the mends of publishing found it.

**How it showed.** Two fields swapped names through a third, as the guide says. A rollback followed the first `was` again, and each field got the
other's values.

**Cause.** A repeated rename needed consent only if its former name stayed in use.

**Fix.** It also does if another of the module's names has been renamed to that former name.

**Cost.** Swapping the same names a second time needs consent.

**Test.** `renames` in `engine/logic/tests/all`.

**Later.** [The ledger of names](../reserved-names.md) refuses such publishes, and has replaced the consents and tests that are named here.
