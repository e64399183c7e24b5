# The conformance runner held a connection up at a ping

**How it showed.** On a loaded machine, C# once reported the call of `09-save-on-returning` as cancelled, where the scenario expects unknown.

**Cause.** The runner was wrong, and the SDK right. `hold_up` took the client's next bytes for its call, but a client also sends a `Ping` after its first
snapshot. If the relay read that late, the scenario went on at once. The client then got the call, another player's token and `reconnect` in one turn, and never sent the call.

**How we knew.** With the C# adapter's uplink 100 ms late and its first call read 400 ms late, three of the four scenarios that use `hold_up` failed in that way. With the mend, all four pass.

**What was done.** The relay reads the client's messages, and stops only at a `Request`. Waiting for the first `Pong` would have left the same race with acknowledgements.
No scenario changed. The test is `a_hold_up_waits_for_a_request`.
