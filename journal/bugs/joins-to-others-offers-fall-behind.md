# Joins to the offers of others fell behind

**Found by** a model that tested [the mend of `<> :viewer`](not-the-viewer-rule-stalls-logins.md), which caused it. No release has it.

**How it showed.** 4,000 players watched the items on offer in their own bands of prices. With 2,000 changed offers a second, a calm player waited 14 to 18 s.

**Cause.** Such topics were no longer filed by the offers' prices, so each offer was tried on all of them.

**Fix.** They are filed by those again. A written offer still finds none of its seller's topics.

**A leak that this left.** When an item is written, its offers are looked up for all who have that join. A player's own offer then met her topic if its price was in her band, for two rows of work each.
Taking her topics out for each such offer would show far more plainly which item it is for.

We also built a half-way mend: offers stay filed by price, but a written item is tried on every topic, each under its own exclusion. The expected failure then passed.
But with 2,000 players one written item took 118,017 rows of work in place of 83, or about 6 ms. That is this bug again, which is worse than the leak, so it was undone.

**Mend.** Such topics are also filed by viewer, and by runs of 16 and of 256 viewers (`topics/viewer_index.rs`). An offer is looked up in the runs that make up everybody but its seller, so her topics are neither met nor moved.
An offer that several permits lead to is now looked up once. These are rows of work for one written item:

| Players | Offers for it | Before | Now |
| --- | --- | --- | --- |
| 16 | 1 | 1,016 | 1,016 |
| 16 | 100 | 27,064 | 24,544 |
| 2,000 | 1 | 83 | 141 |
| 2,000 | 100 | 58,178 | 64,104 |

**Cost.** A new offer for an item that has 100 took 8,324 rows of work among 2,000 players, where it had taken 2,369. Their subscriptions count 15.0 MB in place of 11.6.
Other players see her offer, so the work that is done for them still depends on it.

**Tests.** `an_offer_is_not_tried_on_all_who_join_to_the_offers_of_others` and the two after it, in `engine/views`.
