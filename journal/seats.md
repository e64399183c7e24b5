# One process in each seat, and seats through the log

## The problem

Two scripts each lost a confirmed call with default settings. In one, a second machine ran with a voter's number: both
were accepted, so Raft counted two disks as one. In the other, `replace-voter` was given to a primary that had just been
cut off. It adopted the new roster alone, and the others merged it later, which shut out the only surviving copy of a commit.

The alternatives below were reasoned about, not built.

## Twins

- **The last to start holds the seat.** Twins that reach the two other voters in opposite orders would both pass.
- **An incarnation inside the roster.** The roster is stored in every checkpoint, and an answer waits until it is synced.
  So every restart would have needed a sync on both other voters, and one hung disk would have blocked it. Incarnations
  are kept apart, and one synced copy is enough: to forget a claim on both needs a second lost disk.
- **Refusing the link in the handshake.** The simulators would not have covered it. The handshake only tells runs apart, so
  that twins do not break each other's connections, and each message between voters carries all three incarnations. They
  must name the receiver too: a shut-out standby that was still sent entries would take them for durable.
- **Stopping whoever is superseded, or waits too long.** A late message from a dead run would then ban a healthy disk for
  good. A process now stops only on an echo of its own nonce by another, which proves that both are running.

The first version let any holder echo. A twin with an empty disk could then displace a paused voter, and have the good disk
banned before it had copied anything. Now only a holder that has passed the restart rule echoes.

A restart costs two more round trips and one sync on a peer. With simulated 1 ms syncs, a standby is back in Raft within
15 ms of a kill, and 40 ms of a power cut. There is one new wait: of two voters that restart together, neither finishes until
both reach the third, since an unclaimed run may be a twin, and its answer does not count.

## Rosters

- **An ordinary entry.** It can commit on the primary and the voter that leaves, as can the calls around it. Those would then
  have one copy.
- **Refusing the leaver from the moment that the entry is held.** A voter with an uncommitted entry would refuse the only
  primary that could remove that entry, and a start would have to read the log for such entries.
- **A barrier**, which was chosen. Proposals wait while the other voter that stays gets level and the entry commits. That
  takes under 30 ms in the simulated cluster. The entry holds a whole roster, so the same path empties a seat.

Voters still pass rosters on outside the log, but only those that are in force. That is how a replaced machine, an edge and
a voter that starts from a checkpoint learn of them.

## Checksums

An entry that asks for a checksum would keep an idle log growing. Nodes instead take one wherever the index passes a multiple
of 32, and where the log ends. A node stops only if two voters agree against it, so at most one voter ever does: three that
all differ would otherwise end the world with nothing to repair it from.

## What the tests found

The random runs of a late replacement stopped in 17 of about 460 seeds, each time waiting for an operator's consent: the
newcomer's empty disk and a wiped one are two lost disks. The runs now give that consent, and still check that no record was
lost. All 1,850 seeds from 150 then passed.

Each mend was then taken out again:

| Taken out | Of 150 random runs of `cluster` | Of 2,000 simulator seeds | Scenarios of `cluster` |
| --- | --- | --- | --- |
| Claims altogether | all 38 with a twin fail | 2 fail | 8 fail |
| Only the refusal of messages from or for an earlier incarnation | none | none | 2 fail |
| The barrier and the entry: the primary adopts a roster alone | 6 of the 37 with a late replacement fail | not run | 4 fail |

Random faults miss the second, because a displaced holder nearly always hears of it with the next message, and steps back.
