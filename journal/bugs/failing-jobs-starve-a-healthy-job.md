# Jobs that kept failing starved a healthy one

Found by a model that tested [the mend for timers that wait for memory](waiting-timers-starve-the-job-that-makes-room.md). It is the same mistake, and release bb8e745 has it too.

**How it showed.** With 100 repeating jobs that met an endless loop, an unrelated job took 3 of its 100 steps in 25 s, against all in 0.4 s. It was the same with 3,000 that panic.

**Cause.** Each tick starts a new pass, and trying them all takes longer than their period. So they are always first in the order of runs, and the healthy job gets one step for each round.

**Fix.** The passes of a timer whose last step failed count as waiters, so the others go first in every second turn. One step that succeeds ends it.
The first mend went by the job, on the wrong guess that each pass has a new id. A model that tested it had one timer of the job that makes room fail every 100 ms, and that job's healthy pass then took 33 s in place of 8.
Resting the failed job's timers for longer was only reasoned about; with enough of them any rest is too short.

**Cost.** Beside a job that is always due, a failing job's passes get half of the turns. Each failing timer is tried once before it is known, also by a new primary.

**Test.** `jobs_share_half_of_the_turns_beside_one_whose_passes_keep_failing`, in `crates/writer/tests/all/waiters.rs`. Before, each healthy job took 1 step where it now takes over 40. The finder's script passes in both forms.

## Again, with passes that are started once

Such a pass has an id of its own. If a game started 100 a second that all missed their deadline, an unrelated job took 1 of its 100 steps in 25 s.
They now go by their job, but only until their first step has succeeded, so a pass that is under way loses nothing. The test is `jobs_share_half_of_the_turns_beside_new_passes_that_all_fail`.
