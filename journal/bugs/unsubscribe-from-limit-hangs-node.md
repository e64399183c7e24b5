# Dropping a `LIMIT` hung the node

Script: `unsubscribe-from-limit-hangs-node`. Found by a model that tested queries and subscriptions.

**How it showed.** A player dropped a top 10 over a join that had become costly. The node served nobody for 34.5 s.

**Cause.** To delete the ten rows, a ranking that keeps no order sorts its candidates afresh. That ran under a budget with no limit, and was charged
afterwards. The same function serves a replacement, a move, a resume's count and a second subscriber.

**Fix.** It gets what its caller has left, and a look-up for each of its rows, which quick rankings are not charged for. If that runs out, so does
the caller's budget. A drop that is too large then goes by a snapshot, as others do.

The script's own join no longer gets that far. Its 9,000 posts have one guild, and a read now [remembers](hidden-row-read-through-refusals.md) a costly
search for partners. The other player's call commits at once. So the test gives each post a guild of its own.

**Cost.** A drop or a move that would have taken longer than the limit now costs its client a snapshot.

**Test.** `bounds.rs`: `dropping_a_limit_whose_join_has_become_costly_goes_in_slices`, which took 612,993 rows of work before.
