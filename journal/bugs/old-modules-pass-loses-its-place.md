# A job of a module built for 0.1.0 lost its place in a publish

Script: `old-modules-pass-loses-its-place`. Found by a model that tested the operator's tools.

**How it showed.** A publish from one such module to another retyped the job's key from `u32` to `i64`. It paid 388 to 1,468 heroes twice, and
the rollback left 743 to 1,328 unpaid. The plan did not name the pass.

**Cause.** Such a job keeps its place as bytes in its timer's last argument. The place was converted only when the new module had a real job.
Between two old modules the call kept its id, so its timers were not looked at.

| Option | Result |
| --- | --- |
| Ask for consent to end the pass at every such publish | Only reasoned about. A publish of code alone would need consent for no reason. |
| Convert by the old job's index alone | Only reasoned about. It misses a job that moves to another index. |
| Learn the new job's index too, and convert as for any pass | Chosen. |

An old module does not declare that index. The running one was already asked by taking a step and undoing it. The new one takes a step in an
empty world of its own, with arguments of all zeros. If either step scans nothing, the pass ends, with consent.

**Cost.** A publish of such a module looks at the start of every timer.

**Test.** `a_pass_keeps_its_place_from_one_module_of_the_first_release_to_another` in `crates/testkit/tests/all/jobs.rs`.
