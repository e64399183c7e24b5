# An unread answer had the administrator's summary refused

**Found by** a model that tested [the share for HTTP answers](http-answers-ignore-the-nodes-memory.md), which caused it. No release has it.

**How it showed.** On a voter of 512 MiB, a player left 15 MB unread. A summary that needed 56 MB was refused again and again.

**Cause.** The first long answer had the sole right to pass the share, though it fitted inside.

**Fix.** The largest answer has that right. And a player's slow answer always gives way to an administrator.

**Test.** `answers_keep_to_a_small_nodes_share_but_one_alone_may_be_as_long_as_ever` in `server/node`.
