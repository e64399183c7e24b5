# The feed of one row went on with another

Script: `feed-of-a-row-jumps-to-another`. Found by a model that tested the latest mends. It came with [the mend of converted rows](feed-omits-converted-rows.md).

**How it showed.** A publish dropped the key `id`, and made `account` the key under the name `account_id`. `changes hero 1` printed ann's row turning
into bob's, went on with bob's changes, and ended with 0.

**Cause.** The command guessed renames: a name that had gone was taken for the new one in its place, and a name that stayed for the same column.

| Option | Result |
| --- | --- |
| Fail whenever the log alone cannot tell | Only reasoned about. A key that is renamed and widened at once would stop the feed, against the manual. |
| Ask the world which renames it remembers | Only reasoned about. Earlier releases remembered none, and a remembered one may be of another publish. |
| Match the columns by the two modules' own `was`, with the planner's function | Chosen. The log holds both modules. |

The modules are not read where the log says enough: a table that was not rewritten has the same key, and a publish may list the columns that it kept.

**Cost.** At other publishes that rewrite a shown table, the command compiles both modules, once. That was not timed.

A conversion that gives rows other values in the same key columns was [mended later](feed-of-a-row-jumps-in-a-conversion.md).

**Test.** `a_key_that_moves_under_a_new_name_is_told_from_one_that_is_renamed`, in `crates/cli/tests/all/changes.rs`. It also has a key whose name passes to another column.
