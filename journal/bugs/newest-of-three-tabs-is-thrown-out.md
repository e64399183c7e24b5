# The newest of three tabs was thrown out

Found by a model that tested the SDKs. One that checked a record of requests met it too, with a tab that had been denied and had reconnected.

**How it showed.** Under the hook for one device, a tab was duplicated twice within a second. The second tab played, and the third was `Denied`.

**Cause.** A client that is evicted twice leaves the shared stream, and its new stream counted as a sign-in. The second tab was already leaving when the third came, so it passed for the latest.

**Fix.** A client that leaves keeps the time of its sign-in, as one does whose stream has expired. The writer then turns it away if its hook would end a later sign-in's session. That deletes a special case in Rust, TypeScript and C#, and needs nothing new of a node.

**Tests.** `a_client_that_leaves_a_shared_stream_does_not_sign_in_again` failed in each SDK before the fix. `only_the_newest_of_three_clients_with_one_save_can_leave_its_stream` covers the writer's part.
