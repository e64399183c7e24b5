# Damage on several disks, and loss that needs consent

## The problem

Start-up kept the log up to the first bad byte and set the rest aside. That is safe while only one disk is damaged. With
one flipped bit on each of three disks, every entry was still whole on two, yet a rolling restart lost 531 to 988 of 1,100
confirmed calls in 10 runs of 16. Each voter answered with its shortened log as if that were all it had ever held. For the
same reason, two empty disks made the world start from a lagging third. And a running voter stopped at its first bad read,
although it had the whole world in memory.

## Options

These were weighed on paper. Only the last was built.

1. **Holes in the log**, as in "Protocol-Aware Recovery for Consensus-Based Storage" (FAST 2018). Each bad entry is
   fetched by its term and index. The paper keeps those identifiers apart from the entries, and our files do not. A lost
   record may also have been an end-at, so the entries on either side of a hole need not belong to one log. It would have
   put a third state for entries into Raft's storage, the feed and the release gate.
2. **Refuse to start after any damage.** Safe, but a single flipped bit would then need an operator.
3. **Pieces.** Damage cuts the log into stretches, each of which the disk once held. The one that continues from the
   checkpoint is the log. The others are treated like a peer's log: when ours holds one of their positions, the rest
   follows. The restart rule's copying does the remaining work, so there is no new message, only one more field in an
   answer. Raft never sees a hole.

The cost of pieces is that a stranded stretch is written a second time. Joining it in the index alone would have put the
entries' segments out of order, on which pruning relies.

## Decisions

- **Two short disks need consent, and one does not.** A commit is on two disks, so after one loss the best log has it. One
  voter that had more than the best log is what an uncommitted tail looks like, and must heal by itself.
- **The claim is on disk.** An empty voter that has copied the survivor looks healthy after its next start. A claim is
  only ever lowered. Raising it to the best log's end would make two healthy voters look short when a power cut takes an
  unsynced tail from their source.
- **A running voter repairs from memory**, with a checkpoint and pruning, and needs no peer. The same cure serves a bad
  segment, a bad checkpoint and a deleted directory. Stopping for a deleted directory would have thrown away the only
  copies left.
- **Nothing is renamed.** A damaged file is pruned like any other, so such files cannot pile up, and a file that was only
  missing for one start is used at the next.
- **Files of two worlds stop the start.** The world's ID was in the metadata of format 1 already, so old files are
  compared too. Choosing one world by a majority of files would have been a guess.
- **An image is checked against its own checksum** before it gets a checkpoint's name, and at start-up. The checksum is a
  sum over rows, so the check keeps no row.

## What went wrong on the way

The last three of these faults made the voters wait for consent although every entry was whole somewhere. None lost a commit.

- The scrub first asked the log's thread for its list of segments. With disks that take 3 s for each turn, commits fell to
  36 of 600 periods, where the test demands over 120. The list is shared now.
- The simulator (1 seed of 500) found that a damaged group at the log's end made the loss "unknown", though its last entry
  was whole.
- It then found (1 of 2,000) that treating a damaged group's whole records as unrelated cut the log at a change of term.
- The cluster's random runs (4 of 1,500) found that new damage to a stranded piece made the voter drop all the rest of it.

An audit with real processes then found four silent losses.

- Until its first 64 MiB, a world has only its founding checkpoint. With the logs of all three voters deleted, it passed
  for a new world and served no rows. Now the founder gives up its claim of a loss before it writes that checkpoint, and
  only a log without such a claim shows a founding.
- Files of format 1 were let through beside two empty disks, so that the stored world of 0.1.0 opened unasked. An upgrade
  with two lost disks then lost a confirmed call. That test now gives consent.
- With the last 8,000 bytes cut off each log, 95 of 300 confirmed calls were gone and `status` was content. A segment now
  records its prepared size, which no crash can reduce.
- Segments of format 1 have no seals, so after an upgrade the last one could be deleted unnoticed. A start now adds them.
  Our first two tries made 0.1.0 start on an upgraded directory and cut its log, since it takes a group with an unknown tag
  for damage before it looks at the version. So the first group after format 1 holds only tags that it knows.

## What remains

- A flipped bit in the last group is still taken for a torn write. Such a voter knows of no loss.
- A bad length in a record costs the rest of its group on that disk. Searching for the next good checksum would also find
  records that a player had put into a row.
- A world's founding has two empty disks too. So a survivor that has a whole log and has never seen an election goes on
  with two empty voters, unasked.
