# Compiling a module killed the voters

Script: `module-that-cannot-be-compiled-kills-voters`. Found by a model that tried the admitted limits on real nodes.

**How it showed.** A valid module of 605 KiB, with one function of 30,000 variables and branches, aborted all three voters, and again at their next starts.

**Cause.** Every voter compiled in its own process, without a limit of memory or time. The cost grows with variables times branches.

| Module | Peak, MiB | Seconds, on a busy machine |
| --- | --- | --- |
| An ordinary one of 117 KiB | 32 | 0.2 |
| With a function of 1,500 variables and branches | 316 | 0.5 |
| 3,000 | 1,128 | 4.2 |
| The ordinary one's functions repeated, to 23 MiB | 602 | 52 |

**The fix.** The node runs its own program as a child, which returns machine code. It reads the child's memory and CPU time every 10 ms, and kills it past a limit, or after 30 s without any CPU time.
A new module gets what the voter keeps back from the world, so that it still compiles when the world is full. The world's own module gets all free memory, an hour and three tries, since earlier releases
accepted anything. A standby on which a new module failed tries again by those limits once it is in force. The child is `/proc/self/exe`, so it is the same release even after the file was replaced.

| Option | Why not |
| --- | --- |
| Refuse a function whose variables times blocks pass a bound (reasoned about only) | It guards against this one shape. |
| Only a limit on data in the child (tried first) | It counts room that is never written: a limit of 256 MiB failed at 116 MiB resident. That would shut out stored modules that fit. It stays as a backstop, at three times the limit. |
| 120 s for a new module (the first choice) | The last row above left too little margin for 32 MiB. It is 300 s. |

By hand: bb8e745 accepted a module with 4,500 variables and branches, which is past the limit for new ones. The voters were upgraded one at a time, and committed with it.

**Cost.** A process for each compilation. A very large module needs voters that keep back enough, and a rollback to a module counts as a new one.

**Tests.** `a_module_that_is_too_costly_to_compile_is_refused_unless_the_world_has_it` in `crates/cli/tests/all/host_limits.rs`, which fails on bb8e745's program;
`a_module_that_failed_on_a_standby_while_it_was_new_is_compiled_again_once_in_force` in the writer's tests; and `a_compiler_that_never_ends_is_given_up`.
