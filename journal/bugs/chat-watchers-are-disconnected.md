# Healthy watchers of a busy chat were disconnected

**Found by** a model that tested the admitted limits. It was admitted in [crowds.md](../crowds.md), and the test against it had been inverted.

**How it showed.** Six watchers of a chat with 2,000 members and 1,000 lines a second were closed as `OverLimit` at about line 305, and turned
away some 75 times in 10 s. Forty who wrote their number into the text: 500 times.

**Cause.** Each line passes over all members once, which takes a tenth of the thread. Each watcher was billed for all of that, unless
eight had the very same text. And running out closed all of a player's connections.

**Fix**, in two parts.

- The node pays for a *common* meter, beyond a little in each period. That is one which two players hold in a way that shows no parameter and no
  hidden row: the search for partners that a form of join shares, or any meter of a query without parameters or rules. The node's allowance for
  all of those is 200 ms, and then half of the time. Past it they are billed as before. One player alone gets nothing from it.
- A player who runs out keeps its connections. The queries that ran up the bill are suspended until its reserve is full, and the others go on,
  with their events. It may still reconnect and subscribe meanwhile, until it runs out again after doing so. Clients of 0.1.0 cannot be told of a suspension, and are still closed.

**Options that were only reasoned about.**

- Freeing every topic that two players hold, as 0.1.0 did. It shows where a hidden avatar is, and has no bound.
- Dividing from two players on, by the text without its literals. One player could then give the game's text costly values of its own.
- Looking up the few watched keys instead of passing over 2,000 members. It would also serve a chat's only watcher on a node, whose query is
  now suspended at that rate. But the choice between the two ways depends on how many keys others watch, which a bill must not show. Not built.

**Costs.** Two identities that send one costly text can take half of the thread, and hold it for 200 ms; that took about ten before. A
player can tell that another has a costly form of join, or a costly query without parameters that comes to the same rows.

**Tests.** `an_administrator_or_a_topic_that_players_share_is_not_left_behind` is back as it was. Its inverse stays for a query with a parameter. New:
`a_few_stay_in_a_busy_chat_however_they_give_their_numbers`, `only_the_query_that_cannot_keep_up_is_blamed` and
`a_query_that_cannot_keep_up_is_suspended_alone_and_comes_back_after_the_load`, with the test after it.
