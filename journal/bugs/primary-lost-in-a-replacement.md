# One failure in a replacement stopped the world for good

Scripts: `primary-lost-in-a-replacement`, found by a model that tested the voters, and `replace-voter-strands-the-world`, by one that tested the
operator's tools. The same change ends a flaw that [absent-voter.md](../absent-voter.md) admitted: the roster's entry could commit on the primary
and the voter that leaves, and so have one lasting copy.

**How it showed.** The primary's disk failed while it replaced a standby that still ran. Both standbys were healthy, and never committed again.
`remove-voter` reported success and did not help, and no backup could be taken. In the second script the other standby had died just before the
command. The leaver stopped as "removed" though no roster was in force, and the world then waited for it.

**Causes.**

- A later primary sent the leaver no entries, and the newcomer had no seat until the entry committed. So the entry needed the dead primary,
  even after that had been removed.
- In a quiet world a dead standby is level, so the command went ahead.
- The first primary did send the leaver the entry. The leaver saw it commit, and stopped before its acknowledgement had left.

**Options.** Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Refuse while the leaver is heard | A leaver that is only cut off returns at any time, so every stuck state stays reachable. It frees no world that is stuck already, and ends planned moves. |
| Let the leaver always count | The roster then has one lasting copy. |
| Put a logged roster in force at an election, or at `remove-voter` | The entry may be stale. The leaver and the failed voter may have gone on without it, and the leaver then holds the only copy of their commits. |
| Withdraw the entry | A standby cannot know whether the dead primary committed it. The primary could, but that would close a gap of one sync, next to the far longer one in which the newcomer catches up. |
| The roster commits on the two that stay, or on the leaver once one of them is removed | Raft still decides whether the entry is stale, and the operator has already accepted one copy. |

**Fix.** The primary first appends an empty entry, which the standby that stays must acknowledge. It syncs the roster before it sends it, and never
sends it to the leaver. If the roster does not commit in about 2 s it steps down, so that `remove-voter` need not wait for the log. The leaver no
longer stops on its own reading of the log, and is told only once two voters have the roster. The status names the voter that is missing.

Writing this down showed one more dead end: a logged removal of one voter, and then `remove-voter` for another, would leave one voter, which can
never fill a seat. The second removal is refused.

**What failed.** With the first version `remove-voter` worked but timed out: it waited for word from the leaver, which the freed entry had just
shut out. The changed timing also failed an unrelated test, and rightly. A checkpoint that began inside a split batch counted that batch's parts as
covered, so the next one came a batch late.

**Cost.** A change of seats holds calls back for about two more syncs. A failure between sending the roster and the newcomer's catching up still
stops the world until that voter is back or removed. Before, the leaver could commit the roster in that time, but the world stopped just the same.

**Tests.** `a_replacement_survives_the_failure_of_any_voter_after_any_message` fails each voter after each message, for good and for a while, and
follows the status. It and the eleven other new tests in `seats.rs` failed before the change. Two random series add load, loss and lost disks, and
passed 2,150 seeds each. A later test cuts the power after each message of a command for a dead voter. A
world that the last release's program had left stuck, with and without `remove-voter`, went on after the upgrade with its data.
