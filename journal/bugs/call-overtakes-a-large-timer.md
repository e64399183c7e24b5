# After a stall of all disks, a call and a later timer overtook large timers

Found by a model that checked a record of clients' requests against the promises.

**How it showed.** After a stall of 3.5 s, a player banked gold 2.2 s after its raid was due.

**Cause, fix and test.** As for [a timer that declares its writes](call-overtakes-overdue-timer-that-declares-writes.md).
