# The engine's own copies of a row outlasted a purge

Scripts: `purge-keeps-an-erased-row-in-a-pass` and `purge-keeps-a-row-in-a-failed-publish`. Two models that tested the operator's tools found one each.

**How it showed.** After `purge` said that the files held nothing erased, a deleted e-mail address was in all three checkpoints and in a new backup.
Once it was the place of a failed pass, and once the key that a failed publish had named.

**Cause.** A purge deletes the past, and these copies were part of the present. This is all that a world or a voter keeps of a row:

| Where | What happens to it |
| --- | --- |
| The place of a pass | When the pass fails, and at a purge, it moves back to the last row that is still there. The same rows lie ahead. |
| The error of a run or a failure | A purge replaces the text, since nothing tells which rows it quotes. |
| A publish's refusal | The node acknowledges it before it answers. If the node stopped first, a purge does. |
| An edit's rejection in the writer | It names the column, and no longer the value. The node's own try, which is not kept, still gives the value. |
| An edit's outcome, a plan, a dry run's effect | Names and counts only. |
| A draft | It follows its table's deletions. |
| Segments and checkpoints, also the older one that a restart keeps | A purge deletes them. |
| A call's value, error or panic message | **Stays**, until it is acknowledged or its stream expires. |
| A timer's arguments | They stay. They are the game's data, as a row is. |
| The module's log | It is in memory and in the node's output, which the operator keeps. |

**Options.** These were only reasoned about.

- Cancel failures at a purge. The operator would lose passes that are half done.
- Drop all outcomes at a purge. A caller whose answer was lost could then never learn whether its purchase ran.
- Blank the text of outcomes. That takes a new kind of record, which stops every node of the last release, and a value cannot be blanked without a wrong answer.
- Move places at every deletion. That is work for every call.

The writer is asked by a cancellation with a mark of its own, and writes only records that exist already. So no format or message changes, and a
primary of the last release answers it, though it drops nothing.

**Cost.** A purge loses the words of kept errors; a retry gives them again. It holds the writer for one pass over the runs, failures and streams, which was not timed.
A row that later comes into the gap behind a moved place is visited. A failed publish takes one more commit, and its outcome cannot be looked up
afterwards, nor can the earlier ones of its stream, which were all answered.

**Tests.** `no_copy_of_an_erased_row_outlasts_a_purge` searches all files and a backup, and `a_failed_publish_or_pass_leaves_no_erased_row_for_a_backup`
does without the purge; both are in `crates/cli/tests/all/purge.rs`. Smaller ones are `an_administrators_purge_drops_a_failed_publish_but_no_outcome_of_an_sdks_call`,
`an_edit_that_the_writer_rejects_quotes_no_row`, and `a_purge_deletes_the_older_checkpoint_that_a_restart_has_kept`, which needed no fix.
`no_erased_value_in_an_unacknowledged_outcome_outlasts_a_purge` shows that a call's value stays, and is expected to fail.
