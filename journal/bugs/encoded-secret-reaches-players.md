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
or a hash of a key was still left. No search can know every hash. Removing every part would spoil honest answers, since public keys, object IDs and tokens
share long runs with secret ones.

**Test.** `a_secret_is_removed_in_each_common_encoding`.

## Compressed answers

Script: `compressed-answer-keeps-its-secret`. Requests named no `Accept-Encoding`, so a service was free to compress, and the search saw only gzip's bytes.
They now ask for `identity`. Refusing every compressed answer was simpler, but would turn a paid purchase into an error, so `gzip` and `deflate` are decoded,
up to the limit of a response. The other registered codings give an error with the status: each would take another library, for a service that ignores what it was asked.
An unknown name such as `utf-8` is ignored, as before.

## Parts

Any run of 12 bytes of a secret is now removed, whether plain, escaped, in hex or in Base64. Taken alone, that rule would give wrong answers:

| Honest answer | Why it stays |
| --- | --- |
| Another JWT with the same header, or the app's ID from `ID\|KEY` | A run must reach past the secret's public start, which `public_bytes` tells from its shape. |
| A publishable key, or another token of the account, that begins as the secret does | A run from the start, within the first half, stays if more of a token follows. A quotation ends there instead. |
| A token that holds the client's ID in Base64, as a Basic secret begins | For such a secret, parts are sought only in its secret half. |

These rules were reasoned from the formats of well-known keys, and no real service was asked. The search looks up one block of six bytes in every six of the text,
so its time hardly depends on the secrets' length.

**Hashes cannot be mended.** A service may return a signature of its own data under the secret. A node sees random bytes there, just as in a
fresh token that the game needs, and nothing tells the two apart.

**Tests.** `every_long_part_of_a_secret_is_removed_wherever_it_lies`, `the_public_start_of_a_secret_stays_in_honest_answers`, and `odd_answers.rs`.

## Parts are no longer removed

**How it showed.** A model that read the code saw that the rules above know only public *starts* of a few shapes. A test then failed: the account's ID at the end of a key,
the claims after `Bearer eyJ`, a secret URL's host and a PEM header are all 12 bytes that honest answers repeat, and the game was given `~NAME~` in their place.

| Option, each only reasoned about but the last | Verdict |
| --- | --- |
| Teach `public_bytes` these four shapes | The next service has a fifth. |
| Remove parts only from responses with an error status | An honest error names the account too. |
| Seek only whole secrets | Chosen. It deleted 170 lines. A wrong answer is silent, while a key that its own service quotes cut short is no longer a key that works. |

**Cost.** A quoted part stays, and the promises say so. The search for parts had also found the key of a secret that is a whole `Authorization` header, so that key is now a form of its own.
The two tests of parts went with the promise.

**Tests.** `an_answer_that_shares_only_a_part_of_a_secret_stays_as_it_is` and `a_key_is_removed_without_the_scheme_that_its_secret_begins_with`.

## Short secrets

A model that read the code saw that a secret of under 8 bytes was not sought in Base64 or hex, and that the guide did not say so. The limit is now 6 bytes, which by a rough count spoils one in a million of the largest responses.
At 4 bytes it would be one in ten. The guide names the limit.
