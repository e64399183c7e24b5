# A purge waited for a segment that never ended

Script: `purge-hangs-in-a-quiet-world`. Found by a model that tested the operator's tools.

**How it showed.** With no traffic, `purge` stopped at one voter until something else wrote to the log. That was 4 of 84 purges with equal disks,
and every run with one standby's syncs 5 ms slower.

**Cause.** The log's lane tried to begin the next segment before it wrote the pending group, and a segment cannot begin while a group is pending.
If the next segment was prepared already, no later job came to try again. The repair of a damaged segment took the same path.

**Fix.** The lane writes the group, then begins the segment and writes that. Having the node commit now and then while a purge waits was only
reasoned about: it would hide the fault, and leave the repair with it.

**Cost.** None on the path of a call.

**Test.** `a_segment_ends_with_no_later_job_if_an_append_shares_its_group`, in `crates/log/tests/all/scrub.rs`.
