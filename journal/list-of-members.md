# One list of members

**Problem.** A world has one voter or three for life, and five mechanisms change who takes part: seats, putting out, standing in, the spare and the sole voter.
One list of members in the log, changed by joint consensus, could replace them and allow five voters. But Raft assumes that no disk goes back, and [random faults miss such rules](consensus.md).
So the design was first modelled, in `tests/members`. **The list is not built.** [Copies, zones and promotion](copies.md) are, and [growth from one voter to three](growing-to-three.md) is built on seats.

## The design

A member is a *voter* or a *copy*. A machine is *unchecked* from its start until it has passed the restart rule. The names in brackets are those of `Flaw`, and each has a search that fails.
A star marks what these models added to the first proposal, or changed in it.

**Changes**

1. A machine goes by the last list in its log. The primary appends "old and new", and then "new" once that is committed (`NoJointList`). It hands over before it leaves.
2. \* A change from at most three voters to more ends only when all old voters have the joint entry (`GrowthLeavesVoterBehind`). Until then, the primary may go back to the old list.
3. \* A checked machine votes even if its own log calls it a copy (`CopiesDoNotVote`). A voter takes a better log from a checked copy (`CopiesKeepTheirLogs`). Without either, a healthy majority can be unable to elect anyone.
4. A standby commits early only where it and the primary are a majority of each list (`AnyTwoCommitEarly`), and never on the word of an earlier run (`OldWordOfSyncCounts`).

**Restarts**

5. For each list at the end of the best log (`RestartByOwnList`), the asker needs `silent + min(unchecked, allowed losses) < majority` (`MajorityOfAnswers`, `OneLossAllowed`).
6. \* The allowed losses are one fewer than a majority. So four voters allow for two, where the proposal said one (`FourAllowOneLoss`).
7. Whoever learns of a restart drops that voter's votes, acknowledgements and answers (`OldPromisesCount`).
8. \* An asker then also drops the answers of all unchecked voters (`DoubtedAnswersAreKept`). Otherwise it can collect three lost disks, though only two were lost at any time.
9. If the best log names one voter, and that one is unchecked, it must hear every machine in its file (`SoleVoterBelievesDisk`). \* So must a copy (`CopyBelievesSoleVoter`).
10. \* A member with an empty or damaged disk must hear every member if a list has two or four voters (`KnownLossAsksNoMore`). This replaces [the guard after a stand-in](bugs/a-disk-lost-after-a-stand-in.md), but lacks its 10 s of grace.

**Forced changes**

11. \* Consent only waives the restart rule where those present are a majority. Forcing a list there loses commits with no disk lost (`ForcedListIsNotJoint`, `ForceShrinksEveryList`).
12. \* Where they are exactly half, they all elect a primary. Its first entry is joint, from the voters who are present to the new list. Until that change ends, a restart needs the dropped voters or consent (`RestartTrustsUnfinishedForce`).
13. \* The absent machines must be fewer than a majority, with copies counted (`ForceIgnoresCopies`). Anything more needs the consent of `accept-loss`.

**Repair.** `Policy` picks the largest list of fit machines, then the one with the fewest in any zone, and then the one with the fewest newcomers. A test tries six machines in all layouts of three zones.
\* A world that wants five never goes below three voters, and an unfit voter is replaced before a list grows past three.

## What it cannot promise

Each of these has a search in which the whole design loses a commit.

| Case | What the promises must say |
| --- | --- |
| Two machines were replaced. One never heard of it, the other is emptied, and the third voter's disk goes back. | A copy's lost disk counts as a lost disk. The old disk alone loses nothing. |
| A disk goes back while a voter that was dropped by force is away. | That voter counts as the lost disk until it has caught up, as today. |
| Two of five disks go back to when those two were the whole list. | Five survive two old disks only if those were never a majority of a list whose other voters missed its end. |
| Two disks go back while five voters become three. | The second loss is no longer covered from the moment when that change begins. No mend was tried. |

## Bounds

These large searches found no loss, and those with changes found no dead end.

| Search | Millions of states |
| --- | --- |
| Three, four and five fixed voters, with four, three and two restarts | 1.0, 6.1, 1.5 |
| One to three and back; three to two and back | 4.3; 3.9 |
| One, three and four to five | 1.8, 3.3, 3.3 |
| Five to four, three and one | 3.3, 1.8, 0.7 |
| A swap, and three to five, with power cuts and old, damaged or empty disks | 1.4, 4.3 |
| Two machines replaced at once, and in turn | 0.7, 2.8 |
| Forced changes among three machines; half of four go on | 3.6; 1.0 |
| Two repairs of three voters; one of five | 1.7; 3.5 |

The last was counted before the limit on losses during a change to three, which only removes states.

Five machines get one election, two lost disks and mostly one change. Three get two elections, two changes and any number of lost disks in turn. Progress means that from every state, some order of steps commits.

The models have no clocks, twins, checkpoints, unsynced writes, joining machines or two histories, and no search has a sixth machine. Elections and restarts are single steps wherever the list changes.
Clause 8 showed only at the largest bound, so larger ones may show more. Five fixed voters were not searched with three restarts.

The checker is stateright. Its `eventually` is unsound where states form cycles, so progress is an invariant that plays a recovery from each state.

**Wrong guesses.** A rule that a primary hands over before it leaves was meant to keep the best log with a voter. It does not, since a copy can receive any entry first, and clause 3 followed.
The first forced change forgot whom it had dropped, and lost a commit in nine steps. The first model of early commits delivered an entry at once, and so missed the need for the challenge that the product already has.

## The order of building

1. Built: copies that never vote, zones in the status, and promotion. Copies are listed in the nodes' files until step 4.
2. Lists in place of triples, with readers for old disks. The rigs and the simulator take a number of voters, and the limits in `changes/faults.rs`.
3. Clauses 4 to 8, still with fixed voters. Replay each search's printed steps as a test of the real voters.
4. Clauses 1, 3 and 9: swaps, and between one voter and three. Delete seats and newcomers.
5. Clauses 10 to 13, and only then the policy, since it makes lists of two. Delete putting out and standing in. First model a new machine that joins such a list, and the 10 s of grace if it is to stay.
6. Clause 2, and five voters. First search six machines.

## Why it stopped there

Steps 2 to 6 were not attempted. Step 2 alone changes every stored roster, incarnation and participation and gives users nothing, and steps 4 and 5 must delete seats, putting out and standing in together with their tests' premises.
Each would need its own 100,000 seeds and an outside attempt to lose a call. What users missed most fitted the seats, so that was built. A world still cannot have five voters, go back to one while it runs, or take a copy that is in no file.

## Taking `Voter` apart

`Voter` had 44 fields, and methods in 24 files that could reach all of them. Now `Membership` owns the contacts, who was heard when, the absences and the offers of seats. `Restart` owns the claim to the seat, the choice of a world, the
other disks' reports and any word of a missing commit. Their methods take the store and return what they have decided, and only `Voter` changes the phase. Commands, promotion and the dispatch of messages are still its own methods.
`Wait` lists every reason that a status can give, with its words. One function, `patience()`, had been used in some seventy places, whose waits now have names in `periods.rs`. `Voter` still has 34 fields, most of them for the disk, the feed and the calls.

The simulator's digest covers every message and its time. It was the same before and after the split on 700 seeds of seven kinds.
