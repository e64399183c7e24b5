# A call ran as another player

Scripts: `call-runs-as-later-identity`, `fresh-token-of-another-player`, `late-fresh-token-undoes-switch` and
`late-fresh-token-undoes-a-new-one`. A model that tested the clients found the first three in TypeScript, the first of them in a random
run. A model that tested the C# SDK found the fourth. All three SDKs had them.

**How it showed.** A purchase committed with the wrong caller:

- The game switched from Ann's token to Bob's while offline, bought, and switched back. Ann paid.
- A page started with Ann's expired token and bought, and Bob signed in at the prompt for a fresh token. Bob paid.
- The game set Bob's token while Ann's renewal was under way, and bought. Her late token replaced his, and Ann paid.

Reading the code showed a fourth way, which a new scenario then confirmed in each SDK. After Bob's token was set on a live client, with no
`reconnect`, calls went out on Ann's connection.

**Cause.** A call's owner was inferred. A number on a stream counted as proof of it, but calls got numbers on the old player's stream
after a switch. A fresh token was assumed to be the same player's, and was installed past the setter. The setter did not end a renewal.

**Options.** Only the last was built, and the others were weighed by reading.

| Option | Trouble |
| --- | --- |
| Take "may have run" as the proof, and treat every new token as a possible switch | A page that starts with an expired token loses its first calls, though the same player signs in again. A save could still hold Bob's call on Ann's stream. |
| Give no numbers after any new token, and reconnect | Every routine renewal costs a connection, and a call that is saved meanwhile has no ID. |
| Have the node name the owner of a token that it refuses | A change of protocol, and it says nothing of a token that no node has seen. |
| Read `iss` and `sub` from the token, and give no numbers after a switch of those | Chosen. |

An identity is a hash of just those two claims, so the client can tell a renewal from a switch without a node. It checks no signature, since
both tokens come from its own game, and the node still decides who gets in. A token that cannot be read counts as another player's.

Every token from the game now passes through one setter, which also ends a renewal. A switch cancels the calls whose owner no node has
named, and stops the numbering, so a stream holds only its owner's calls. The client reconnects when a call waits for the new player, and not
at the switch itself: a game that clears its token and then closes would otherwise lose its logout. The refusal of a token that has been
replaced since the Hello no longer asks for a fresh one, which could have undone the switch too.

**Cost.** The Rust client depends on `base64` and `serde_json`. C# picks the two claims out with a regular expression, since .NET Standard has no
JSON reader; a claim that is escaped differently in two tokens counts as a switch there. A game that set another player's token and went on
calling as the first now calls as the second.

**Tests.** The scenarios `09-fresh-tokens` and `09-switch-while-live` failed in all three SDKs before the fix.
