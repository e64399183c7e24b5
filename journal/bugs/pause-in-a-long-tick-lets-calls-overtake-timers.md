# A pause inside a long tick let calls overtake timers

**Found by** a model that reviewed the code of 0.4.0.

**How it showed.** The only voter was paused for 2.4 s inside a tick that declared a second. A player then banked gold over 2 s after its raid was due, in 10 of 10 pauses.

**Cause.** A long call's elapsed time passed for its own work, up to twice its deadline. The check for outages and the one for overdue timers each kept a count of its own, and both were told so.
Jobs' steps and administrators' calls took the same way.

**Mend.** One `TimeAccount` serves both checks. A lap of over 20 ms is work only for as long as the thread's CPU clock ran. The deadline still caps that, since a virtual machine's CPU clock may run on in a pause.
A tick's rest and a job's pause now leave the standstill out too.

**Cost.** The writer reads its CPU clock up to once a millisecond in every slice, where it did so only in players' turns. On a starved machine, more of a long tick counts as waiting, so calls wait for timers sooner.

**Test.** `no_call_runs_ahead_of_a_timer_that_has_truly_waited_for_over_a_second` in the writer's `true_time.rs` plays random games with pauses inside ticks, steps and calls. The simulator's seeds from 500,000,000 have such pauses too.
