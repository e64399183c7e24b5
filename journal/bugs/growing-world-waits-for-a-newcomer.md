# A growing world waited for a newcomer that had failed

**Found by** the model that wrote the growth. It was a known issue of 0.4.0.

**How it showed.** A new voter died just after it had got its seat. The world stopped until it was back.

**Cause.** The other newcomer needed its answer for the restart rule.

**Fix.** That rule protects what earlier runs in a seat have acknowledged, and a new seat has had none. So a newcomer needs only the first voter's answer if two things show that. Its own run has followed that voter while it was alone, and that voter's run has seen no other claim to the seat.

Each alone is too little. Without the first, a newcomer that had gone on without the first voter, on an operator's word, could lose its disk and then take that voter's word. Without the second, a twin could displace a newcomer that had committed with the other one. Skipping the rule altogether fails in the same way.

**Cost.** One byte in each answer. If the first voter or the remaining newcomer restarts in that moment too, the world waits as before.

**Tests.** `a_growing_world_goes_on_without_a_newcomer_that_fails_at_any_moment`, `a_newcomers_twin_does_not_go_on_with_the_first_voter_alone`, and the model of growth, which loses a commit if any run may ask only one.
