# A provider's padded key signed nobody in

Script: `padded-key-shuts-out-all-players`. Found by a model that tested from outside.

**How it showed.** With `==` after its RSA modulus, the key was dropped, and players were told to try again.

**Cause.** The library takes only unpadded URL-safe Base64, as the standard asks.

**Fix.** A key's numbers are brought into that form first, from plain Base64 too.

**Cost.** None.

**Tests.** `a_modulus_may_be_in_plain_base64_with_padding`.
