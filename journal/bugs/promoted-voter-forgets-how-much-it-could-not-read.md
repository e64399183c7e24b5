# A promoted voter forgot how much it could not read

**Found by** the random promotions with unreadable files, in seeds 162, 243 and 380. It was a known issue.

**How it showed.** One start could read the end of the log, but nothing that names the new world. The next start read everything, and still asked for `accept-loss`.

**Cause.** The first start learned its world from the mark, and always recorded a loss of unknown extent for that. But it had read how far the log went, and no later start can make good an unknown loss.

**Fix.** A known loss that lies past the promotion is kept, as on a voter that was never promoted. Any other is still unknown, since the files may then be from before the promotion.

**What is left.** Seeds 574 and 600 still end in a wait for consent, and were not traced. In 600, two voters of three claim an unknown loss. A staged test gets there too: they join while the promoted copy cannot say whether
its world has begun, so each must take its own disk for an old one. Having them wait for that word would stop the world for good if the damage is lasting.

**Tests.** `a_promoted_voter_needs_no_consent_after_a_start_that_could_read_only_the_end_of_its_log`, and `a_promoted_voter_asks_for_consent_for_as_long_as_it_can_read_only_the_end_of_its_log`.
`voters_that_join_while_the_promoted_one_cannot_read_its_log_need_no_consent` is expected to fail.
