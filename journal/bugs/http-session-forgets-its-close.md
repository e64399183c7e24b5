# A call in a healthy world got `outcome_unknown`

Found by the model that mended [the end of a stream](ended-stream-runs-after-upgrade.md), when `a_stream_alternates_between_nodes_without_a_failed_call` failed once on a loaded machine.

**How it showed.** A worker that took its stream from node to node was told "the session ended", and that its call may have run. That is safe, but needless.

**Cause.** It was found by reading, and the last release has the same code. A node that loses a stream sends its idle session a Close, and drops the channel a moment later. A request that
took the session from the pool in between threw the Close away with the other old news, and saw an open channel. It then saw the channel end without a reason, so it did not try again as it does
when it is superseded.

**Fix.** A session that has heard a Close is not reused. It costs nothing.

**Test.** `an_idle_session_is_over_at_its_close_although_its_channel_is_still_open`.
