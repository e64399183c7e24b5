# One odd claim hid all the others

Script: `odd-name-erases-all-claims`. Found by a model that tested outgoing HTTP and sign-in.

**How it showed.** With a nickname that was cut within an emoji, every `cx.claim` was `None`, and a hook admitted a suspended player.

**Cause.** The verifier skips unknown claims. `claims_of` parsed them all at once, and took its error for no claims.

**Fix.** Each claim is read by itself. Broken text gets U+FFFD, and any other value that cannot be parsed is given as its JSON. Refusing the token would lock a player out for a nickname.

**Cost.** One more allocation for each claim at a login.

**Tests.** `an_odd_claim_hides_no_other`.
