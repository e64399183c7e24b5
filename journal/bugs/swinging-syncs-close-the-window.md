# Syncs that swing closed the writer's window

A model that tested the nodes under stress found it, with `slower-disks-close-the-writers-window`. It was first seen on separate machines, where commits fell from 60,000 a second to 2,300.

**How it showed.** The syncs of the primary and a standby went between 5 ms and over 100 ms, and 10 to 12% of calls were refused for as long as that lasted.

**Cause.** A late record passed for a queue. That closed the window, and forbade the trial by which the window could have learned the longer delay.

**Fix.** The writer times the disks apart, and probes them before it counts a wait as load. [The design's page](../writers-window.md) has the options and the cost.
It also mends what was left of [slower disks](slower-disks-get-most-calls-refused.md) and of [longer links](longer-link-passes-for-full.md).

**Tests.** All of `engine/sessions/tests/surges/swings.rs`, above all `swings_of_syncs_and_stalls_of_the_primary_get_nobody_refused_while_there_is_room`.
