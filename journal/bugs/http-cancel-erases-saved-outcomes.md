# A cancellation erased a game's outcomes

Found by a model that tested the clients, with `http-cancel-erases-saved-outcomes`.

**How it showed.** A game died with 100 unacknowledged outcomes. A back end cancelled its next ID over HTTP, and 37 committed calls then ended as unknown.

**Cause.** Every HTTP request acknowledged all but its stream's last 63 outcomes, whoever had made those requests.

**Fix.** The first plan was that a cancellation acknowledges only what the window of 256 demands. That leaves the same loss at the 257th ID, and for a
call that a back end repeats on the game's stream. An outcome's mark already tells an SDK's request from one over HTTP. So HTTP never acknowledges an SDK's
outcome, and a request that would have to is refused with `over_limit`. Cancellations do keep the whole window, so that the game finds those too.

Outcomes of 0.1.0 have no mark, and an SDK's own cancellation looks like one over HTTP. Those are still let go.

**Cost.** An ID that is 256 past a game's oldest unacknowledged outcome cannot be cancelled until the game returns. It cannot run until then either.

**Test.** `no_request_over_http_acknowledges_a_games_outcomes`, which fails against the last release.
