# Two old disks ignored the voter that had everything

The manual listed it as a case that no node can tell. A model that tested the known bugs showed otherwise, with
`old-pair-ignores-the-running-third`.

**How it showed.** Two voters went back to disks from a time when the third was out. The third ran and had answered, yet they served gold 1
where 100 was confirmed. The third then stopped, and at its next start copied their log over the last good one.

**Causes.** The restart rule preferred the pair's word and dropped the third's answer. And a disk recorded only the first commit of each
term, so after a restart the third took its later ones for an uncommitted tail.

**The pair** now uses the full rule if the third's log ends later than both of theirs, which cannot be so for a voter that is really out.
Using it after any answer was rejected on paper: a third that answered one of them and died would have left the other waiting for it. Two
that restart together listen for 1 s, which is five times the longest pause between dials, and for 3 s if the third is heard.

**The third** keeps its latest commit as one more landmark, which needs no new format. That goes with a sync about every 0.2 s, and gets its own
when the log has rested for 0.2 s and four syncs' time. One check, `Store::is_contradicted_by`, then guards entries and checkpoints, whether
from a primary or in a copy. The old check looked only at the position before a primary's entries, and not at checkpoints.

A running voter that meets such a primary goes back to the restart rule, which names the fork. A lasting ban was proposed, but if the third wins
an election it is the pair that meets the conflict, and their newer commits would be banned for good. While two disks report a loss, the
rule used to ignore forks; it now holds up a voter whose own commits the best log lacks.

**Cost.** Two voters that restart together without the third take 1 s longer. The metadata, up to about 1 KiB, is written five times a second
under load ([since made smaller](quiet-world-outgrows-its-log-bound.md)), and each quiet spell begins with one more sync.

**What remains.** If the third cannot be reached, the pair goes on. Commits of the last 0.2 s before a voter died are not on its record.

**Tests.** `two_old_disks_that_have_the_third_voter_out_listen_to_it_if_it_runs`,
`a_voter_keeps_the_commits_that_two_old_disks_have_gone_on_without` and `a_voter_keeps_its_commits_while_the_others_wait_for_consent_to_a_loss`.

## In 0.2.0

If the third could not be reached, the pair also ignored a running edge that had their lost commits. They now heed it, and wait for the third or for `remove-voter` and `accept-loss`:
`two_old_disks_that_cannot_reach_the_third_voter_heed_an_edge`.

With no edge in reach either, all that the pair hears and holds is what it would after a power cut with the third dead. Waiting there would stop every such world.

At first they heeded an edge whenever their disks had the third out, and 2 of 3,000 simulator seeds waited for good after a rollback of all disks. In one the third had answered, which is mended. In the other it started
3 s after the pair, which is the very case above. The simulator's operator now gives consent there.
