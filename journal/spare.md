# The spare, the clean stop, and going on without a voter

A model that tried the product as an operator found that two healthy voters often did not serve: after a restart during another's maintenance, and after a
power cut from which only two returned. A lost voter also stayed lost until a person replaced it. [Putting a voter out](absent-voter.md) helped only after 30 s.

The options that lost were reasoned about, not built.

## The clean stop

| Option | Verdict |
| --- | --- |
| A voter that stops cleanly is put out at once | Every restart would pass through a time in which the voter is back and cannot stand in. Every cold copy of a disk would have a voter out. |
| A mark of a clean stop on the disk | An old copy of the disk has it too. |
| The second voter to stop shortens the silence to 1 s | Chosen. Safety never rested on the 30 s, so it is one flag in a message that existed. A plain restart waits one round trip. |

## Going on without a voter

`remove-voter` takes the seat away. The new command only leaves the third's answer out of the restart rule, which is plain Raft if both disks are sound. It is kept in
memory, since an old disk would bring a stored consent back. The command goes to each voter, since a message between them could reach a later run.

## The spare

| Question | Options | Choice |
| --- | --- | --- |
| How it follows | The edges' feed has no disk behind it. A learner in raft-rs needs a fourth place in every table of seats. | The restart rule's copying, asking the primary for commits only. The primary sends a third copy of the log. |
| The replaced machine | It could stop, as after `replace-voter`. Then 31 s of maintenance would need a new number, new files and a person, and a StatefulSet could never settle. | It becomes the spare. Seats now go by a round and then by the number. The round fits in numbers that were stored already, so no format changed. |
| Whether it serves | One that did not could never be ready, which stops a rollout. One that claimed to be would get players. | It serves, through the code of a standby. |
| When | At first only a voter that was out lost its seat. But one whose disk hangs still answers, and is never put out. | When the primary has not seen the voter fit for 30 s, while the other standby and the spare are. |
| How many | With two, both replaced machines and one old disk make a whole old world, with no file to say otherwise. | One. Any three of the four then include two present voters. |

No file changes when a seat does, so three old disks could have served an old world beside the machine that took the seat. Voters that all restart now listen for the
fourth for 1 s. If it has a seat they copy its log, and if it is the spare they wait for consent.

## What the model found

`engine/cluster/tests/all/model.rs` tries all 1.2 million states of four machines, two changes of seat and one lost disk. It found two rules that the design lacked:

- A machine may get a seat only once its disk says that it has lost its last one. Otherwise it, an emptied spare and one old disk start the founders' world again.
- A true word from the operator is not enough if it lets in a voter that was out. The absent voter's disk still has that one out, and one more lost disk
  then loses commits. No rule closes that without the absent voter, and `remove-voter` has always had it. The manual now counts that disk as the one that is lost.

A model that tested this ran that case 96 times in the simulated cluster. Nothing was lost while the stand-in could be heard. While it was away, the other two went on without its commits in 48 runs of 64.
On its return it always kept its log, and either the voters reported the erased entries or its process ended and said why. This was [mended later](bugs/a-disk-lost-after-a-stand-in.md), so a rule did exist.

The spare is exempt, like an edge, from the check that a voter serves only with all that was committed before it started. Without that, 3 seeds of 150 fail, each by one record:
the spare goes by the primary's word, and a standby can know of a commit first.

The simulator then found [two](bugs/calls-stall-on-the-spare.md) [stops](bugs/consent-strands-the-partner.md) in 5,500 runs with old and empty disks, and no loss.

The first model had restarts and consent as states of their own, and did not finish in a minute. A machine that is down allows no step that a running one does not, so both went.
