# A change of `player.key` cost every guest its account

Found by a model that tested as an operator. A guest's token is its only credential, and nodes knew one key. After the documented
change, `/v1/guest/renew` answered 401 for good, and 300 players with a login service stopped until they had new tokens.

| Option, each only reasoned about but the last | Verdict |
| --- | --- |
| A key of their own for guests | It only moves the loss to the day when that key changes. |
| Several keys in `player.key`, one a line | Login services read that file as one secret, and `openssl rand -base64 64` makes a secret of two lines. |
| A list in the node's file | Secrets would live in two places. |
| Files named `old-player*` and `old-guest*` beside the key | Chosen. Flat files suit secret stores, and replacing the key alone still revokes all. |

There are two names because a key is most often changed after a leak. Listing it for everyone would let the thief sign in as any
player. A guest's subject has 128 random bits, and its identity shows only their hash, so the key alone takes no guest's account.

**The restart itself.** With only a list of old keys, a restarted node hands out tokens that the others refuse, and an SDK takes
that refusal as final. The usual cure is two rolling restarts, of which the first only lists the new key. An operator who skips
that one loses accounts. So a node that meets an unknown signature reads `player.key` again, at most every 10 ms, and accepts what it
would start with now. It renews such a token with that same key, or the guest would leave with the old one again.

**Tests.** `crates/cli/tests/all/key_changes.rs`.
