# HTTP answers ignored the node's memory

**Found by** a model that read the code while it mended the shares of memory.

**How it showed.** 100 players left answers of 15 MB unread, and a voter of 512 MiB took 811. It now takes 426.

**Cause.** Answers could take 256 MiB on any node, on top of all shares.

**Fix.** They get a quarter of the clients' memory, which the session threads give up. The largest answer may pass that, so the limit of 64 MiB holds on a small node too. A text is now kept in pieces, since one buffer needed 2.5 times its length to grow.

**Cost.** A node of under 2 GiB sends fewer large answers at once.

**Test.** `answers_keep_to_a_small_nodes_share_but_one_alone_may_be_as_long_as_ever` in `server/node`.
