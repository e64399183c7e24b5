# The engine's own copies of a row outlasted a purge

Scripts: `purge-keeps-an-erased-row-in-a-pass` and `purge-keeps-a-row-in-a-failed-publish`. Two models that tested the operator's tools found one each.

**How it showed.** After `purge` said that the files held nothing erased, a deleted e-mail address was in all three checkpoints and in a new backup.
Once it was the place of a failed pass, and once the key that a failed publish had named.

**Cause.** A purge deletes the past, and these copies were part of the present. This is all that a world or a voter keeps of a row:

| Where | What happens to it |
| --- | --- |
| The place of a pass | When the pass fails, and at a purge, it moves up to the next row that is there. The same rows lie ahead. |
| The error of a run or a failure | A purge replaces the text, since nothing tells which rows it quotes. |
| A publish's refusal | The node acknowledges it before it answers. If the node stopped first, a purge does. |
| An edit's rejection in the writer | It names the column, and no longer the value. The node's own try, which is not kept, still gives the value. |
| An edit's outcome, a plan, a dry run's effect | Names and counts only. |
| A draft | It follows its table's deletions. |
| Segments and checkpoints, also the older one that a restart keeps | A purge deletes them. |
| A call's value, error or panic message | Stays until it is acknowledged or its stream expires, and the command names it. |
| A timer's arguments | They stay, as the game's data, and the command names them. |
| The module's log | It is in memory and in the node's output, which the operator keeps. |

**Options.** These were only reasoned about.

- Cancel failures at a purge. The operator would lose passes that are half done.
- Drop all outcomes at a purge. A caller whose answer was lost could then never learn whether its purchase ran.
- Blank the text of outcomes. That takes a new kind of record, which stops every node of the last release, and a value cannot be blanked without a wrong answer.
- Move places at every deletion. That is work for every call.

**What the first mend got wrong.**

- It moved a place *back*, to the last row that was still there, so a row that later came into the gap was visited, perhaps for the second time. No place can
  sort exactly as the erased value did without telling it. Moving forward is safe, since a step at that moment would have crossed the same empty gap.
  The place then names the next row, with a mark that it is still to be visited, in the columns that `$runs` has already.
- The command said that nothing was left, though outcomes and timers stayed. Nothing tells which rows their values came from. Searching them for the deleted rows' bytes was
  only reasoned about: it misses a value that was formatted, and a second purge has no deleted rows to search for. So the writer lists all that hold any value, by call.
  The list first came back as a commit's value. A test showed that this took an offset, so that a feed of changes could not go on after a purge of a quiet world.
- A checkpoint that could not be written, as on a full disk, made the command exit with 3. Nothing is in doubt there, so it exits with 1 and gives the cause.

**Cost.** A purge loses the words of kept errors; a retry gives them again. It holds the writer for one pass over the timers, runs,
failures and streams, which was not timed. A failed publish takes one more commit, and its outcome cannot be looked up
afterwards, nor can the earlier ones of its stream, which were all answered.

**Tests.** `no_copy_of_an_erased_row_outlasts_a_purge` searches all files and a backup, and `a_failed_publish_or_pass_leaves_no_erased_row_for_a_backup`
does without the purge; both are in `crates/cli/tests/all/purge.rs`. Smaller ones are `an_administrators_purge_drops_a_failed_publish_but_no_outcome_of_an_sdks_call`,
`an_edit_that_the_writer_rejects_quotes_no_row`, and `a_purge_deletes_the_older_checkpoint_that_a_restart_has_kept`, which needed no fix.
`a_purge_names_the_outcomes_and_timers_that_it_must_leave_as_they_are` checks the list.
