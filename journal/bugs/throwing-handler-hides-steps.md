# One handler's exception kept a step from the others

Script: `throwing-handler-hides-steps`. Found by a model that tested the C# SDK.

**How it showed.** The first of two handlers threw once. The second saw 2 of 3 inserts, and the outcomes 1 and 3.

**Cause.** An event's whole delegate was invoked in one `try`, and so were all continuations of one call.

**Fix.** Each is called by itself. `GetInvocationList` allocates, so its result is kept in a weak table. Accessors for all eight events would do too, with more code.
TypeScript already called every listener.

**The same mistake in Rust** was worse, for a program that catches a panic and plays on. The rest of the frame was lost, with the `Finished` of a call
that was already settled, and the changes that a pool's clients share were not cleared.

| Option | Result |
| --- | --- |
| Stop the client at its next use | Not tried. The outcome that was settled is still lost. |
| Catch the panic, go on calling the handler, and raise it at the end | Not tried. A program that would have died could acknowledge an outcome that it had failed to record. |
| Catch it, keep the later events, send nothing, and raise it once the input is applied | Chosen. The next poll brings those events, from the queue that blocking requests use. |

A `Connection` also gives the event to its handler when its listener has panicked.

**Cost.** In C#, one look-up in a table for each event. In Rust, a pointer in each client, which each event tests. Neither was timed. Events that follow a
panic see a cache that is ahead of them.

**Tests.** The scenario `02-throwing-handler`, `EveryHandlerHasItsStepThoughAnEarlierOneThrows`, `what_follows_a_panic_in_a_handler_comes_with_the_next_poll`
and `a_listener_that_panics_keeps_no_event_from_the_handler`.
