# A clock at 1970 kept the world down

Script: `clock-at-1970-keeps-the-world-down`. Found by a model that tested the core.

**How it showed.** All voters restarted, one with its clock at 1970. It exited, saying that `ca.pem` does not belong to `ca.key`, and the other two waited for its answer.

**Cause.** A node checks its authority by verifying a certificate of its own, and did so at the wall clock's time. The library dates certificates from 1975. With `peers.tls` on, each link made the same check.

**Fix.** Nodes judge each other's certificates at one fixed time. They last until 4096 and are never revoked, so the real time protected nothing. Dating them from 1970 was
rejected on paper: nodes of the last release would still issue the old dates.

**The same mistake.** `worldkeep_timer_delay_seconds` went by the node's own wall clock, so a clock that was behind hid stopped timers, and one that was ahead raised an alarm. It now goes by the
earliest time that the voters' clocks allow, as tokens do. That was checked on processes, and has no test of its own.

**Left.** A wall clock before 1970 or after 9999 still ends a node. hyper formats the date at each poll of a connection, even with its `Date` header off, and panics on those years. Linux
cannot be set to either: its `timespec64_valid_settod` allows only 1970 to 2232. So the test needed a preloaded library to get there.
Two ways were reasoned about, and neither was built. Not polling HTTP connections at such a time would leave a voter that no operator can reach, where its end now tells of the clock. A patched copy of the date library would have to be kept for good.

**Test.** `links_between_nodes_do_not_go_by_the_wall_clock` holds the fixed time. Only the script moves a clock.
