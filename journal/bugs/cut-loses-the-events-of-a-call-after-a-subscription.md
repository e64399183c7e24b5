# A cut lost the events of a call behind a subscription, and nothing said so

Found by a model that tested the mends of the SDKs, with `cut-loses-the-events-of-a-call-after-a-subscription`.

**How it showed.** A player subscribed to events and called at once. The connection broke before the answers came. The call had committed, and none of its 2 events came, in any SDK.

**Cause.** A client resumes with the queries that have been answered, and sends the other changes again. So the subscription took effect after the call.

| Option | Trouble |
| --- | --- |
| Hold a call until such a change is answered | The events would come. But calls would wait a round trip after each move of a view with events, and for [any query with such a word](event-name-in-a-list-freezes-calls.md), since an SDK does not parse |
| Resume with the change as if it stood | The client does not know whether, or at which offset, the node took it |
| Tell the game, as for a snapshot | Built |

**Fix.** If a connection ends with calls pending, each change that it left unanswered and that names an event table is noted. The update that answers it has `lacks_events` set.
**The events still do not come.** The mark may also be set when none is missing.

The first mend also marked a change when every pending call was from before it, as another model showed with `events-mark-for-an-earlier-call`.
Now only the changes from before the newest pending call are noted.

**Tests.** `a_call_from_before_a_change_on_events_does_not_mark_it`, `a_change_on_events_that_a_call_may_have_overtaken_across_a_cut_lacks_events`, and its likes in TypeScript and C#.
