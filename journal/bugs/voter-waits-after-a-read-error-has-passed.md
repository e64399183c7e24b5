# A voter went on waiting after a read error had passed

**Found by** the model that mended [the consent after a read error](read-error-that-has-passed-needs-consent.md), which left it as a known issue.

**How it showed.** A sole voter, or two of three, could not read their logs at a start. They waited until a person restarted them. If the third voter was out, the two waited for it even then.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| Only a start reads the log. | A voter that is in doubt tries its unreadable files once a second, and restarts itself when it can read one. Opening the log again in a running voter would have been a second way to start. |
| The blind start had told others that nobody was out. Its partner might have let the third in on that word, so the later start could not take "out" back. | A voter that refuses the third now goes on doing so beside a partner with unread files. So "out" is taken back, from format level 6 on, when no voter lacks that rule. |
| A voter kept its partner's first answer for ever. If that came before the partner had taken back its stranded entries, it was never enough. | Such a partner is asked again. The new test found this one. |
| A voter that claimed its seat asked its blind partner only once, and so never heard that the third was out. | It goes on asking both. Real processes showed this one, when they restarted themselves a moment apart. |

**Cost.** A read each second while a voter waits. A process that stays unable to read is not restarted. On Windows it still takes a person.

**What is left.** Seeds 162, 243 and 380 of `random_promotions_lose_nothing_to_starts_with_missing_or_unreadable_files` end with a promoted voter that asks for consent. Its start went by the mark, and so recorded a loss of unknown extent, though it had read the log's end.
No note is kept then, so no later start takes that back. Keeping a known loss that lies past the promotion [has since mended it](promoted-voter-forgets-how-much-it-could-not-read.md).
Of the seeds up to 700, 574 and 600 also end in a wait for consent, and were not traced to the end. No seed changed or lost a record.

**Tests.** `voters_go_on_by_themselves_once_a_read_error_has_passed`, and the three after it in `engine/cluster/tests/all/read_errors.rs`. The last loses a commit without the partner's rule.
