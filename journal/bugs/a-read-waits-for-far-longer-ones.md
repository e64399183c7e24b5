# A read waited for the end of far longer ones

Found by a model that tested [the one way to read](../one-way-to-read.md).

**How it showed.** Four players each asked a join that passes 25,000 partners for each of 200,000 rows. A bystander's read of 0.4 s then had no answer after 12 s, when the trial ended.
Beside 60 players whose views could not keep up, a player whose moves took 40 ms had outcomes after up to 9 s, and three snapshots.

**Cause.** A node works on four jobs of a line at a time, and had one line for the first 100 ms and one for all the rest. That was enough while a limit on work ended most long reads.
Without it, four jobs hold the second line for as long as the history lasts, and each job in the first costs all behind it 100 ms.

**Fix.** A job now moves on to another line after 10 ms, 100 ms, 1 s and 10 s. The slow lines take turns, so that commits wait no longer than they did.
Two other ways were only reasoned about. Sending a job to the back whenever its time has doubled makes a newcomer wait for as long as the others have run.
Ordering a line by its players' recent time puts a walker behind every newcomer in a wave of logins.

**Cost.** A job that moves on to a full line begins again, now up to four times. Up to 20 reads hold rows at once, where 8 did.
A read still waits for others of its own length, and those of over 10 s for each other's end. So the bystander now has its answer after 3.6 s, but the walker beside the 60 still waited up to 7 s.

**Tests.** In the sessions' `long_reads.rs`: `a_slow_read_does_not_wait_for_the_end_of_far_slower_ones` and `a_short_read_waits_little_for_a_crowd_of_slow_ones`.

## A slow view waited for a crowd that never catches up

**Cause.** A line serves its first four jobs until they end or move on, and a job that never catches up stays for all that the line allows, or until its 5 s are over.
The walker's move of 20 ms needs the first two lines. Each of the 60 may take 100 ms there before it, which makes 6 s. By then the walker is given up on too, and waits for a snapshot behind theirs.
It never gets better, since `line_up` starts every job at no time used, so each of the 60 is a newcomer again after its snapshot.

**The trial.** 6e4525c4 carried a viewer's time across its snapshots, and e539ac41 took that out again. In one run on real nodes the walker's outcomes took up to 5.8 s for the first 14 s, and then 90 to 410 ms.
It failed a test of 11 s with such a crowd. It mends only the repeats: a crowd that has just come has used no time yet.

**Test.** `a_slow_view_gets_its_part_beside_a_crowd_that_never_catches_up` is in the sessions' `stalls.rs`. It slows the machine down, and has only the crowd's first 5 s, in the first line.

| One move's outcome | Alone | Beside 3 | Beside 12 |
| --- | --- | --- | --- |
| Before | 200 ms | 650 ms | 4,250 ms |
| With the trial | 200 ms | 650 ms | 4,250 ms |
| With 64 jobs under way in a line | 200 ms | 650 ms | 2,100 ms |

**Mend.** After each commit, a job goes to the back of its line unless it has gained on the commits since it came under way. Sending all of them back would make every replay
of a storm end late together. The trial is back in too, so that a crowd which stays sinks to the slow lines.

Reads of over 10 s had no line to move on to, so four endless ones held the last for good. There a job now gives its place to one that has had under half its time, and begins again later.
