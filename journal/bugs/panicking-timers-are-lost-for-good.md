# Failed timers were deleted to make room for others

Script: `panicking-timers-are-lost-for-good`. Found by a model that tried what the project's own documents admit.

**How it showed.** 3,000 confirmed payouts panicked on a bad divisor. After the fix and a retry of every failure, 1,000 sellers were paid.

**Cause.** A call kept its latest 1,000 failures. The limit was there for repeating jobs, which make failures without end, but it also took one-shot timers.

**Fix.** The engine deletes no failure. A repeating job adds none while its call has 1,000, and goes on at its next tick as before.

Lifting the limit was not enough. A failure has its error's text, so it is several times as large as its timer, and a world full of timers would have passed its memory limit.
In a world that is short of room the failures get 1/32 of the limit. Past that a one-shot timer stays a timer, and is tried each minute. A pass that has begun is kept without the text.

Keeping a repeating job's latest failures, and not its first, was considered. But a stored failure does not say whether its timer repeated, so that needs a new format.

**Cost.** A game that keeps setting one-shot timers that panic now fills memory with them, until they are retried or cancelled.

**Tests.** `every_failed_one_shot_is_kept_and_the_largest_fits_in_an_image`, which replaces a test that required the deletion,
`a_repeating_job_leaves_only_so_many_failures_and_pushes_out_none` and `timers_that_fail_in_a_full_world_do_not_grow_it_and_each_runs_once_when_mended`.
