# A join tried a guess on another player's hand

**Found by** a model that tested the promise of privacy at a7d56ffb.

**How it showed.** Eve joined her own cards to a public deck list 2,560 times, and added each face to the list. She was left behind just when Ann held
that face.

**Cause.** A changed partner's rows were sought under the permits of everyone with that form of query, and each of Eve's topics paid for what was found.

**Fix.** A group knows the permits of the topics with each cause (`permits_by_cause`), and searches only under those. Whether permits are few is judged by that
cause's own.

**Cost.** A partner that decides many players' topics makes one search for each permit, where it made one for all of them together.

**Test.** `rows_that_others_watch_change_nothing_that_a_player_is_charged` in `engine/views`, with 3 or 60 other players.
