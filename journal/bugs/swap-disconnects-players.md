# A planned swap disconnected players

A model that checked a record of clients' requests swapped a healthy standby with the spare. All players of that standby were disconnected.

**Cause.** A machine that gained or lost a seat stopped serving, as one does whose log is in doubt.

**Fix.** It goes on serving, since all that it has applied is committed. The usual 3 s without a primary still end that.

That made `go-on-without` report success too early, since it took a serving newcomer for a working world. It now waits for a primary.
It also made the newcomer look like a serving standby before a primary had taken it in. The outside check then took another voter's disk, and the world
waited for that voter. The newcomer now shows as recovering until it has caught up in its seat.

**Test.** `both_machines_serve_throughout_a_planned_swap`.
