# `status` succeeded while every call was refused

Found by a model that tested as an operator. With all disks full, `status` printed a note and exited with 0, and `/ready` was 200.

`/ready` stays so. All nodes would leave the balancer together, and players would lose their reads and subscriptions as well.

`status` now fails. Failing for any one low disk would be simpler, but the world runs well on the other two. So it goes by the flag with
which the primary's writer refuses calls, or by two low disks if the primary is not among its nodes. An edge alone cannot tell.

**Test.** `writes_are_refused_before_the_disk_fills_and_a_full_one_loses_nothing`, in `tests/regressions`.
