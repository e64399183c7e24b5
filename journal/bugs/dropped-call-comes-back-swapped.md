# A call that was dropped and restored took an item as the price

A model that tested the [marks for tuples](older-client-swaps-item-and-price.md) found it.

**How it showed.** A swap of `Offer(ItemId, Gold)` stopped the older clients. The call was dropped, and a rollback restored it. They then sold item 500 for 7 gold.

**Cause.** The marks that were given up stood only in the call's `gone`, and went with it. Tables had the same mistake. Nor was a tuple that came back
compared with the one that was dropped.

**Fix.** The world remembers which marks are orders of one tuple. A drop also links each mark to a hash of its sorted fields, and dates it. A table or
call that is added gives up its tuples' other orders. The plan asks only if the order differs from the one that was dropped last, so a rollback of the drop asks nothing.

**Still open.** A tuple that is swapped while it is dropped, and has a wrapper renamed or moved or a field added too, counts as a new one.

**Cost.** One counter for each swap, and two for each tuple that is dropped.

**Test.** `an_older_client_stays_stopped_when_a_dropped_call_comes_back` and the three after it in `engine/logic/tests/all/unnamed_fields.rs`. One tries every
history of five swaps and drops.
