# After a reload, outcomes of unsaved calls shut the window

Script: `reload-after-burst-jams-calls`. A model that tested the clients found it in TypeScript. All three SDKs had it.

**How it showed.** A page made 256 calls that it did not save, and was reloaded. The new page was live, but never sent a call.

**Cause.** The manual's recipe acknowledges in the `finished` listener. Outcomes of calls that the save lacks raise no event, so nothing
acknowledged them, and they filled the window.

**Fix.** The client acknowledges such outcomes by itself, but only when a call is held up by the window, and only as far as they directly follow
what the game has acknowledged. Acknowledging them at once was considered and not built. They may be those of a duplicated tab, which would
then lose them to a twin that had merely connected.

**Test.** The scenario `09-unknown-outcomes` failed in all three SDKs before the fix.
