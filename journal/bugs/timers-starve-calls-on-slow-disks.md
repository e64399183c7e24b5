# On slow disks, timers kept every call waiting

Script: `timers-starve-calls-on-slow-disks`. Found by a model that tested the core.

**How it showed.** With 40,000 repeating timers and syncs of 1.5 s, no call committed for 45 to 63 s, while timers committed by the hundred thousand.

**Cause.** A wait for the log of over a second is an outage, and an outage during a backlog began it anew. A backlog that did not fit in the
writer's window always met such a wait, of its own making.

| Option | Result |
| --- | --- |
| Count no wait for the log as an outage | Only reasoned about. After a hung disk, calls would overtake overdue timers. |
| Give up a backlog that meets a second wait | Only reasoned about. The same, for the timers at its end. |
| After one new beginning, let a wait for the log add only timers that the backlog has neither fired nor set | Chosen. That makes it end. Pauses and migrations still begin it anew. |
| Widen the window by 4 MiB once a backlog has met such a wait, until the calls that it held have run | Chosen as well. At 16 KiB for each sync, one round would take most of a minute. |

The two were built together, and not measured apart.

**Cost.** On such disks a call still waits for a round of all timers, which is several syncs. The nodes may get a burst of 4 MiB.

**Test.** `a_backlog_that_keeps_waiting_for_the_log_comes_to_an_end` in `crates/writer/tests/all/outages.rs`. Its first version let 1.1 s pass
between two polls of a writer that had work, which rightly counted as a pause. The wider window is shown only by the script.

## Again, with wider rows

A model that tested the core gave each timer 300 bytes to write, and saw 9 calls in 60 s. When that was repeated after nodes' signs of life had been
let [overtake a backlog](stalls-keep-players-online-for-ever.md), no call committed in 120 s.

**Cause.** A trace showed that backlogs ended, and that timers then took 112 turns in a row, until the next wait for the log began another. By reading, an input that overtakes
a backlog is charged for all that the backlog has written since the last charge, and a sign of life is charged to the players. My first guess, that the backlog never ended, was wrong.

**Fix.** The end of a backlog clears the debts between the kinds of work. That gave 9 calls in 60 s again, and a new player got in.

**Left.** Calls still wait for two rounds of all timers, here up to 24 s: a round is 13 MB, and these disks take 4 MiB in 3 to 4.5 s. Less would let calls pass overdue timers.

The same test saw five calls pass timers that were up to 1.8 s overdue, with syncs of 0.6 s. That was not changed. The writer never stood still for a second, so it is overload, in which
timers and calls share the writer. Counting it as an outage would give every slow disk the waits above.

**Test.** `the_calls_that_a_backlog_held_run_at_once_whatever_players_were_charged_before`, which makes the debt with a costly call.

**Still open.** With syncs of 1.5 s, and 40,000 timers that each write 300 bytes every 2 s, none of 5 HTTP calls in 70 s was confirmed. Without the timers they took 3 to 4.5 s. No further mend was tried:
a wider window only moves the number of timers at which it shows. `known-issues/writer/slow-syncs-and-many-timers-hold-calls` is expected to fail.

## A window without a bound

Once a backlog follows a wait for the log, the writer's window now bounds only what the nodes have yet to apply. `on_slow_disks_a_call_waits_for_a_few_syncs_however_much_the_timers_write` tests that.

The script still fails. Two of its three calls were confirmed, each after 14 to 16 s for a login and the call, in two runs of a debug build. About 7,000 ticks committed each second, where the timers ask for 20,000.
By reading, the voters' own window carries no more at 1.5 s a sync. So a round takes about 6 s, and a call waits for the one on its way and for one more.
Letting calls pass such timers would end that, but would weaken the promise about outages.
