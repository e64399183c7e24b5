# A secret in another encoding reached players

It has no script. Found by a model that collected what the project's own documents admit.

**How it showed.** The manual said that only plain, URL-escaped and JSON-escaped copies of a secret are removed.

**Cause.** No other form was looked for.

**Fix.** Up to three layers of URL, backslash and HTML escapes are undone, in any order. Each secret is also looked for as Latin-1. One of 8 bytes or more is looked for in upper and lower case, in hex, and in Base64 at any offset.
For Basic authentication, so are the decoded login and its password. Headers' names are cleaned too.

No complete fix exists: a service can quote a part, a hash or a cipher of what it was sent.

**Cost.** A token that embeds a secret in Base64, as a JWT may, is changed too. Such a value cannot be a secret if the game needs the token.

**Tests.** `a_secret_is_removed_in_each_common_encoding`.

## Three more spellings

**Found by** a model that tested the connectors.

**How it showed.** A service quoted a key in Base64 with line breaks, in Base64 of the form that was sent, or with named HTML entities. The key reached
a public table and a backup.

**Cause.** The search knew five entities, no line breaks, and only the Base64 of the plain key.

**Fix.** Each reading is also searched as one line. The entities come from a library's whole table, and the key's form as sent is encoded too. A part
or a hash of a key is still left. No search can know every hash. Removing parts would spoil honest answers, since public keys, object IDs and tokens
share long runs with secret ones.

**Test.** `a_secret_is_removed_in_each_common_encoding`. `a_secret_that_is_cut_short_is_removed` is expected to fail.
