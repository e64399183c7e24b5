# The guide's steps brought the wrong history back

A model that followed the operator's guide emptied and restarted two voters five seconds apart, to give up their history. The first copied that history from the second.

**Cause.** A running voter decided between two histories even when each was down to one disk.

**Fix.** An empty voter that hears of both copies neither, and waits until the operator has emptied a second disk.

**Cost.** A voter that really loses its disk while a foreign one waits now needs the operator too.

**Tests.** `the_chosen_history_serves_whether_the_other_is_given_up_at_once_or_voter_by_voter` and `the_running_history_goes_on_once_the_other_is_emptied_too`.
