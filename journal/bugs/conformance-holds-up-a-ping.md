# The conformance suite held up a Ping in place of a call

Found by a model that tested the SDKs on a loaded machine.

**How it showed.** Once, `09-save-on-returning` got `Cancelled` from the C# client where it expects an unknown outcome.

**Cause.** The step `hold_up` took the client's next bytes for its call, and went on to switch players. Since protocol 2 those can be the connection's first `Ping`.
The call may then never be sent, and `Cancelled` is right. The failure itself was not seen again, but a trace of six such steps had a `Ping` first in one.

**Fix.** The relay reads the client's messages, and holds up the first that has a request. No scenario changed.
