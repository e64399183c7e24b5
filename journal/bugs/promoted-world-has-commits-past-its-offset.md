# A promoted world had commits past its offset

**Found by** a model that tested promotion and growth on the real programs.

**How it showed.** The copy that was furthest had one damaged byte, so another was promoted, at offset 22. The new world then stood at offset 52. An operator who made up for the lost calls would have paid them twice.

**Cause.** The damaged copy joined by the part of its log that it could read. Once a peer had filled the gap, it took back the entries behind the damage, and had the best log.

**Fix.** What a copy could not read counts as part of its log. The promotion is refused if such a copy is to be a voter, and one that hears of it later stops, like any with a longer log. The promoted copy drops its own such entries, which the consent covers. A copy whose read error has passed now takes its entries back by itself, so a restart saves those calls.

Dropping entries past the agreed index was rejected. Both worlds use those indexes, so it could drop the new world's commits. Letting the new world's terms start far ahead would tell the two apart, but not in worlds that 0.4.0 has promoted.

**Cost.** With a damaged copy among three, the operator must promote one and grow. Copies could mend each other first, which would save those calls too, but that is a new way of copying and was not built. A machine with a seat in a world that has begun still joins if the end of its log is unreadable, since that end may be the new world's own. Only that world's first commit then keeps older entries out.

**Tests.** `a_copy_that_may_hold_later_entries_is_not_made_a_voter_and_does_not_join`, the two tests after it, and `random_promotions_leave_at_most_one_world_that_serves`.
