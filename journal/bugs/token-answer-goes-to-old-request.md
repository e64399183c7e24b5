# A token went to a request that had been dropped

Found by a model that tested the clients for game engines.

**How it showed.** After one `WK_TOKEN_NEEDED` was met by `wk_set_token`, the next `wk_answer_token` left the client offline for good.

**Cause.** The C library queued requests, but a client waits only for its latest.

**The fix.** It keeps only the latest.

**Tests.** The scenario `09-fresh-tokens`.
