# After `accept-loss`, the voters waited for it again

Found by a model that tested the voters, with `accept-loss-never-ends-with-two-edges` (3 of 3 runs) and `accept-loss-succeeds-and-the-world-waits-again` (6 of 7). Both came with
[heeding edges](voters-go-on-without-a-commit-they-heard-of.md), and no release had them.

**How it showed.** After a true loss, two edges ran whose logs ended in different terms. After each of six commands the voters waited again, for entry 38 and entry 25 in turn, until the edges were stopped.
In the second script the command ended with 0, and then the third voter first heeded an edge and stopped the world once more.

**Cause.** The operator gives up everything past the best log. But a voter took that as consent to losing one commit, the last that it had heard of, and a voter that did not wait never learned of the consent.

**Fix.** A voter that is given `accept-loss` keeps a waiver: where the best log ends, and the term. It heeds no word of a commit past that end, and passes the waiver on in its answers. Another voter takes it
from the holder of a seat, unless it is in a later term or has committed past that end. The waiver ends as soon as the voter knows of a commit past that end from its own log or a seated voter's answer, or of one of a later term from a heartbeat.
From then on the new history contradicts the old word.

A waiver silences only word. A voter whose own disk has lost entries still says so, and still needs its own consent if a second one has too.

**Options that I only thought through.**
- A set of all commits that were given up would need one command for each edge that turns up, and would do nothing for the second script.
- Giving up all terms up to the voters' own would miss the lost terms that are later than theirs, as after two disks have gone back.
- A waiver on disk would outlast a restart, but would also come back with an old disk, and silence word of a later loss. After a restart no edge is heeded before the voter has served, so it gains little.

**What failed.** My first version did not end the waiver on an answer. Reading it, I saw that a voter that hears only the other standby would have ignored the new history's commits. The test for that came next.

**Left.** A voter that is cut off from both others between the consent and the next commit keeps its waiver. If those two then commit and both go back to older disks, it ignores an edge that says so. That edge looks just like one
with the commits that were given up. That was [since mended](histories-were-compared-over-32-terms.md).

**Cost.** About 20 bytes in each answer between the consent and the next commit. Voters of the last release ignore them.

**Tests.** `one_consent_gives_up_the_commits_of_all_edges` and `consent_holds_for_a_voter_that_did_not_wait_for_it` failed before. `consent_to_one_loss_does_not_cover_the_next` and
`consent_does_not_cover_a_later_commit_that_a_voter_has_only_heard_of` hold the other side: with any of the three ways to end a waiver taken out, one of them failed.
