# A standby without a checkpoint looked healthy

Found by a model that tested the [way back from a full disk](slow-standby-fills-its-disk-for-good.md), which caused it. No release has it.

**How it showed.** A standby deleted its only checkpoint and most of its log to make room, and the next checkpoint did not fit. `status` called it healthy,
and it confirmed calls. After the other two disks were lost, nothing was left of the world.

**Cause.** Nothing asked whether the next checkpoint would fit, and the room that was made ended the only warning.

**Fix.** A voter again deletes only what its own checkpoint covers. The bound on the log stays. Asking first whether the checkpoint fits would not do,
since another program can take the room in between. A warning in `status` would not keep the copy.

**Cost.** A standby whose disk is full anyway stays out until an operator makes room. Its two tests, `a_node_whose_own_log_has_filled_its_disk_comes_back` and
`a_standby_comes_back_though_one_segment_has_filled_its_disk`, are now expected to fail. The test of power cuts during the deletion went with it.

**Test.** `a_full_standby_keeps_its_copy_of_the_world`.
