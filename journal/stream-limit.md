# Who runs out of streams

**Problem.** A stream is kept for an hour after its session, and the world holds 4 million. Guests cost nothing to make,
and one edge takes about 13,000 logins a second, so five minutes of logins shut everybody out. So did one account that
opened stream after stream. Both were found by reading. Nothing here was timed: the options were weighed by reasoning, and
the chosen one is held by `crates/writer/tests/all/admission.rs`.

| Option | Why not |
| --- | --- |
| At the limit, forget the oldest ended stream | a flood would cut every player's hour to minutes, and a purchase's outcome could no longer be looked up |
| Forget only streams that keep no outcome | the flood leaves one outcome in each |
| Only limit each identity | guests have any number |
| Keep room for identities that have a stream already | the flood's own guests have one, and a player who was away for a day has none |
| Limit how fast guests are admitted | tokens last a year, so they can be collected first |
| Ration new streams by what an identity cost to get | chosen |

An account costs whatever the studio's login service asks. All that a guest can show is age. A fixed age, such as a day,
would only make a flood wait for a day, so a guest's room grows with age for ever: whoever came before the flood keeps
some that the flood cannot reach.

The writer has to know who is a guest and since when. A field in `Open` would have changed the messages between nodes and
every `Principal`. The identity itself now says so, at two prices: other players can read a guest's age, and guests admitted
in the same second are told apart by 64 bits, which they cannot choose. Tokens from before the change count as accounts.

The queue of paced hooks had the same fault: a flood could make it longer than the 10 s that a client waits for its
Welcome. New guests now have a queue of their own, which is served last.

**What is left.** A flood still shuts out guests as new as itself, and can still hold a node's connections.
