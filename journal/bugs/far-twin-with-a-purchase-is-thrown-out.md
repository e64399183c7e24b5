# A far client with a shared save and a call was thrown out

Found by a model that tested the mends of sessions.

**How it showed.** The newer of two clients with one save had a round trip of 500 ms, and made a call at once. The older one played on.

**Cause.** The older took the stream back before the call arrived, so the newer could never leave it. After eight evictions the older left, which counted as the latest sign-in.

**The fix.** From its third eviction on, the older client waits its longest delay before it connects.

**Tests.** `the_older_of_two_clients_on_a_stream_gives_the_newer_time_to_leave` in the Rust client.
