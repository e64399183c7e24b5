# A call finished as unknown before the cache showed it

Found by a model that tested the promises about restores and rollbacks.

**How it showed.** A purchase committed, its reply was lost, and the world was restored. The game heard "unknown", looked in its old cache, and bought again.

**Cause.** All three SDKs reported sent calls as soon as their stream was refused.

**Fix.** Such a call keeps its place on the next stream by a cancellation, as a saved and unsent one did already. The second path is deleted. The call keeps its
old ID meanwhile, since a look-up of the cancellation's would say that it never ran.

**Cost.** One cancellation for each such call, and it finishes only when the client is live again.

**Test.** `a_lost_stream_leaves_sent_calls_unknown_and_moves_the_rest_unless_history_is_lost`, and its twins in TypeScript and C#, which had required the wrong
order.
