# A cut lost a new table's events, and nothing said so

Found by a model that tested a studio's releases.

**How it showed.** A publish added an event table while a client's downlink was stalled. The client subscribed to it, made a call and was cut off. It got neither the call's event nor `lacksEvents`.

**Cause.** At [such a cut](cut-loses-the-events-of-a-call-after-a-subscription.md), each SDK asked its old schema whether the change names events.

**Fix.** It also keeps the change's texts, and asks the schema that it has when the answer comes.

**Tests.** `a_change_on_events_that_only_the_next_schema_has_lacks_events_after_a_cut`, and its likes in TypeScript and C#.
