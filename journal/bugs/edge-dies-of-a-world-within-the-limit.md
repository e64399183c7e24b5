# A node that could not hold the world aborted

Scripts: `edge-dies-of-a-world-within-the-limit`, found by a model that tried the admitted limits, and `data-limit-aborts-voters`, found by a model that tested the manual's figures.

**How it showed.** An edge with 400 MiB aborted at 216 MiB of rows, with no warning. Voters with 600 MiB of data and 16 session threads aborted at half of the limit that they had worked out.
A restore onto voters that were too small was accepted.

**Cause.** Only voters knew of memory, and only by the world's estimated size. They took a limit on data for usable memory, though it counts every thread's whole stack.

**The fix.**
- A voter takes what its threads reserve from its limits on data and addresses, and does not start if too little is left. In the script its limit is now 69 MiB, not 300, and growth is refused.
- Every node watches what it really uses. It warns at 3/4 of any limit, and stops with a reason within 1/32 of the machine's or cgroup's, where the kernel would kill it.
- A failed allocation writes the reason and exits with 1.
- `restore` asks each voter that it is given for its room first, and the voter that takes the image checks as it loads. The bound is 9/8 of the limit, since a world can get that far past it.

Giving edges a say in the limit was not tried: one small edge would stop the world's growth. Nor was stopping an edge by the estimate, which would stop some that fit.

**A wrong guess.** mimalloc reserves 1 GiB at its first allocation, and a limit on data counts all of it. I made the reserve smaller at the top of `main`, and all scripts passed. A sweep of other limits then showed that voters with 1,100 and
1,300 MiB could not start their threads, while those with 530 could: Rust's runtime allocates before `main`. The setting is now made in a constructor.

**Cost.** A test for null at each allocation, and a thread that mostly sleeps. Voters under a limit on data allow a smaller world than before. The stop near the limit of a machine or cgroup has not been run.

**Tests.** In `crates/cli/tests/all/host_limits.rs`: `an_edge_with_less_memory_than_its_file_says_warns_and_stops_with_the_reason`, `voters_with_many_threads_refuse_growth_within_their_limit_on_data` and
`a_restore_onto_a_voter_that_is_too_small_is_refused`, which fail on bb8e745's program, and `the_allocators_reserve_leaves_room_for_the_stacks`.
