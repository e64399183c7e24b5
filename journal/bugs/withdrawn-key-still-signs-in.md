# A withdrawn key still signed in

Script: `withdrawn-key-still-signs-in`. Found by a model that tried what the project's own documents admit.

**How it showed.** A provider withdrew its only key. After three fetches of the empty list, a new token of that key committed a call.

**Cause.** An [earlier fix](three-gaps-in-signing-in.md) made an empty list a failed fetch, because believing it had refused players for good.

**Fix.** An empty list removes the keys, but retires none. Tokens get the answer for an unknown key, on which clients try again, and the node fetches again within 12 s.

**Cost.** Nobody of that provider can sign in while it lists no keys, even by mistake.

**Tests.** The end of `a_providers_tokens_are_checked_and_its_keys_rotate`, which had required the old behaviour.
