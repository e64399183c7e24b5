# `status` passed while full disks refused calls

Found by the full CI, where `writes_are_refused_before_the_disk_fills_and_a_full_one_loses_nothing` failed once.

**How it showed.** A call was refused with `disk_full`, and every voter reported a low disk. `worldkeep status`, run just after, succeeded.

**Cause.** The primary told its writer to refuse calls at once, but worked out the flag that `status` reads only with its next heartbeat, up to 50 ms later.
The test saw that when all three voters noticed their disks within 50 ms, on a machine quick enough to run the command in the gap.

**Mend.** The primary works out the flag in every turn. The test on real nodes is unchanged, and `a_primary_reports_full_disks_as_soon_as_it_refuses_calls` fails without the mend.
A first version of that test filled all three disks at once, and passed without it. Standbys and edges still learn of the flag from the primary's next message.
