# Cleaning a secret changed an honest answer

**Found by** a model that tested the mends of outgoing requests.

**How it showed.** With the Basic secret `KEY:api_token`, the game got `~KEY~_expires` for the field `api_token_expires`.

**Cause.** The mend that cleans a login's password took the second half for the secret. Many services take the key as the user, and a fixed word as the password.

**Fix.** The user counts as the secret if the password is only words like `api` and `token`. The first mend went by which half had a digit, and a model that tested it got a passphrase through. The whole login is cleaned either way. Taking the longer half would clean account IDs that every answer has.

**Test.** `only_the_secret_half_of_a_login_is_removed` in `server/node`.
