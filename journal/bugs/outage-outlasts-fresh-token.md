# An outage that outlasted a fresh token stopped the client

Script: `outage-outlasts-fresh-token`. A model that tested the clients found it in TypeScript. All three SDKs had it.

**How it showed.** Tokens served for 6 s, and the standbys were paused for 20 s. The client asked for one fresh token, which expired in its
turn. It then stopped for good, and cancelled its pending call.

**Cause.** To keep a bad source of tokens from being asked for ever, a client asked again only after it had been welcomed.

**Fix.** It asks again if any attempt has failed for another reason since the answer. That alone would never stop a client whose preferred
node is down, since each fresh token would fail there first. So the attempt after a refusal goes to the node that refused. A bad token is
then refused twice in a row, and the client stops as before.

Two other rules were weighed and not built. A least age for the refused token needs a figure that fits every game's tokens and every link.
Reading `exp` trusts the player's clock.

In the script the source is now asked three times, and the call commits. **Test:** the last client of the scenario `09-fresh-tokens`.
