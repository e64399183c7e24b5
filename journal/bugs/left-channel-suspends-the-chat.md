# Leaving one channel ended the chat of all

Script: `left-channel-suspends-the-chat`, found by a model that tested the mends of queries.

**How it showed.** A player watched the latest 50 messages of two channels, and left the one that had 900,000. She was closed as over her limit, and then the query was suspended.

**Cause.** The [mend of refusals](hidden-row-read-through-refusals.md) kept the search of a wrong guess, with a verdict that no row passes. Under `LIMIT` a right guess stops at 50
rows, and a wrong one never did. Without `LIMIT` it paid for every row of a key that the player cannot see.

**Fix.** Whether a guess holds is a secret only while it would show no row. So a wrong key's search is left out if it would stay under that key of an index, and a right guess would have
shown a row there (`read/guesses.rs`). Where the rule asks only for the key, that needs no look: the key has a row that a right guess shows, or searching it costs nothing. Where the rule asks more, as with
`AND NOT deleted`, a join, or a time of joining, right and wrong guesses both look for one such row, for 1,024 rows of work at most. That look leaves out the query's conditions on other columns than the rule's and the index's.
A column that the rule's text fixes no longer counts as guessed, so a query may repeat `NOT deleted`.

Three other ways were thought through and not built:

- Counting a wrong guess's rows toward the `LIMIT`. It would stop early just if a hidden row passes the query's conditions, which tries that row's values.
- Leaving out any search of a key that has a row. A long search by another index would then tell whether a hidden row has that key.
- Dropping, when a rule is bound, all keys under which nothing is visible. That can take a pass over the table for a query that reads one row.

**Cost.** A guess under a rule that asks more than a key takes one more look-up, and passes the hidden rows at the key's start once more. A wrong guess at a key with very many rows can tell whether one of its first
rows passes the rest of the rule.

**Left.** A wrong key is still searched if no index leads with it, if a long run of its first rows fails the rest of the rule, or if the query also narrows a looked-up column that the index lacks.
A right guess that finds no row costs as much there.

**Test.** `a_key_that_the_rule_does_not_open_costs_none_of_its_rows`, under four rules. Before, its first case took 20,063 rows of work. Each now takes under 2,000.

**Since then** no wrong key is searched at all, and [no limit on work refuses anything](../one-way-to-read.md). So the look that could tell whether a hidden row passes the rest of a rule is gone.
