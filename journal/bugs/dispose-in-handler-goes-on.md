# A C# client went on after a handler had disposed of it

Script: `dispose-in-handler-goes-on`. Found by a model that tested the C# SDK.

**How it showed.** After `Dispose` had returned, 19 more updates came, and a new call was accepted, sent and committed.

**Cause.** During a poll `Dispose` only set a flag, which the poll looked at when it ended.

**Fix.** `Dispose` closes the session at once, which cancels its calls and ends the taking of steps, and the client reads as stopped from then on.
The step that is being reported is completed, so its other handlers and its call's outcome still come. Tearing the session down inside the handler was
not tried: it would clear the changes under those handlers.

Rust has no such method, and TypeScript's `close` is a logout that the game awaits.

**Test.** `AHandlerThatDisposesHasHadTheLastStep`.
