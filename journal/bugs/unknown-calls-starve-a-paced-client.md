# Calls that the world lacks held purchases up for ever longer

Found by a model that tested the mends of the SDKs. [One of those](web-build-call-is-refused-after-a-publish.md) caused it.

**How it showed.** A TypeScript client with `frameBudgetMs` was 0.5 s behind, and mixed purchases with calls that the world lacks. A purchase took 7.4 s.

**Cause.** Each such call began to wait for the backlog only when it was next to be sent, so the waits added up.

**Fix.** All pending calls wait at the same time. By reading, Rust's do already.

**Test.** `calls that the schema lacks wait for one backlog together` fails without the fix.
