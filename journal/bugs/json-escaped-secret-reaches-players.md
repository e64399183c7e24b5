# A JSON-escaped secret reached players

Script: `json-escaped-secret-reaches-players`. Found by a model that tested outgoing HTTP and sign-in.

**How it showed.** A service quoted a password as `p\u00e4ss…`, and it reached a public table, the logs and a backup.

**Cause.** Escapes were matched against single bytes of UTF-8, but JSON escapes characters. Tabs and surrogate pairs were missing too.

**Fix.** The text's escapes are undone, with a map back to the original positions, and the secret is looked for in the result. Teaching the old matcher every nested spelling would have tried hundreds of them at each backslash.

**Cost.** A further pass over a response for each kind and layer of escapes that it has.

**Tests.** `a_secret_is_removed_in_each_common_encoding`.
