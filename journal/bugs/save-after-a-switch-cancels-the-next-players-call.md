# A save cancelled the next player's call for the last one's limit

Found by a model that tested the SDKs' mends, with `save-after-a-switch-cancels-the-next-players-call`.

**How it showed.** Ann had a limit on her calls. The game set Bob's token, made a call and saved. Bob's call ended as `Cancelled`, in C# and TypeScript.
The Rust client had the same code.

**Cause.** The limit bars a call in two places: where held calls are refused, and in a save. The mend for switches under a limit had changed only the first.

**Fix.** Both ask one question, whether there is a limit and the player is still the same. Dropping the limit at the switch was the other option, and was not
tried: the old connection can still bring a new one.

**Cost.** The save has Bob's call without a number, so a restart from it reports the call as unknown, as after a switch with no limit.

**Test.** The scenario `10-save-after-a-switch`.
