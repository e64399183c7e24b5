# A quick summary had too many groups

**Found by** a model that tested the limits of 0.4.0.

**How it showed.** An administrator asked for the ten richest of 101,000 players, and was refused for having over 100,000 groups. On a larger table or a busier node the same query worked.

**Cause.** A summary is folded from the answer to a plain query, unless that takes over 200 ms. It then [reads the whole table](../summaries-of-any-size.md), and only that way allowed any number of groups under a `LIMIT`.

**Fix.** Both ways allow it for an administrator. They already shared the fold, which sets rows aside and reserves its memory.

**Test.** `an_administrators_summary_with_a_limit_has_any_number_of_groups_however_it_was_read`, in `engine/views/tests/all/summaries.rs`.
