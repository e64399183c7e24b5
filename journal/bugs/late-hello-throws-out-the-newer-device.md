# A late Hello threw out the newer device

Found by a model that tested admitted bugs on real nodes.

**How it showed.** A phone's Hello was held for 0.9 s. Meanwhile the phone was closed, and its player signed in on a PC. The Hello then started a session, and no device played.

**Cause.** An overtaken Hello of under 3 s was let in if its player was online.

**The fix.** It is refused as `Unavailable`, unless it resumes a running session. A client that still waits connects again, which costs a slow device one more attempt when it logs in beside another of its player's.

**Tests.** `a_slow_hello_is_turned_away_after_a_later_logout_even_if_only_the_login_shows` has this case.
