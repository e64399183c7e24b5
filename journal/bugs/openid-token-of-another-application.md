# Another application's OpenID token signed in

Script: `openid-token-of-another-application`, from a model that wrote scripts for the known bugs.

**How it showed.** A token with `aud: [other-app, my-game]` and `azp: other-app` committed a call as its subject.

**Cause.** The verifier asked only whether the game's audience was among the token's.

**Options.** Demanding that `azp` be the game's audience would refuse providers that put a phone's client ID there, beside one audience. Refusing only
when `azp` names another of the audiences would let in the same token without an `azp`. Refusing every further audience is OpenID Connect's own rule, but it
refuses tokens that were plainly issued to the game.

**Fix.** Further audiences pass if `azp` is the game, or if the node's file trusts each. `other_audiences` is there for providers that always add one of their own.

**Cost.** A world whose provider adds an audience, and names something else in `azp`, must list it at the upgrade. The refusal names the setting.

**Test.** `a_providers_tokens_are_checked_and_its_keys_rotate`. Its good token names two audiences, so its provider now lists the second.
