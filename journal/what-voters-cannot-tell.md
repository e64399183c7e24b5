# What the voters cannot tell

Several losses had been excused because "no node can tell", and then turned out to happen where one could. So a model went through the other excuses again. Each
argument below names two stories that look the same to every voter that can act. They are arguments, and only the named tests were run. A second model later wrote
tests for them, and found three of the losses below to be partly within a voter's knowledge.

## Two healthy voters stand still

**One is down, and another restarts before the first is out.** A runs, B has restarted, and C is silent. In one story B has its own disk. In the other, A was cut off for a moment,
B and C elected a primary and confirmed a call, C died, and B came back with yesterday's disk. A has heard the same in both, and B's disk is a valid one in both. Going on would lose
that call with only one disk lost. A lease would not help, since B may have run on for any time after A last heard it. A mark of a clean stop would be on the old disk too. Only a store that
cannot go back could tell the stories apart, and the product assumes none. `an_old_or_empty_disk_cannot_elect_a_voter_that_lacks_a_commit` plays the second story.

**One is out, and one of the pair is lost.** A runs, C is back, and B is silent. B's disk says that C is out, so B may restart on A's word alone. If A and C committed without B, and A's
disk then went back to the time of the pair, A and B would go on without that commit, again with one disk lost. So B must first record that it needs C, and B is not there.
`a_voter_that_is_out_commits_nothing_with_one_of_the_pair_alone` holds this. Never putting a voter out would trade this wait for the first one, without its end after 30 s.

Both stay. `remove-voter` is the operator's word for which story is true. The manual had said that two healthy voters are enough, and now says when they are.

## Losses

| Case | Verdict |
| --- | --- |
| A twin starts while the holder is unheard | The others cannot tell a silent holder from a dead one. But the holder can tell afterwards, and [now does](bugs/displaced-holder-is-told-to-empty-its-disk.md). If it is heard before the restarts end, the voters can tell too, and [now wait](bugs/voters-go-on-without-a-commit-they-heard-of.md). |
| All disks go back | Every voter is in a state that it once had after a power cut. Edges, backups and clients can tell, and stop or start afresh. The voters cannot wait for their word, since none of them need exist. They could heed an edge that happens to call before the election, and do so [if one voter has kept running](bugs/voters-go-on-without-a-commit-they-heard-of.md). After all have restarted they do so only [beside a disk that has lost data](bugs/restarted-voters-ignore-an-edge.md), and that is a choice: `edge-outlives-rollback` requires that they serve unasked beside such an edge. They then reported the loss, and [now wait for consent](bugs/old-pair-ignores-the-edge-after-a-failover.md). `an_edge_stops_rather_than_join_two_histories` holds what the edge does. |
| `remove-voter` or `accept-loss` gives up calls | Both need `--accept-risk`, and `after_two_lost_disks_an_operator_can_go_on_from_the_survivor` holds the wait before it. What a node can get wrong is the advice, and one such case is [mended](bugs/upgraded-voter-passes-for-a-newcomer.md). |
| A very old disk and configuration join two replaced machines | Those three disks and their configurations are a whole cluster of an earlier day, so this is all disks going back. A successor that reaches voter 3 passes on the roster, but that came too late and [did not stop the other two](bugs/replaced-pair-serves-an-old-world.md). It now does. |
| 0.1.0 lost a last segment, or ended a backup early | The files are those of a shorter log, byte for byte. One such disk is mended by the restart rule, as any old one is. |
| The old cluster still runs after a restore | A new voter that the old ones call can tell, and [now refuses](bugs/restore-beside-a-world-that-calls.md). Otherwise the new voters know no address of the old ones, and a restore beside a running world is how a backup is tried out. The worlds have different ids, neither loses a call of its own, and an SDK that changes between them is told. |

A later reading checked the two cases of three old disks again, and found no mend that needs nothing outside the voters. A wall clock cannot tell old disks from a long power cut.
A machine's own marks, such as a file's inode, go back with a snapshot of the volume, and change when a sound disk is moved. Waiting for every edge would let one retired edge stop each cold start,
and the old disks need not know today's edges. Replaced machines with old files are the same case: the three are exactly as they were after a power cut before the first replacement, and know no successor's address.
What is left is consent at every cold start, or a witness that never goes back.

## Two that were no loss

**A late rejection in raft-rs 0.7.0** moves the next entry to send below what the standby has acknowledged. `a_late_rejection_takes_back_no_commit_and_costs_one_answer` reproduces it: the commit index
stays, and the standby's next acknowledgement ends it. No promise breaks, so the library is left as it is.

