# `/ready` was 200 while every call was refused

**Found by** a model that tested the operator's tools.

**How it showed.** On full disks each call got `disk_full`, and each node said that calls could commit.

**Cause.** One check served both operators and balancers, and [had been kept true for the balancers](ready-on-full-disks.md).

**Fix.** `/ready` fails on full disks. The HAProxy recipe and the Helm chart ask `/readable`, which does not.

**Test.** `the_status_of_any_one_node_shows_that_full_disks_refuse_calls` in `tests/regressions`.
