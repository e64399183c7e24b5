# The console forgot quick restarts, and errors from before them

Found by a model that used the console in a browser as an operator would.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A voter that was back within 3 s, or a sole voter that was away for 20 s, only "started" in the timeline. | Others told of a silence only after 4 s, and a sole voter has no others. | A voter that sees another's new run tells when it last heard the old one. Each voter also touches a file once a second, and at its start tells that file's time. |
| A restart of the primary erased the failed calls and the module's log. | Both were only in memory. | That file holds the module's log. The page lists a call as failed if the log has its failure and no count does. |
| One failing timer pushed every other error out of the page in 13 s. | The page kept each node's last 200 lines, and the node its last 2,000. | The page keeps 20 lines for each call and level, and the node keeps each call's ten errors before its 2,000 lines. |
| "Errors a second" read 0 meanwhile. | The timer was *rejected*, and the plot leaves out rejections since games reject calls all day. | The plot has a line for rejected timers, which no caller hears of. |

**Options for the file, each only reasoned about.** Sending lines to the other voters would not help a sole voter. Replacing a file by a rename makes ext4 flush it,
on the disk that commits wait for. So lines are appended and never synced, and the file is rewritten after 4 MiB. A purge empties it, since a line may quote an erased row.

**What is left.** The counts of failed calls still begin anew with each run. A power cut can lose the last lines, and make the time of the fall too early.

A failure's line now also names the caller and the offset, which is what it takes to repeat the call in a restored world.

**Tests.** Those in `server/node/src/module_log.rs`, `a_standby_tells_each_change_once_and_nothing_that_it_only_found`, and the last two in `crates/cli/tests/all/console.rs`.
