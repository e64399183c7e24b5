# After a caught panic, `wait` did not know a committed call

Script: `rust-wait-disowns-a-call-after-a-panic`. Found by a model that tested the SDKs' mends. It came with the mend in `throwing-handler-hides-steps`.

**How it showed.** A handler panicked on the update of the game's own purchase, the game caught that, and `wait` gave `UnknownTicket` for 10 of 10
committed purchases. A game that takes that for failure buys again.

**Cause.** `wait` knew a call that was pending, or whose `Finished` the connection had seen. That mend made a third place, the events that follow a panic.

**Fix.** `wait` looks there too, and then waits as usual. Taking the outcome straight out of that queue was not tried: the listener would not have seen it.
TypeScript and C# keep an outcome in the call's own promise, so they have no such gap.

**Cost.** One look-up when a ticket is not pending.

**Test.** `an_outcome_that_followed_a_panic_can_be_waited_for_once`, which failed before the fix.

## After `Missed`

If more than 65,536 events followed the panic, the outcome was only counted as missed, unless the game acknowledged by hand. `wait` then gave `UnknownTicket` again.
Reading that code showed two more faults. A `wait` that took those events over would have panicked on their `Missed`, which its own queue held to be impossible.
And a `wait` that timed out marked its outcome as handed over.

Now the last 4,096 outcomes always follow `Missed`, as many as `wait` remembers otherwise. A second `Missed` adds to the count, and only a `wait` that returns an outcome
hands it over. `an_outcome_can_be_waited_for_though_more_followed_the_panic_than_is_kept` failed with `UnknownTicket` before.
