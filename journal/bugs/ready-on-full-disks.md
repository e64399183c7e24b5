# `status` succeeded while every call was refused

Found by a model that tested as an operator. With all disks full, `status` printed a note and exited with 0, and `/ready` was 200.

`/ready` stays so. All nodes would leave the balancer together, and players would lose their reads and subscriptions as well.

`status` now fails. Failing for any one low disk would be simpler, but the world runs well on the other two.

The first mend went by the primary's own flag, or by two low disks among the nodes that were asked. So, given only an edge or one standby, `status` still succeeded. The primary's verdict now rides on its heartbeats and on the feed's beacons,
so every node has it, and the count of low disks is gone. Asking the writer with a trial request was not tried, since a status should write nothing.

**Tests.** `the_status_of_any_one_node_shows_that_full_disks_refuse_calls` and the one before it, in `tests/regressions/tests/all/storage.rs`.
