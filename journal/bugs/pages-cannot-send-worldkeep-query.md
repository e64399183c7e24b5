# Pages could not send `worldkeep-query`

Found by a model that tested the SDKs.

**How it showed.** The answer to a preflight did not allow the header that the manual advises behind some proxies.

**Cause.** The list of allowed headers was not extended with it.

**Fix.** It is on the list.

**Test.** `a_page_may_send_every_header_of_the_manual`.
