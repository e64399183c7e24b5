# A caller who hung up left a drain half undone

Script: `hung-up-undo-half-drains`, from a model that tested the specifications.

**How it showed.** The status said that the node was not draining, but 3 to 6 of 8 new sessions were told that it was.

**Cause.** The handler set the flag, and then told each session thread and waited for it in turn. The HTTP library drops a handler whose connection has ended.

**Fix.** All threads are told before the first wait, under the flag's lock, so two requests at once cannot mix either. A node that is leaving stays draining. It costs nothing.

**Test.** `a_drain_is_undone_whole_for_a_caller_who_hangs_up`.
