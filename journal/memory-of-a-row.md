# What a row costs in memory

## The problem

A voter took 6.5 bytes for each byte of data in rows of 32 bytes, and 3.8 in rows of 104. An edge took half. Most rows of an old game belong to players who are offline, and every node holds them all.
Nothing on this page was built. Its figures are computed from the store's types, and agree with the 107 bytes a row that an edge was measured to take.

## The floor

This is one copy of a row of 32 bytes, with a key and one hash index in which twenty rows agree.

| Part | Now, bytes | Floor | What the floor would need |
| --- | ---: | ---: | --- |
| The row | 32 to 40 | 32 | Rows packed in pages |
| Its slot | 32 | 4 | An offset, in place of room for a row of up to 30 bytes |
| The key's index | 11 to 21 | 6 | One byte of hash for each entry, and tables that stay 85% full |
| The hash index | 18 | 5 | No note of the row's place in its group, and no spare room there |
| All | 93 to 111 | 47 | |
| An ordered index besides | 42 to 72 | 5 | Slots alone in its leaves, with no copy of the key |

So a copy takes about 2.2 times its floor, and a voter's second copy doubles that. Each of these gaps buys speed on the path of a call:

- A short row in its slot costs one cache miss and not two, and Emberfall's busy rows are all short. A row that grows in a packed page must move, and the page must be compacted.
- With the whole hash in the index, a segment splits without reading rows, and replay finds a row's slot before it reads the row.
- Without its place, taking a row out of a crowded cell searches the cell.
- Without its keys, a tree reads a row for each comparison.

The one cheap gain was taken with [quicker migrations](quick-migrations.md): an ordered index that a publish builds now has nearly full leaves, as a loaded one has.
The next would be slots of 16 bytes for tables whose rows are all long. That saves a sixth here, but makes every access to a slot depend on the table's kind.

## Leaving indexes out of edges

The proposal was to leave out those that no client or rule can use. A player can use any index of a table that is public or has a rule, so that leaves the indexes of private tables which no rule reads. It was not built, for three reasons:

1. **Administrators are clients, and use those indexes on any node.** A back end's lookup or join would become a scan on an edge only, and its subscriptions would be suspended there as too costly.
2. Building an index when an administrator first needs it avoids that. But the edge must then have room for it all the same, so no edge could be smaller.
3. A publish can give such a table a rule, or have a rule read it. Searches under a rule rely on the declared indexes so that hidden rows cost nothing, and cannot go without them for a while.
   Every edge would build them during the publish, with its players waiting, unless the primary planned and paced work that it does not have itself.

Emberfall would gain nothing, since none of its private tables has an index. If a game needs it, the sound way is for the game to say so: an index marked as only for logic, which no query is planned with on any node.
Then all nodes answer alike, the voters' committed copy can drop it too, and taking the mark away is an ordinary new index.

## What keeping offline players' rows on disk would need

With one row in twenty in use, 100 million rows would take a voter about 2 GB and not 21, if nothing but a directory of owners stayed in memory.

| Need | Why it is not small |
| --- | --- |
| An owner for each row, and a record that moves an owner's rows out or in | Nodes must agree on which rows are present, since checksums, limits and replay depend on it. The checksum is a sum, so a cold owner needs only its part of that. |
| Immutable files that both copies share, and that images name | Checkpoints, backups, archives and new nodes copy or fetch them. A purge must rewrite every file that has an erased row. |
| A call that meets a cold row is undone, and runs again after the fetch | The writer does no I/O and must not wait. Logins can fetch ahead, but a trade, a mail or a job over all rows cannot. A call may meet several owners in turn. |
| Knowing that a key is absent | An insert and a unique index must not go to the disk each time. A filter of about 10 bits a row stays in memory, or the whole index does. |
| Indexes and queries across owners | A ranking, a count, a join or a rule over such a table needs its cold rows' entries. Those stay in memory, which is half of the cost, or such queries are refused. |
| Edges | They have no disk. They would fetch an owner from a voter before they could answer for it, at an offset that they have reached. |
| Migrations | Cold files keep their old schema, so conversions must run when rows come back, perhaps several modules later. Or a publish rewrites them all. |

The third and the fifth change what game authors can rely on, so they are where a design should begin.
