# In an upgrade, `remove-voter` was refused without a true reason

Found by a model that tested the mends of the voters.

**How it showed.** One voter was dead, and of the two that stayed one ran bb8e745. The status advised `remove-voter`, which failed with "needs
an answer from voter 1, and none came", though that voter ran. `found` on mixed voters failed likewise, or hung.

**Cause.** The [new question](standby-removes-a-working-primary.md) is a message that bb8e745 cannot decode, and the refusal did not tell a
voter that is heard from one that is silent.

**Fix.** If the voter is heard, the refusal says so, and says to upgrade it or else to check its links. Going on without its answer was
rejected on paper: a voter behind a one-way cut looks the same, and it may be the one that still hears the third. `found` and `restore`
refuse at once if the voters that they reach are of both releases, which the status shows by its count of purges.

**Cost.** One more round of statuses before a founding. A mix that includes a voter which the command was not given is not noticed there.

**Tests.** `a_removal_that_a_running_voter_does_not_answer_says_to_upgrade_it`, which failed before, and
`commands_work_in_an_upgrade_or_say_what_to_upgrade`.

Since 0.2.0 no older node shares a cluster with this one, so the tests of commands through such a node are gone.
