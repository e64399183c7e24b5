# A call that was chosen by erased rows ran

Found by a model that tested the clients and connectors.

**How it showed.** Between `OtherWorld` and the new snapshot, a game struck with a sword that a restore had erased.

**Cause.** The pending calls were given up at once, but the rows stayed.

**The fix.** That of [cache-keeps-erased-rows-at-offset-0](cache-keeps-erased-rows-at-offset-0.md). The rows go before the game hears of anything else.

**Tests.** The same.
