# Subscriptions within the limits killed a node

**Found by** a model that tested the system under stress at a7d56ffb.

**How it showed.** 30 players each watched 8,000 keys on each of 16 connections. A voter of an empty world with 1 GiB ran out of memory, having refused nobody.

**Cause.** Each connection had a limit, and nothing bounded their sum.

**Fix.** The views count all topics, plans and queries, each shared one once, against a quarter of what the world leaves. They are asked after every slice and commit, and
a commit moves no more views once its topics alone take the share. Past it, the largest connection of the largest player is closed as `OverLimit`. Players within the
same power of two count as equal, and the newest goes, before it gets a snapshot. Otherwise each who came back would push out another.

Summing what each connection counts for its own limit would refuse a crowd whose queries are all the same. Suspending queries would leave their texts, up to a megabyte a connection.

**Cost.** An addition for each topic that is held or released, and a pass over a connection's queries after each of its slices. Session threads lose what subscriptions take.
The count is 1.3 to 4.6 times what the allocator hands out.

That sum later [located a cloaked player](over-limit-locates-a-cloaked-player.md).

**Tests.** `subscriptions_keep_to_their_share_of_memory_at_the_cost_of_the_largest` in `engine/sessions`, and `engine/views/tests/subscription_memory.rs`.
