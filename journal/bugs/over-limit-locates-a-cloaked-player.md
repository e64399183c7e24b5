# Being closed as `OverLimit` located a cloaked player

**Found by** a model that tested what players read.

**How it showed.** Eve's guests filled a node's memory for subscriptions. She could then watch only the cells around cloaked Ann.

**Cause.** The sum counted a shared topic once, even if a hidden row had led a holder there.

**Fix.** A query that follows hidden rows, and that mentions the viewer itself or through a rule, counts all its topics as its own. Counting them once for each outline would have let Eve walk to Ann with the same query.

**Cost.** Fewer such players fit on a node: 121 cells count about 55 KB each time.

**What remains.** The sum still follows how many topics such queries have, and the length of a ranking's last row in whole kilobytes. Any sum that bounds real memory must, unless each query counts as the largest that is allowed.
That is 4 MiB for a client, so a gigabyte would hold 256 players of a game like Emberfall, whose every player follows a hidden row. Rounding the count up to a power of two would still tell a large hand from a small one,
and would turn players away from a node that is half empty. Neither was built: a node that admits players until its memory is really full tells how full it was.

A second look found one gap in that argument: topics can be made again, so a node could admit queries by their texts alone, and drop topics when its memory is full. Their players would then be bound again for every commit,
fall behind and be suspended, which tells them the same. That was only reasoned about.

**Test.** `the_count_of_memory_does_not_show_where_a_hidden_avatar_is` in `engine/views`. The last test in its file is expected to fail, and shows what remains.
