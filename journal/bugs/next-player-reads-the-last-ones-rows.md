# The next player read the last one's rows

Found by a model that tested the Rust and TypeScript SDKs.

**How it showed.** Three seconds after Bob's token was set, a query and a new subscription gave Ann's private letter.

**Cause.** In all three SDKs, only a pending call started the switch.

**Fix.** The token starts it. The client is not live from then on, so `ready()` waits for the new player's rows.

**Cost.** A token that is set and set back costs a connection. The cache keeps the last player's rows until the snapshot comes.

**Test.** The scenario `09-switch-without-a-call`.
