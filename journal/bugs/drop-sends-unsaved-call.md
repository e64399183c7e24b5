# A close sent the calls that it was to cancel

Scripts: `drop-sends-unsaved-call` and `close-after-stop-keeps-saved-calls`, from a model that tested the clients, and
`close-after-a-switch-calls-as-the-old-player` and `reconnect-undoes-close`, from a model that tested the clients and connectors.

**How it showed.**

- A Rust program failed to write its save, and returned. Dropping the connection sent the purchase, in 10 runs of 10.
- A TypeScript client that had stopped was closed, and its saved call ran at the next sign-in.
- In Rust and C#, a switch to Bob, a reconnect, a call and a close in one frame ran Bob's call as Ann.
- In Rust and C#, a close and then a reconnect in one frame logged nobody out, and the unsent call ran.

**Cause.** A close cancelled calls only when the client stopped, and first sent all that waited. Rust and C# kept one wish, so the later of a close
and a reconnect replaced the earlier.

**Fix.** `close` cancels the pending calls as its first act, in all three SDKs, whatever state the client is in. Dropping and `Dispose` go through it.
Cancelling only in those two was considered, but the manual already said that a close cancels pending calls. A reconnect during a logout waits for
the logout to end. Bob's call no longer [gets a number on Ann's stream](call-runs-as-later-identity.md).

**Cost.** A call that is made just before a close, and not waited for, used to run on a live connection. It no longer does.

**Tests.** The scenario `09-close-before-sending` failed in all three SDKs before the fix. Rust and C# have `a_reconnect_after_a_close_logs_out_first`.
