# A stall could fail a call that did next to nothing

**How it showed.** Once, on a virtual machine with a load of 250 on 32 cores, the outside check's `fail(0)` "ran past its deadline of 20ms". That call writes a few rows and rejects.

**Cause, by reading.** The meter compared the thread's CPU clock with its value at the entry's first tick. After a quiet while, that tick comes at the first instruction. The clock also runs
during interrupts, while the kernel looks for a free page, and during any stall of the hypervisor's that is not reported as stolen. So one such stall failed the call at its second tick.
Which stall it was is not known: a loop that touched 32 new pages 562,000 times, at a load near 40, never saw the clock move by more than 1 ms.

| Option | Trouble |
| --- | --- |
| Count ticks | A starved ticker would let a loop run ten times as long as one of its delays. |
| Leave out the longest gap | Stalls come together, as a new instance's page faults do. |
| Run the call again | Each endless loop would cost twice its deadline. |
| Count each gap between ticks for a quarter of the deadline at most | Chosen, and the only one built. |

**Cost.** None while ticks are on time. If they are over 5 ms apart, a loop is stopped at the fourth gap, where fewer might have done. Four stalls in one call can still fail it.

**Test.** `a_stall_that_the_clock_counts_fails_no_brief_call` in `engine/logic/src/wasm/meter.rs`.
