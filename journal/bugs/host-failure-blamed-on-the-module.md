# A failure of the host was blamed on the module

There is no script. It was left over from the mend that did the same for calls, logins and timers.

**How it showed.** A publish whose compiler was killed, or whose hook or conversion was denied memory, was refused as `BadModule`, which is final.
A primary that could not compile the world's module answered calls with `Failed`, as if the game had panicked.

**Cause.** The compiler's and the migration's errors were plain text.

**Mend.** A compile error says whose it is, and the logic remembers a failure of the host, which the writer asks for when a migration has failed.
All these are refused as `Overloaded`, as a call is that was denied memory. A new kind of refusal could carry the cause, but released clients
could not read it. So the cause goes to the logs.

**Tests.** `a_failure_of_the_host_is_no_verdict_on_a_new_module` and `without_logic` in `crates/writer/tests/all/publishing.rs`. The latter expected `Failed`.
