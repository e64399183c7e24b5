# Five seeds of the test of two histories differed

**Found by** that test, run over some 6,000 seeds during the mend of `resume-reads-a-hidden-rows-value`. Its two worlds differ only in what a player may not see.

| Seeds | What differed | Cause | Fix |
| --- | --- | --- | --- |
| 2338, 3287 | A resume | Not traced by themselves. They passed once the forecast was gone. | [Replays in slices](../replays-in-slices.md) |
| 5387 | A bill, by one row | From reading: a change to a rule's private rows shifts the view, and a shifted view was billed for copying the written rows that it would have got anyway. The seed passed once that was mended. | A shift by permissions alone costs only time. |
| 3787, 4061 | A refusal for over 4,096 keys, and a bill for each written row | The rule was `NOT IN`, on an optional byte with a hash index. One excluded value also rules out NULL, which made the column a range, and that was listed as 255 keys. | A column of which a rule only excludes values is not listed. |

I first took 3787 for four excluded values that cut five ranges, which the manual admits. Printing the private rows showed that there was one.

I also tried leaving the commit's own rows out of every move's bill. The test of two audiences then failed at seed 182, since another player's join decides which rows those are.

**Cost.** Such a rule no longer uses that hash index to skip the NULLs, as it never did while it excluded nothing. Rows that a change of permissions moves no longer
count toward suspending a query. They leave its player behind instead.

**Test.** `histories_that_once_differed_do_not`, in the views.
