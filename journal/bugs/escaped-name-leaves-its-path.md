# An escaped name left its place in a URL's path

**Seen.** A model that tested outgoing HTTP put `http::escape(name)` into `/v1/users/NAME/items`, as the manual says. For the name `..` the host got `/v1/items`. Such a request
carries the game's secrets.

**Cause.** The sender's parser resolves dot segments. Escaping cannot help, since it takes `%2E%2E` for one too, and `\` for a slash.

**Mend.** `cx.fetch` returns an error for a path with such a segment, in any of those spellings. The test is `a_host_has_one_spelling_and_a_bad_request_is_refused_with_the_cause`.
