# A bid and a buy-out price changed places

A model that tested [the mend for wrappers](swapped-wrappers-swap-stored-values.md) found that it had caused this. It was never released.

**How it showed.** `Auction(Gold, Option<Gold>)` became `Auction(Option<Gold>, Gold)` with no question.

**Cause.** A field that keeps its wrapper is exempt from the check of types, so that the wrapper may widen. Any name in common counted as keeping it.

**Fix.** The whole Rust type must be the same, apart from paths.

**Test.** `fields_that_share_a_wrapper_change_places_only_with_consent`.
