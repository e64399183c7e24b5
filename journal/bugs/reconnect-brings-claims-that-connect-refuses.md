# A reconnect brought claims that no hook had seen

Script: `reconnect-brings-claims-that-connect-refuses`. Found by a model that followed up the project's own reports.

**How it showed.** Bob signed in, reconnected with a token that had Ann's address unverified, and collected her gold. A fresh sign-in with that token was denied.

**Cause.** A resume skips the connect hook, but replaced the session's claims.

**Fix.** The primary keeps a keyed hash of the claims that passed, without `exp`, `iat`, `nbf` and `jti`. It leaves any others unheard. When a call reads one, it asks the node for them, as after a failover,
and runs the hook as a check. If that refuses, the connection is closed as `Denied`, and the call does not run.

| Option | Trouble |
| --- | --- |
| Check every resume | A failover runs a hook for every player, and a hook for "no new logins" throws them out, even in games that read no claims. |
| Keep the claims that passed | A new primary does not have them, since they are never logged. |
| Log their hash | It changes the format, and lets a log confirm a guessed address. |
| Check when a call reads them | Chosen, and the only one built. |

**Cost.** A hash for each login. After a failover, a session that has ever resumed is checked once, if its calls read claims. A hook that refuses all logins at that time ends that connection.

**Tests.** `other_claims_that_a_resume_brings_must_pass_the_hook_under_any_primary` and `a_resume_with_a_renewed_token_is_no_new_login`.
