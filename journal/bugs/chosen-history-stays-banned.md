# The chosen history stayed banned

A model that followed the operator's guide brought a true disk back to a world that had gone on from old copies. It then emptied the other two voters, as the guide says. The true disk never started again.

**Cause.** A disk of another history with the best log was banned, so that it could not hold up the others' restarts. Its process ended at each start, and nothing lifted the ban.

**Fix.** Its voter now keeps running, says in its status what it waits for, and asks the other two what they hold. Those questions name none of its runs, so they disturb nobody, and the others put it out at once.
It takes part again when both are empty or hold its history. Each answer says whether unread files may hold more, which [the first mend](read-error-lifts-a-ban.md) lacked.

A process whose seat another one has still ends, since two must not run with one number. It now looks at the others first.

**Cost.** A field in two messages. A voter of an earlier release lacks it, and so never counts as emptied.

**Test.** `the_chosen_history_serves_whether_the_other_is_given_up_at_once_or_voter_by_voter`.
