# `status` and `grow` promised a survival that did not hold

**Found by** a model that tested promotion and growth on the real programs.

**How it showed.** With the link between the two standbys cut, `status` said that the world would survive the loss of any one machine. It stopped when the primary died. And on slow disks, `grow` returned while both new voters were still recovering.

**Cause.** The verdict counted three machines that had each called itself working, at some time in the last 1.6 s. Nothing asked whether two of them heard each other, and a newcomer's word was from before it had a seat.

**Fix.** A machine's report names its roster's version and the voters that it could work with. `voter/readiness.rs` judges pairs by that, for the status, its metric, `grow` and the spare. The evidence is an answer on the connection that entries take, so a link that passes only small packets counts as broken. The alert on a lesser survival now covers the loss of a machine too.

The first version sent a new report as soon as a partner appeared. That saved half a second, and shifted the timing of four older tests that have nothing to do with it. Only the spare does so now.

**Cost.** The verdict comes up to half a second later, and is missing while a voter runs 0.4.0. A report is about 15 bytes longer.

**Tests.** `no_voter_promises_survival_while_any_link_is_cut_in_any_way`, `any_voter_may_be_lost_as_soon_as_the_status_says_so`, and the simulator's runs that believe the status.