**A roster on the primary and the leaver alone** was ended by [the mend of replacements](bugs/primary-lost-in-a-replacement.md), and `a_roster_does_not_commit_on_the_voter_that_leaves` holds that. The leaver
counts only after `remove-voter`, whose operator has accepted one copy.

## A second look at the waits

A model that read the known issues disputed some of these verdicts, and another tried them.

| Case | Verdict |
| --- | --- |
| Consent after a read error that has passed | The node could tell. [Mended](bugs/read-error-that-has-passed-needs-consent.md). |
| A newcomer fails while a world grows | The others could tell. [Mended](bugs/growing-world-waits-for-a-newcomer.md). |
| The third is lost just as a voter returns | It stays, by the second argument above. Both of the pair must record that they need the third before it may commit, and one can be lost before it has. A quicker return would only shorten that moment. The status [now promises nothing](bugs/status-promises-survival-in-vain.md) until it is over, which `a_voter_that_returns_counts_only_once_it_could_stand_in_for_either_other` holds. The simulator's seed 35004575 ended in this state, though it was not traced. |
| One of the pair has a full disk when the third returns | The same record cannot be written. Room that is kept for it would mend that, and was not tried. |

## A third look

Another model went through the waits that were left, and two disputed limits. These are arguments, but for the mends.

| Case | Verdict |
| --- | --- |
| A read error at a start, with or without a voter that is out | The node could tell. [Mended](bugs/voter-waits-after-a-read-error-has-passed.md). |
| The second consent | The disks could record it. [Mended](bugs/voters-ask-twice-for-one-consent.md). |
| The third is lost just as a voter returns | It stays. The lost voter's disk says that the returning one is out, and so it may later go on with the survivor's disk alone. If that disk has gone back by then, the two lose what the survivor and the returning voter committed. Only forbidding every restart of a pair without the third would make it safe, and that stops more worlds. |
| SIGTERM beside a silent third | It stays. The disks say "out" and "leaving" both when nothing has happened since, and when the first has committed with the third and was then put back. `a_voter_that_was_silent_for_a_whole_clean_stop_goes_on_with_the_third` plays the second story on the same disks. Had the stopped voter stored "out", a running world would wait instead. |
| A voter that is far behind, after terms were forgotten | It stays. The releases that forgot the terms left nothing that tells its history from an erased one. |
| The last 0.2 s of the third's entries could be set aside and reported | The limit stays. Its disk holds entries that it does not know to be committed, and a later primary replaces them. A standby is in just that state whenever a primary loses power between sending an entry and syncing it. A report would be a false alarm at many ordinary failovers, and waiting would take a voter out at each. |
| A new world could begin its streams above those that earlier releases gave to HTTP | The objection is right, and the limit is a choice. It [was tried](bugs/empty-world-reissues-a-request-id.md), and lengthens every stream's ID. IDs of later releases are above the bound already. It was not tried again. |
| `finish-upgrade` and a node that goes back at that moment | No check can tell that from going back a moment later, which stops the node by design and harms nothing. The guide now says so. |
| `purge` after two promotions, with the files from before both | A restarted node cannot know that the lost machines had seats in between, since its roster names earlier worlds and not their voters. Its file lists them as copies, and they would become copies if they were emptied. So `purge` is right to ask for them, and now says that the files are outdated. |
| `promote` chooses a full disk among level copies | It had already been mended, and prefers one with room. |

## Two waits, tried

A fourth model built the mends that had only been argued against, and ran `a_pair_loses_nothing_to_an_old_disk_after_one_of_them_has_missed_the_thirds_return` on each. That test puts one disk back, which the promises allow.

| Attempt | The waits | That test |
| --- | --- | --- |
| One of the pair lets the third in alone, once its partner is silent | Both ended: the one after a loss, and the one beside a full disk. | The pair served without a commit. |
| A voter whose disk is full agrees to the return before that is synced | The wait beside a full disk ended. | The pair served without a commit. |

So the first wait cannot be mended. The second needs a write where no byte is free. A file's name could carry it, but a third that has restarted also needs its claim synced, so that would mend only a return after a cut link.
The rest needs room in each segment that only metadata may use, and metadata that overtakes waiting entries. That changes what a sync means, and was not built.

A standby whose own disk is full was not tried again. It needs all its files, so it can only [keep a reserve](disk-reserve.md) or [give up a copy](bugs/standby-without-a-checkpoint-looks-healthy.md), and both have failed.
