# A waiting query missed the events of a later call

**Found by** a model that tested the admitted bugs at a7d56ffb.

**How it showed.** A subscription waited behind slow queries while a publish turned its table into one of events. A later call's event never came.

**Cause.** Whether calls must wait for a subscription was judged only when it arrived.

**Fix.** When a publish drops a table of rows or makes it one of events, later calls wait for all the changes of queries that are then unanswered.

A call that the node passed on just before it heard of the publish can still run ahead of the subscription. So if a change that asked for no events when it came
turns out to ask for some, a snapshot with the mark follows its answer. Making calls wait for every change would slow all games.

**Tests.** `a_call_waits_for_a_query_whose_table_becomes_one_of_events_before_its_turn` and the one after it, in `engine/sessions`.
