# An SDK sent a call ahead of an earlier subscription

A model that tested the clients found it.

**How it showed.** With 520 changes of queries unanswered, a player subscribed to events and made a call. The call ran first, and its 2 events never came. With 500 they did.

**Cause.** An SDK lets 512 changes, or 512 KiB of them, wait for answers. With no room for the next, all three SDKs went on to the calls.

**Mend.** At first no request was sent while any change was unsent, which [starved calls](moving-view-starves-calls.md). Now a request waits only for
earlier changes that name an event table. Questions and acknowledgements do not wait.

**Tests.** `a_call_waits_behind_a_change_on_events_that_the_node_has_no_room_for`, and the tests of that name in TypeScript and C#. Each failed without the mend.
