# Telling two histories apart

**Problem.** With all disks put back to a snapshot, terms, indexes, offsets and stream IDs all came round again. A running
edge joined the two histories, a client resumed into the wrong one, and a restored world reported a stored request ID as
committed when its holder had never sent it.

| Option | Result |
| --- | --- |
| Log a random ID in each term's first entry | The first plan, and only reasoned about. A voter keeps only terms and indexes in memory, so the IDs would need their own list in the log's index, in checkpoints and in every message that names a position. |
| Have an edge fetch its last entry again and compare the bytes | Only reasoned about. A term's first entry is empty in every history. |
| Put the random bits in the term's number | Chosen. Every comparison of positions then proves the history, and no stored format changes. raft-rs stands in the next term, so we redraw it before its requests for votes leave. |

Two candidates of one round now have different terms, so the higher can depose the lower where it used to lose to it.
The pre-vote and giving way keep that rare; we did not count it.

**Clients** name a term and an offset, and are told of each new term. We looked for a rule that needs nothing of the
client, from what the log says of its stream. Each had a hole: the Welcome that replaces a doubtful cache can be lost, and
a snapshot can keep entries that the erased history dropped in a failover. So a plain `Hello` is replayed to only on a
stream of the latest term, and pays for that with snapshots after a failover.

**Stream IDs** at first jumped by up to 2³⁶ at each term. That took a call's record in the writer's benchmark from 32.4 bytes
to 35.7, with the mark, and broke scripts that took a young world's IDs to be small. A record now holds how many terms ago its
stream was issued, in its kind, and the distance from that term's first ID. It has 32.3 bytes, with the jump as before.

| When a term may skip nothing | Result |
| --- | --- |
| After a record by which the last primary seals its term | Only reasoned about. A snapshot can end at that record. |
| Whenever its primary has followed a live one during its run | Only reasoned about. It may lack commits that two lost disks had, and their streams. |
| After a hand-over that it heard itself, or a founding of an empty world that it saw | Chosen. Neither is on a disk, so no rollback can repeat it. |

The price was that two worlds that were founded empty issued the same first IDs, as in 0.1.0. Only HTTP names a request without its
world, and a test showed a worker's stored ID reported as committed in the next world. So the first stream that a worker asks for now
makes the term skip after all, by a second record of that term. Adding a tag of the world to the IDs that HTTP shows was only reasoned
about: a stream would have two names, and a restored world would need its forebear's tag.

**A wrong guess.** One voter's disk from the erased history, with a later term, was first to be caught by the restart rule,
from the others' answers. Its test showed that its claims to seats had sent both running voters back to recovery before
they answered. So the running voters screen such a disk before they learn anything from it.

That was not enough. The disk stopped, but won at the next restart of the cluster, and replaced a confirmed call. So it is
now shut out on disk. The restart rule also catches it without a primary: two voters that are still in one term, and hold
one entry of it, know that every later primary had that entry. Only the disk's own voter can look for it, so the other two
take nothing from it until it has. Asking for consent whenever it cannot tell was only reasoned about: one old disk beside
a lagging voter looks the same, and must heal by itself.

The simulator puts all disks back in mid-storm. Within 500 seeds it fails if the edge does not compare positions (seed 3
then), or if a client's mark is ignored (seed 3). Its own first failure was its fault: it emptied the one disk whose
snapshot held the last entry.
