# Joins to the offers of others fell behind

**Found by** a model that tested [the mend of `<> :viewer`](not-the-viewer-rule-stalls-logins.md), which caused it. No release has it.

**How it showed.** 4,000 players watched the items on offer in their own bands of prices. With 2,000 changed offers a second, a calm player waited 14 to 18 s.

**Cause.** Such topics were no longer filed by the offers' prices, so each offer was tried on all of them.

**Fix.** They are filed by those again. A written offer still finds none of its seller's topics.

**What remains.** When an item is written, its offers are looked up for all who have that join. A player's own offer then meets her topic if its price is in her band. That takes up to two rows of work for each such topic, which she is not charged for.
Taking her topics out for each such offer would show far more plainly which item it is for.

We also built a half-way mend: offers stay filed by price, but a written item is tried on every topic, each under its own exclusion. The expected failure then passed.
But with 2,000 players one written item took 118,017 rows of work in place of 83, or about 6 ms. That is this bug again, which is worse than the leak, so it was undone.

**Tests.** `an_offer_is_not_tried_on_all_who_join_to_the_offers_of_others` in `engine/views`. The one after it is expected to fail, and shows what remains.
