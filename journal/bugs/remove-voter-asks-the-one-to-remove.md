# `remove-voter` asked the voter that was to go

A model that tested the operator's tools found it with `remove-voter-asks-the-one-to-remove`. Voter 3 answered HTTP but had no link to its peers, and the world waited
for it. The status advised its removal, and the command failed every time with "voter 3 is not another voter of this world".

**Cause.** The command went to the voter with the highest term, and among equals to the last in the list, whichever that was.

**Fix.** It chooses among the others. `replace-voter` and `hand-over` go to the primary, which a voter without links is not. I tried nothing else, and it costs nothing.

**Test.** `a_removal_is_not_sent_to_the_voter_that_is_to_go`, which failed before.
