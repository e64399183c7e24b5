# Open: one player's far clients turn each other away

Found by a model that tested the SDKs' mends, with `one-players-far-clients-turn-each-other-away`.

**How it shows.** Twenty clients share a token, are 300 ms from their node, and are cut off together. They come back a few at a time, some after more than three attempts.

**Cause.** A Hello that takes over 250 ms counts as late if its player has logged in since its connection was accepted. Since
[the mend for late Hellos with a stream](late-hello-with-a-stream-logs-in-after-a-later-logout.md) that holds for returning clients too, so each login turns the others away.

**Why it is open.** It was found in the last half hour, and no mend was tried. Undoing the earlier mend would again put a player online who has left, which is a
wrong answer, where this costs time. A lead: turn a Hello with a stream away for its player's login only if that login has ended. That needs `RecentLogins` to
follow logouts, and would let a held Hello in beside a client that is still online.

**Test.** `a_players_far_clients_come_back_side_by_side`, which is expected to fail.
