# A charge showed what another's hidden rows led to

**Found by** the random test of onlookers, which a model wrote.

**How it showed.** Ann's hidden token decided which ranking she watched. Eve subscribed to a guess at that ranking. A wrong guess left her behind after 4 commits, and a right one never did.

**Causes.** Work for a topic with several holders came out of the common allowance, however they had come to it. And after a publish that changed an index, a view that slid kept its cells,
while one that was bound again got a range. A hidden write in the same commit decided which (seed 39).

**Fix.** A topic's holders are sorted into parties (`subscriber_set/parties.rs`), and each party answers for all the work. Those who follow hidden rows are a party for each outline of query.
Such a party gets the common allowance if several players have that outline, wherever their rows have led. A lone player pays nothing for unwritten rows that only another party has reached.
After a change of schema, each view's first move binds it again.

**Wrong guesses.** Seed 39 was first taken for a shared group, and then for a reached row. Both were mended before its charges were printed.

**What it costs.** One player can now draw on the common allowance by copying such an outline, as two accounts always could. A party of one pays in full for a topic that others hold too.

**What cannot be mended.** Shared work is done once, so the node's own time, and how fast the common allowance runs out, still depend on what others watch. The guide has always said so.

**The test and crowds.** That mend had the test of onlookers leave out every party that may be a crowd. Counting all such a party's work fails at once (seeds 6 and 22), but that work is paid in common, and is no charge of hers.
The test now counts what a crowd's members are really charged. That is nothing while the common allowance lasts.

Once it is spent, a topic's work is divided among its holders, so a player with Ann's outline is left behind at another commit if she has guessed Ann's topic. Only a clock shows that, since she gets the same transactions.
Not dividing would leave honest crowds behind.

**Dividing among all who have the outline** was built in 35057df0, and removed in 85a646f3. These are the offsets at which Eve was left behind, beside two players with her query:

| Their ranking | Divided among holders | Divided among the outline |
| --- | --- | --- |
| The same as hers | 309 | 309 |
| Empty | 299 | 309 |
| Another, of four rows | 298 | 307 |
| Another, as costly as hers | 163 | 171 |

We had taken the divisor for the leak, but most of it is in the common allowance, which two rankings spend twice as fast as one. And beside 300 players with her outline, Eve could now keep 88% of the thread for all 12,000 commits of the run.
Before, 75% left her behind after 807.

**The same without the common allowance** was built in "Give no common time to those who follow hidden rows", and removed in the next commit. Eve's charge then depends only on her own topic and on how many have her outline, and the leak's test passed.
But two honest players who share one ranking were left behind after 8 commits, where they now never are. As built it also took the allowance from all other crowds, and four more tests of crowds failed. A narrower form would still fail the first.

No accounting can hide that two equal topics cost as much as one. Counting a topic for each holder ends honest crowds, and counting less than the real time lets a few accounts take the thread.
The length of each commit shows the same to any clock. So this is now a stated limit of the promise.
`a_crowds_charges_do_not_show_where_hidden_rows_lead_once_the_common_time_is_spent` is expected to fail.

Of about 740 further seeds, 1269 and 2468 differ. There a change of queries was brief in one world only, so only the other's counters began again, and the test compares their fall when a topic is dropped.

**Tests.** `being_left_behind_does_not_show_which_ranking_a_hidden_row_leads_to` and `sharing_a_topic_in_one_world_changes_no_charge` in `engine/views`.
