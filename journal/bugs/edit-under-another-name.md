# An edit could be shown under another administrator's name

Script: `edit-under-another-name`, from a model that tested the tools for data. The manual admitted it.

**How it showed.** With mallory's token, an edit that was sent over the WebSocket showed in `changes` as dana's.

**Cause.** Over HTTP the node puts in the token's name. Over the protocol the client does, and nothing compared the two.

**Fix.** An administrator's identity is a hash of the name, and the log has it. `changes` shows the name only if it hashes to that identity, and otherwise `null`. Refusing the edit in the
writer was not chosen: the writer knows nothing of tokens, and logs that are already written would keep their false names.

**Cost.** Such an edit is still made, and is told by its `caller` alone.

**Test.** `a_name_that_is_not_the_tokens_is_not_shown` in `crates/cli/tests/all/edits.rs`. Sent as an `Edit`, which the old code knows, it fails without the fix.
