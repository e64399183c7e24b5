# A purge waited for an entry that never committed

Script: `purge-hangs-after-a-failover`. Found by a model that tested the operator's tools.

**How it showed.** The primary was cut off for 3 s during its turn, and the world then went quiet. All three voters served, and the command waited until the game wrote enough entries.

**Cause.** A segment ends at the log's last entry, committed or not, and goes only once a checkpoint has reached that index. The new primary cut the log short of it. The repair of a damaged
segment, and of damage found at a start, waits by the same code.

**Fix.** Once a second the voter looks whether such an index lies past its log's end, and then ends a segment again. That one ends lower, and pruning through it deletes all before it, so purges and repairs
wait for the lower index. Two other ways were only reasoned about. Deleting the old segment as it is would leave a log that starts at an entry that was replaced, which recovery would have to
allow for. Having the primary commit empty entries would need a message from the standby.

**Cost.** One more segment, and up to a second.

**Test.** `a_purge_ends_in_a_quiet_world_though_its_segment_ended_with_entries_that_never_commit`, in `crates/cluster/tests/all/backups.rs`. The repair has no test of its own.
