# The feed of changes left out the rows that a publish converts

Scripts: `feed-omits-converted-rows`, `row-history-stops-at-rename`. Found by a model that tested the tools for data. The manual admitted the first.

**How it showed.** A conversion turned 7 gold into 700 copper. A copy that was kept from `changes` still had 7, and the command ended with 0.
After a key's column was renamed, `changes slot KEY` left out the row's deletion. After the key's columns changed places, it showed another row.

**Cause.** The log holds a migration as its result, so replay lists only what the hook did. The same went for a renamed column, which
rewrites nothing and yet changes every row's JSON, and for a table that takes the name of the one being shown. The key's text was read anew under each
schema, and an error in that was swallowed.

| Option | Result |
| --- | --- |
| Fail at such a publish, and name the offset to export | Only reasoned about. Every added column would stop every feed, and a row's history could not cross one. |
| Have replay hand over the tables that it replaces | Only reasoned about. It changes the path of every node, and misses renames. |
| Copy the shown rows just before a publish, and compare | Chosen. It needs only the command, and works on logs and backups of earlier releases. |

Old and new rows are paired by key, and the key's columns by name. Renames were at first guessed from the names, which
[went wrong](feed-of-a-row-jumps-to-another.md). One row's key is carried
over by the same rule, and where that cannot be done the command fails and says where to go on. A conversion that gives rows other keys shows as
changes of those keys, since the log does not tell which row became which.

**Cost.** At each publish in the feed, a copy of the shown rows' bytes. A publish's line grows with its tables; it is written a row at a time, but
a consumer must be able to read it. The command's speed was not worked on: a world at its peak can still outrun one feed of all tables, which then fails.

**Tests.** `a_copy_that_is_kept_from_the_feed_is_true_after_a_migration` and `a_row_is_followed_to_a_new_form_of_its_key_or_the_feed_says_where_to_go_on`, in `crates/cli/tests/all/changes.rs`.

**Later.** Once a former name could be read in JSON, a key that was given with one still matched after the rename. So the command no longer said that the key had a new form,
though its lines had the new name. A model that ran `row-history-stops-at-rename` again found that. The notice now also goes by the names, and the second test asks for it.
