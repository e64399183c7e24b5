# A limit on calls kept the last player after a switch

Found by a model that tested the clients, with `limit-on-calls-keeps-the-last-player-after-a-switch`.

**How it showed.** An overloaded world had limited Ann's calls. The game set Bob's token, called and queried. In C# and TypeScript the call was refused as
`Overloaded`, and the query returned Ann's private row.

**Cause.** A call without a number is both what a limit refuses and what shows that a switch is due. Those two SDKs refused first, which took the reason
for the switch away.

**Options.** Rust looks at the switch first, and passed. Copying that order would have left three loops that must each get it right, and by reading even Rust's
skips the switch while it waits for its snapshot. So the rule is in the one test that all those loops use.

**Fix.** After a switch, the connection's limit refuses nothing. Calls of the last player that it was holding are cancelled on the next connection, like any other of theirs.

**Test.** The scenario `10-switch-under-a-limit`. It failed in C# and TypeScript before.
