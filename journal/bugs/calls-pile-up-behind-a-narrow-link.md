# Calls piled up behind a narrow link

A model that tested a commit's way through threads, disks and networks narrowed a standby's link to the primary to a quarter of its edge's calls.
The standby grew by 16 MiB a second until it ran out of memory, and its own players waited over 20 s.

**Cause.** The edge's direct copies committed the calls, so its sessions never slowed down. The standby gave a receipt for each repeat at once, and kept them all.

**Fix.** A standby gives no receipt while 2 MiB of edges' calls wait on it. The edge's window then closes, and its sessions slow down as on any full link.

**Cost.** The edge's calls go at the pace of that link. The edge does not yet leave such a standby for the other one.

**Test.** `a_standby_behind_a_narrow_link_takes_no_more_of_an_edges_calls_than_it_can_pass_on`.
