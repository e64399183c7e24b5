# A self-join missed a player's own row

**Found by** the random comparison of caches with SQLite, on a new seed (257000120) that a model ran. [The mend of `<> :viewer`](not-the-viewer-rule-stalls-logins.md) caused it, so no release has it.

**How it showed.** Under `holder <> :viewer OR is_up`, a player joined cards to cards. Her own card was played face up beside another's, and her cache did not get the row.

**Cause.** While a written row is looked up, the topics from which an exclusion hides it are taken out. They were listed by table and column. But a self-join can have the exclusion on one side, and the rule's other branch on the other.
Her row was visible on that side, and the topic was taken out all the same.

**Fix.** They are listed by side and column (`topics/group.rs`), for a row of the topic's own and for a partner alike.

**Tests.** `a_players_own_row_that_another_branch_shows_joins_to_the_rows_of_others` and `an_exclusion_on_one_side_of_a_self_join_hides_no_row_on_another` in `engine/views`.
