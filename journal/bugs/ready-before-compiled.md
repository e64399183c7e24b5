# A voter was ready before it could lead

Found by a model that tested as an operator. A supervisor stops the next voter once `/ready` is 200, which came before the module was
compiled. With a module of 2 MB, such a rollout stalled calls for 3.7 s, against 58 ms for one that waited.
[`rolling-restart` already did](rolling-restart-outruns-the-compiler.md).

A voter now becomes ready only once it has the module. That holds only for its start: a standby may lack the module for a while
after any publish, and should not lose its clients for that. The first mend ended the start at the first good answer to `/ready`. A standby
that was first asked just after a publish then said no, which an existing test caught. The node now notes the end of its start by itself.

**Test.** `a_restarted_voter_is_ready_only_once_it_could_lead`, in `crates/cli/tests/all/host_limits.rs`.
