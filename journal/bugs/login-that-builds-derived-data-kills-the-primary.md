# A login that built derived data killed the primary

Found by a model that tested [the bound on a transaction's memory](../transaction-memory.md).

**How it showed.** A connect hook was the first to need 215 MiB of derived data, and two primaries of 512 MiB died in turn.

**Cause.** Hooks were left out of the bound, on the wrong guess that 20 ms bound them.

**Fix.** The module's memory is bounded in every entry. A hook that lacks it is put off.

**Test.** `a_hook_builds_derived_data_only_within_what_the_world_leaves`.
