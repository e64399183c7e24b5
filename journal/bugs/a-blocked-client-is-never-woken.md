# A blocked client was never woken

Found by a model that tested with long snapshots. It came with [shared writes](../shared-sending.md#websockets), after 0.3.0.

**How it showed.** A healthy client got nothing for 30 s, and was then closed as `Lagging`: once in the outside check, and once in 150 snapshots of 300,000 rows.

**Cause.** A small frame left a pending write. Larger ones then filled the socket, so the client counted as blocked. It read, and the late write took the refused bytes along. The socket's event then found nothing to flush, so nothing lifted the block.

**Fix.** A pending write leaves refused bytes to the wire's own thread.

**Test.** `a_late_pending_write_leaves_refused_bytes_to_the_wires_own_thread`.
