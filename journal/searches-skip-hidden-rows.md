# A search never touches a hidden row

**Problem.** A player could [find a hidden value in eight moves](bugs/a-padded-move-tells-a-hidden-value.md). Five mends had hidden the *cost* of passing over
hidden rows, and each time it showed somewhere else. While a player can steer a search onto hidden rows, one of them is the last that fits some limit.

## What was built

Each branch of a rule is split into keys, a flag and a remainder, and each filter carries a *guard* that says which of its conditions those are.

- The player's conditions narrow an index, a chain of the history or a group of topics only if the rule's have left no hidden row in it.
- Committed state keeps copies of indexes that begin with a branch's keys. Emberfall needs none.
- A subquery that does not mention the viewer is a *hint* in the flag. A log of the values that have flipped makes it exact at any recent offset.
- A remainder is tried before anything that the player wrote. Only the columns after `REVEALING` steer past it.

## Where it differs from the plan

| Plan | Built | Why |
| --- | --- | --- |
| The flag is one more key | An index has only the rows that pass it | Hidden rows then take no memory, and constant equalities are plain keys. |
| The attribute names the columns | The rule's text ends with `REVEALING` | No stored format changes, and a change to the list needs the consent that any change to a rule does. |
| A hint is tested by a search | It is looked up in a map of counts | The counts were needed anyway, to tell when a value flips. It made a ban list five times cheaper. |
| A remainder always needs named columns | Not if one index applies all of it | "Since joining" and a window of cells then need no setting. |
| Indexes always steer past a block list | Only if nothing else in the branch mentions the viewer | With `game IN (mine) AND seat NOT IN (mine)`, a new account cannot read what is hidden. |
| Hidden rows are refiled at once | Over 1,024 under one value linger for 10 s | Their watchers fall behind, and each would pass all those rows to read the offset before. This was reasoned, not run. |

The pass over an unindexed table at each ban is gone, since the compared column now has an index. A ban takes 9 rows of work. So 1,000 bans in one commit take 9,000,
where one small view used to take under 2,000.

A small joined table now gives a list of keys, and each is searched as it would be alone. That lets the first ten of 60,000 walk an index for each key.

## What the test of equal work found

It plays two worlds whose hidden rows differ, and compares the counted work after every request, commit and resume. Of 300 seeds, 96 differed at first.

| Cause | Mend |
| --- | --- |
| The order of a move's topics is drawn from the world's checksum | The test fixes the draws. That left 56. |
| A resume from before a permission ended searched today's rows under the lost key. The plan had missed this. | A binding over 5 s old checks whether its rule's rows have changed since, and then treats its keys as a remainder. |
| Chains filed a row by today's hints, and so showed where it had been while hidden | They file it by the hints of its own commit. This was found while the test was being written. |
| Reads in slices tried a partner's later values, and replayed events were looked up by the guess | Both try the rule first. |
| Which columns a hidden write changed decided whether it was looked up | It always is. |

Of seeds 0 to 3,000, only 1366 still differs, by one row of work in a resume. By its trace, a `LIMIT` that keeps its own order fetches a row by its
primary key, and so counts that row's later hidden writes. That shows no value, and was left.
The test compares counts, so it cannot see what a cache or a hash table's size does to real time.

The comparison with SQLite caught one wrong answer on the way: a followed row that took a banned value stayed followed.

The 5 seconds, seed 1366 and four more cases were [mended later](bugs/a-guess-can-still-be-timed.md).

## Work at 600,000 rows

Counted in rows, before and after. There are 100 viewers, 5,000 commits of one row, and a resume across those. Each cell is the worst ratio among four queries:
a channel's latest 50, a whole channel, one author, and a window of cells. "After" also has the one way to read, which accounts for part of the gains.

| Rule | A snapshot | The commits | A resume |
| --- | --- | --- | --- |
| A ban list | 392 to 339 | 130 to 40 | 1,187 to 585 |
| A block list | 3,584 to 3,822 | 4,498 to 3,000 | 1,020 to 783 |
| Game masters | 114 to 103 | 5 to 6 | 735 to 672 |
| A distance, with five columns revealed | 709 to 704 | 1,269 to 1,901 | 770 to 649 |
| Since joining, with three | 673 to 706 | 2,005 to 3,005 | 1,128 to 913 |

Keeping the added indexes is not in these counts, and was not timed.
