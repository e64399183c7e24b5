# A handler that kept panicking kept every call from being sent

Script: `rust-panics-starve-the-calls`. Found by a model that tested the SDKs' mends. It came with the mend in `throwing-handler-hides-steps`.

**How it showed.** A game caught a panic in each of its 60 polls a second, while about 160 updates a second came. It stayed live, but its call was
not sent in 14 s.

**Cause.** Nothing was sent while any event was held. Each `poll_within` handed over events up to the next panic, and read more than that.

**Fix.** Sending has to stop only until the panic has reached the program, which shows by polling again that it goes on. So that poll sends first, and
then hands over events. It reads nothing until all are handed over, and does not count that time as the node's silence.

| Option | Result |
| --- | --- |
| Only stop reading | Not tried. Calls and heartbeats would still wait for a whole batch, and each batch is longer than the last. |
| Only send first | Not tried. The events would pile up to their limit of 65,536, beyond which outcomes are missed. |
| Hand over all events, and drop all panics but one | Not tried. The game could not put itself right between two panics. |
| Send first, and stop reading | Chosen. |

**The same mistake** was in the events that a `Connection` keeps while a request waits: a panic there left the poll before it had sent anything. The next
poll now sends first. TypeScript and C# hold no events back after an exception.

**Cost.** A game that panics more often than it polls now falls behind like any slow reader, cache and all. Other clients test one pointer, as before.

**Tests.** `a_call_is_sent_though_the_handler_panics_at_every_event`, `a_game_that_catches_a_panic_in_every_frame_still_sends` and
`nothing_more_is_read_until_the_events_after_a_panic_are_handed_over`. All failed before the fix.
