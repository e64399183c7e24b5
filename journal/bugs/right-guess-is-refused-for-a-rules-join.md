# Only a right guess tried the rule's join

Script: `right-guess-is-refused-for-a-rules-join`, found by a model that tested the mends of queries.

**How it showed.** A player read a private 20-bit value with 20 queries, by which were refused. The rule looked that value up and had a join, which hid 10,000 rows under it.

**Cause.** A guess's [verdict](hidden-row-read-through-refusals.md) was the filter's last test, but links are tried after the filter. So each hidden row cost a look-up if the guess was right, and none if it was wrong.

**Fix.** A read now lets a wrong guess's rows as far as the rule's links, and rejects them there. Both do the same work, and no price changed for it. All three ways of reading share this: at once, in an index's order, and in slices.

Moving the verdict out of the filter was considered. Commits and replays match rows with filters in many places, and each that forgot the verdict would show a hidden row. So the filter still rejects,
and only the copy that a read scans with does not.

**Cost.** A wrong guess under such a rule costs what a right one does. The script's 20 queries are now all refused, whatever the value.

**Left.** A commit still tries the rule's join on a changed row only for a right guess. That work is billed only above 1,024 rows for one changed row. I read this and did not try it.

**Test.** `a_wrong_guess_meets_the_rules_join_as_a_right_one_does`. Before, a right guess took 30,048 rows of work and a wrong one 3,048. Now they are equal.
