# One measure admits every write, on voters and on edges

Room was counted in bytes of a voter, and an edge's room was doubled to stand in those terms. Each path then had to remember what does not double, and each forgot something else:
[the indexes of rules](bugs/new-rule-shuts-all-edges-out.md) in a publish, a hook and an import, and [a transaction's working memory](bugs/large-tick-kills-the-edges.md).

| Option | Result |
| --- | --- |
| Double the rules' indexes in the three places that forgot to | Only reasoned about. It leaves the next path to forget, and still refuses long rows that an edge has room for, since those take a third and not half. |
| Have each edge judge each write | Only reasoned about. The writer cannot wait for edges. |
| **Every size and every room is a pair, with a figure for each kind of node** | Chosen. `Footprint` has no comparison that looks at one half only, and no conversion between them. |

Only an import's dry run still converts, since its answer has one number for the room. It uses the ratio that its own rows showed.

## An estimate does not refuse what fits

A plan scales up a sample of 1,024 rows. That was wrong in both directions, by a thousand times for one long row, and by several times for a hash index whose rows agree far apart.

| Option | Result |
| --- | --- |
| Never refuse a publish by an estimate | Only reasoned about. One that is ten times too large would first fill the world, which takes its clients' memory, and might take minutes. |
| Go through all rows | Only reasoned about. The writer would be held for seconds. |
| **Refuse by what the sample can vouch for, and measure the rest as it is built** | Chosen. |

A table knows its rows' true average length, so the sample drops its longest rows until it is no longer than that. A publish is refused ahead only if three quarters of the estimate do not fit, leaving out the groups of hash indexes,
the indexes of rules and whatever code converts. A dry run builds nothing, so it goes by the whole estimate, and says so.

Replay's figures are the same as before, so it refuses nothing new.

## The test

`engine/writer/tests/all/near_the_limit.rs` makes each of 200 writes twice, on tables with skewed rows. The first run has no limit, and shows what the write takes. The second gives a voter or an edge from half to twice that room.
What is accepted must stay under 15/16 of the limit after every record, and what is refused must need more than the room. On the old code it failed at its fifteenth case, an index that needed 0.5 MB of the 0.6 that were left.
