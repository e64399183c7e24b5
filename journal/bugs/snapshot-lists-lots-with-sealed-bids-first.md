# A snapshot listed the lots with sealed bids first

**Found by** a model that tested the promise of privacy at a7d56ffb.

**How it showed.** Lots had the rule `open OR id IN (SELECT lot FROM bid)`, and all were open. About half of all snapshots began with just the lots
that had a private bid.

**Cause.** Each branch of a rule is a topic. Topics were shuffled, and rows were sorted only within one. A shuffle hides which group comes first, but not the groups.

**Fix.** A connection's own operations are [sorted by shape and key](order-of-rows-shows-a-hidden-hand.md) after they are written, so cached encodings are
covered too. That is the order of a read in slices. So the order no longer shows whether a read was brief, which would measure its work.

**Cost.** One sort for each brief snapshot or change of queries.

**Test.** `oracle::onlookers` in `engine/views`, whose two worlds have bids for different open lots.
