# Readers of the past skipped history that the voters held

Scripts: `feed-gives-up-changes-it-could-have`, `history-lost-behind-a-far-voter`. Found by two models, which tested the tools for data and the operator's tools.

**How it showed.** A paused `changes --after 288` advised starting at 563, although the same command then got all changes. With one voter 220 ms away,
`backup --keep-history` had a gap at every try, just where the accident lay.

**Cause.** After its first image, the reader behaved as any edge does. It gave other voters 200 ms to offer the log, and then took the newest
checkpoint. That is right for an edge whose players wait.

| Option | Result |
| --- | --- |
| Wait longer before taking a checkpoint | Only reasoned about. It helps the far voter, and still takes the newest. |
| Have the command start again after a gap | Only reasoned about. Four commands would each need it, and it would meet the far voter again. |
| Keep the wish for the past, and use one search for the first image and for later ones | Chosen: `crates/cluster/src/edge/past.rs`. |

The search hears all three voters, or waits 3 s. It follows any voter that has the next entry, even one that is cut off from the others. Such a voter gets
one try, since its disk may hang. Only then does it load the oldest checkpoint past its own log, so it never goes back. The waits are counted in rounds
of questions, so a pause of the command does not use them up. `backup --follow` wants the past too, once it has its first image.

**A mistake on the way.** The first version took an edge without a state for a new one. But an edge also has none after a later image has broken off. It then loaded a
stale voter's checkpoint from before what it had delivered, which the commands would have reported as disks put back. The search now goes by what was delivered.

**Cost.** While a voter is down, these commands start after 3 s instead of 1 s. A followed backup that falls behind has more log to catch up on, and a smaller gap.

**Tests.** The three that begin with `a_reader_of_the_past`, in `crates/cluster/tests/all/backups.rs`.
