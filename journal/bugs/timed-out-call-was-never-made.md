# A blocking call timed out without having been made

Found by a model that tested the Rust and TypeScript SDKs.

**How it showed.** With over 16 KiB of updates waiting and a paused node, `Connection::call` gave `TimedOut`, which means that the call is pending. None was, so
a program that obeyed the manual lost it.

**Cause.** Before it makes the call, `catch_up` waits for a look-up of its own, and passed that one's timeout on.

**Fix.** That timeout is now `Error::NotMade`. Queuing the call first was rejected, since it would be encoded by the old schema, which `catch_up` exists to
prevent. C# reads ahead after it has queued the call, and TypeScript has no timeout.

**Cost.** `Error` has one more variant.

**Test.** `a_call_that_runs_out_of_time_behind_many_updates_is_pending_or_says_that_it_was_not_made` in the conformance runner.
