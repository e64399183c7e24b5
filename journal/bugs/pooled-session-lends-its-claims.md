# A pooled session lent its claims to another token

**Seen.** A model that tested claims made two administrator's tokens for one subject, with `role=a` and `role=b`. Over HTTP, both calls read `a`.

**Cause.** A node keeps an administrator's session open for the next request of that identity, and claims are those of the session. Players and services were
safe, since each of their requests opens the session again.

**Mend.** A call opens the session again, on the same stream, unless its token is the one that opened it. Reads have no use for claims, and still take no commit for that. The test is
`a_call_reads_its_tokens_claims_over_http_and_after_a_failover`.

A pool for each token was considered. But the command signs a new token each time that it runs, so a script would leave a stream behind every second.
