# A large module killed small voters

Found by a model that tested the mends of the operator's tools. It is a gap in [the mend that first counted a module](conversion-hides-a-rules-indexes.md).

**How it showed.** A module with 24 MiB of maps passed the check, which asked for 48 MiB, and voters with a few hundred MiB died of it. A dry run did the same.

**Cause.** Only the two copies that a world keeps were counted. On its way a module is also in the body, the request, the session's store for repeats, the links, the
log's pieces and its cache, the staged copies, the compiler's output and an instance. A voter keeps four compiled modules, and the allocator gives pages back late.
These are the highest resident sizes of any voter, in MiB, from 58 at rest:

| Module | Dry run | One publish | More, 3 s apart | Eight in a row |
| --- | --- | --- | --- | --- |
| 24 MiB | 185 | 272 | 403 | not run |
| 12 MiB | 110 | 174 | not run | 310 |
| 4 MiB | 78 | 109 | not run | 159 |

| Option | Result |
| --- | --- |
| Share one buffer along the whole way | Only reasoned about. It touches the protocol, the links and the log, and would leave the compiled modules. |
| A fixed share of the smallest voter | Only reasoned about. It must fit a full world, so it refuses three times as much as an empty one needs to. |
| Ask for 16 times the length | Wrong. That came from publishes with pauses, and the new test killed a voter with four in a row. |
| Ask for 32 times the length | Chosen. The worst above is 25. |

The writer holds that against what the rows and streams leave, and half of what is kept back. The running module does not count against it, so whatever was published once can be
published again until the world grows. The node that receives a module asks the same of an empty world first, since the way to the writer alone takes five copies.

**Cost.** A voter of 1 GiB no longer takes over 24 MiB, or over 8 in a full world. The factor is measured and not derived, so a change that adds copies must look at it.

**Test.** `a_module_whose_copies_would_not_fit_is_refused_and_the_longest_that_is_taken_fits`, in `crates/cli/tests/all/host_limits.rs`, under `ulimit -d`. No cgroup was tried.
