# Who has to prove that two logs are one history

**Problem.** A voter refused another's checkpoint only if it could prove a fork. Three mends each added a proof, and each had a horizon:
[landmarks](bugs/histories-were-compared-over-32-terms.md), [runs](bugs/forgotten-terms-beat-a-running-voter.md) and
[the world's list of terms](bugs/forgotten-terms-beat-a-restarted-voter.md). Two tests that were expected to fail showed confirmed calls going in silence beyond them.

| Option | Outcome |
| --- | --- |
| A fourth proof, by the two worlds' offsets | Not built. A voter would have to load its world before it answers, and the list still ends at 1,024 terms. |
| The best log must prove that it has each disk's last commit | Chosen. The proofs by runs and by the list are deleted. |

`Landmarks::prove` is the one test. `Checkpoints::receive` applies it to every checkpoint from a peer, and `Fork::find` to every disk. Doubt makes
voters wait, but only a contradiction bans a disk.

**What it needed.** An answer named the landmarks around the asker's commit alone. A voter with an empty disk could then never clear a third that
was 300 terms behind, and would have waited for good if that one was running and out. I saw that by reading. A query now names the last commit of each voter.

**Price.** Both cases need disks that an earlier release made forget terms.

- A voter that was merely away for longer than those disks remember needs its disk emptied. So the voters must be level before the upgrade.
- A running voter cannot tell that such disks' commits are foreign. Once the right disks are back, it asks for `accept-loss`. I had not foreseen that, and
  `two_erased_disks_that_have_forgotten_terms_do_not_outvote_a_running_voter` showed it. Dropping that word would bring a silent loss back.

**Tried.** The stored worlds of 0.1.0 and bb8e745 open. Three real voters of afed090d went through 40 hand-overs, and served 0.4 s after all were started with this version.
