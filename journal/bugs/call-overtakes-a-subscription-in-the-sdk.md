# An SDK sent a call ahead of an earlier subscription

A model that tested the clients found it.

**How it showed.** With 520 changes of queries unanswered, a player subscribed to events and made a call. The call ran first, and its 2 events never came. With 500 they did.

**Cause.** An SDK lets 512 changes, or 512 KiB of them, wait for answers. With no room for the next, all three SDKs went on to the calls.

**Mend.** No request is sent while a change is unsent. Questions and acknowledgements still are.

**Cost.** Calls also wait for unsent changes that were made after them, and for those that watch no events. So a client that stays over 512 changes ahead of its node gets no call through until it slows down.
Holding a call only for earlier changes would need an order across both queues, through collapses and restored saves, and such a client's calls would still be later and later. I did not build that.

**Tests.** `a_call_waits_behind_a_change_that_the_node_has_no_room_for`, and the tests of that name in TypeScript and C#. Each failed without the mend.
