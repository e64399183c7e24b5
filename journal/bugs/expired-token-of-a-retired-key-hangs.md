# A token of a retired key was told to try again for ever

Script: `expired-token-of-a-retired-key-hangs`, from a model that tested the clients.

**How it showed.** A provider retired a key, and a client with an expired token of that key reconnected. It was told "try again" 26 times in 30 s, so it
never asked its game for a fresh token.

**Cause.** An unknown key was always taken for a new one that the next fetch would bring, and the key was judged before the expiry.

**Fix.** An expired token is refused as such, whoever signed it. So is one that was issued over two minutes before a fetch which lacked its key: that key
will not come. The margin is for a provider whose list lags behind its signing. Remembering the keys that have gone was considered and not built,
since a restart forgets them.

**Cost.** The holder of a token whose key is withdrawn waits until the token is two minutes old, or until it expires if it has no `iat`.

**Test.** `a_providers_tokens_are_checked_and_its_keys_rotate`.
