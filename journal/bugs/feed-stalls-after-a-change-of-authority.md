# A feed stalled after a change of authority

**Found by** a model that tested the operator's tools.

**How it showed.** From the second step of a change of the certificate authority, `changes --follow` printed nothing, and did not exit.

**Cause.** It read its keys once, and no rolling restart reaches it. Followed backups and archives did the same, though the guide told operators to restart the last.

**Fix.** All three read the key files every two seconds, and make their links anew if the authority has changed. Exiting would have cost a followed backup its file.

**Test.** `the_authority_changes_in_rolling_restarts`, which now has a feed.
