# A client that was destroyed stayed online

Found by a model that tested the clients for game engines.

**How it showed.** Of 150 C++ clients that were destroyed while a snapshot came, a few stayed online for the grace period.

**Cause.** Closing a socket with unread bytes resets it. If the node's next write met that reset, it dropped the socket with the Goodbye unread.

**The fix.** After a failed write the node reads the socket to its end, and only then drops it.

**Tests.** `a_clients_last_message_is_read_after_a_write_has_failed` in the node.
