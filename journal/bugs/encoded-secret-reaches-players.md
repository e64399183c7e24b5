# Three spellings of a secret reached players

**Found by** a model that tested the connectors.

**How it showed.** A service quoted a key in Base64 with line breaks, in Base64 of the form that was sent, or with named HTML entities. The key reached
a public table and a backup.

**Cause.** The search knew five entities, no line breaks, and only the Base64 of the plain key.

**Fix.** Each reading is also searched as one line. The entities come from a library's whole table, and the key's form as sent is encoded too. A part
or a hash of a key is still left. No search can know every hash. Removing parts would spoil honest answers, since public keys, object IDs and tokens
share long runs with secret ones.

**Test.** `a_secret_is_removed_in_each_common_encoding`. `a_secret_that_is_cut_short_is_removed` is expected to fail.
