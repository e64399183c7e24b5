# A rolling restart stranded a node, or stopped the world

**Found by** a model that tested the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a change of `peers.tls`, the first voter never served again. | A node that requires TLS hung up on the others' plain dials. | A plain dial that is hung up on is repeated with TLS, which every node accepts. Nothing ever falls back the other way. |
| A voter came back with a `memory_mib` that could not hold the world. | The successor's check knew only the files. | The running node passes the world's size. Settings are refused if they lower the memory, and the world would not fit. |
| With one standby's disk hanging, the other was restarted. | A voter serves though its disk hangs, and the command asked only that. | The two voters that stay must each find both at work. The command waits 20 s for that, since a busy disk may stall for a moment. |

**Cost.** A node with `tls = "off"` and the world's keys now joins nodes that require TLS, over TLS, and they log its first dial. A test that kept it out was split: other keys stay out, and a plain dial is still refused.

**Tests.** `a_rolling_restart_turns_tls_between_the_nodes_on_and_off`, `a_rolling_restart_lowers_a_nodes_memory_only_as_far_as_the_world_fits` and `a_voter_is_restarted_only_while_the_other_two_find_each_other_at_work`.
