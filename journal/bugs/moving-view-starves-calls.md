# A view that moved too fast starved its client's calls

Found by a model that tested the mends of the SDKs, with `moving-view-starves-calls`.

**How it showed.** A game replaced a view that scans 40,000 rows 60 times a second, and its node answered 10. From 10 s on no call was sent, refused or failed: 52 of 149 finished.

**Cause.** The mend for [a call that overtook a subscription](call-overtakes-a-subscription-in-the-sdk.md) held every call while any change was unsent, even a later one,
or one on rows. Its journal named that cost, and held that such a client's calls would be late anyway. They are not: a node lets a request pass changes on rows.

**Fix.** In all three SDKs a call waits only for an unsent change that was made before it, and whose text has an event table's name as a word. A change that takes the place
of an earlier one keeps that one's turn. A restored call waits for none. Undoing the mend would have lost those events again.

**Cost.** An SDK does not parse queries, so a column or a string with an event table's name also holds later calls, until that change is sent. It takes over 512 unanswered changes.
A table that the client's schema does not have yet holds none.

**Tests.** `a_call_waits_for_no_change_on_rows_and_for_no_later_one`, and the tests of that name in TypeScript and C#. The tests of the earlier mend asserted that a call waits for a change
on no table. They now use a change on events, with a later change left unsent.
