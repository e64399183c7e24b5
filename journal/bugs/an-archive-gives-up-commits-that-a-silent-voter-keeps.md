# An archive gave up commits that a silent voter kept

**Found by** a model that checked a record of clients' requests under faults.

**How it showed.** Two voters restarted while the command was away for 14 s, forgot its hold, and pruned. The third was paused for a few seconds just as the command came back. The archive took a gap, and said that the voters no longer had the commits.

**Cause.** Every reader of the past gave a silent voter 3 s. That suits a feed, which can be run again, but an archive's gap is for good.

**Fix.** An archive skips commits only once every voter has said that its log begins too late, or after 15 minutes. It searches afresh every few seconds, so a voter that offered the log and then hung gets another turn.
`--once` does not count that wait as a stall. It would otherwise give up after 30 s at each run, and never get past a voter that is dead.

**Cost.** If a gap is certain and one voter is down, the archive lags for 15 more minutes, during which the others keep their log.

**Two cases that the first fix missed.** An archive that had met damage needs an old image, and still gave a silent voter only 3 s to offer one. It now waits in the same way, if every image on offer is from after its end.
And a tester found that the wait outlasted a first SIGTERM, so that a service manager would kill the command. After a signal the wait now counts as a stall, which ends the command in 30 s.

**Tests.** `an_archive_that_lacks_its_state_waits_for_the_one_voter_that_may_have_an_old_image`, `one_signal_ends_an_archive_that_waits_for_a_silent_voter`, `an_archive_waits_a_quarter_of_an_hour_for_the_one_voter_that_may_have_its_log`, and `under_random_faults_an_archive_claims_only_what_it_has_and_gets_no_gap`.
