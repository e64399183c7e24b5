# Rows under a long key were inserted twice

**Found by** the comparison with SQLite, at seed 254100862. 39af10a5 fails it too.

**How it showed.** A player watched the rows of her own identity, under a rule that excluded a list of others. When that list changed, she was sent an insert for a row that her cache already had.

**Cause.** If a key alone decides a topic's rows, a move takes it that no other topic of that group has them. A key of up to seven bytes was indeed one topic.
Longer ones were compared with their guards, and a guard holds the rule's range or list even where the key has already passed it. So the old and the new permit made two topics of one key.

**Fix.** Such selections are one topic if their keys and gates agree, at any length (`Sameness` in `topics/form.rs`).

**Not chosen.** Treating a long key under a remainder as inexact would have missed two branches whose guards differ in another part.

**Tests.** That seed, and `a_long_key_keeps_its_rows_while_the_range_that_permits_it_moves`, in `engine/views`.
