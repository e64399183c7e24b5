# A node that woke from a suspend took old knowledge for fresh

Scripts: `stale-read-after-suspend`, `call-overtakes-timer-after-suspend`. Found by a model that tested against outside specifications, and by one that
tried to break the mend for [pauses](call-overtakes-timer-after-pause.md). Both imitate a suspend, by taking a SIGSTOP off the process's monotonic clock.

**How it showed.** A read lacked a commit that was confirmed 3 s before it. A call ran ahead of a timer that was 3 s overdue, in 7 of 8 suspends.

**Cause.** A node measured elapsed time by `Instant`, which on Linux stands still in a suspend. So a lease of 250 ms outlived any sleep, and the writer
saw no long step to doubt.

**Mend.** The node's one clock is `CLOCK_BOOTTIME`, and the freshness of reads and of `/ready` go by it too. A suspend is then a pause like any
other. Watching the wall clock for jumps as well was considered, and dropped: a wall clock that is set would then hold up calls.

**Left.** A hypervisor's pause that stops all of a guest's clocks is not seen until the next reading of another voter's clock, half a second at most.
The clock for tokens goes by `Instant` between its settings. No real machine was suspended.

**Test.** `time_asleep_counts` in `crates/node/src/clock.rs`, which needs time namespaces.

## In 0.2.0

What is left stays, since a guest whose clocks all stood still has nothing from which to know it. It touches only a read with `min_offset`, which still shows that offset and is exact at the one that it names.
Any other HTTP read waits for a commit of its own, and goes by no lease.
