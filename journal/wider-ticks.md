# Ticks that change more rows

**Problem.** Timers were to change 1.5 times as many rows a second as in afed090d, in key order and at random. In a tick of 500 rows in key order, the writer spent
32% finding each row and 12% finding it again to write it. Replay spent three quarters on finding and refiling rows, since it fetched only a record's first 64.

Commit 6d884507 and afed090d ran in turn, as for [the mix](wider-writer.md). There are 250,000 monsters, three voters, and 1,000 clients on an edge.

| Thousands of rows a second | afed090d | 6d884507 | Medians |
| --- | --- | --- | --- |
| Key order, 10 rows a tick | 663, 863, 868 | 1,238, 1,253, 639 | 1.43 times |
| 500 | 1,094, 1,387, 1,323 | 1,869, 2,189, 1,657 | 1.41 |
| 5,000 | 1,274, 1,574, 1,470 | 2,235, 2,288, 1,660 | 1.52 |
| Random keys, 10 | 681, 704, 758 | 945, 913, 1,021 | 1.34 |
| 500 | 1,018, 1,067, 1,088 | 1,451, 1,633, 1,461 | 1.37 |
| 5,000 | 1,044, 963, 917 | 1,902, 1,714, 1,478 | 1.78 |

So only large ticks met it. Each run was a million rows, so its start and end count for something. At 500 rows in key order the writer went from 0.73 µs a row to 0.38,
and the edge's committed thread from 0.72 to 0.53. That thread is now the limit, and replay alone takes only 0.13 to 0.28 of it.

## Each change

These are ns for a row in ticks of 500, on one part alone and a busy machine. Each pair ran side by side, but for the last two.

| Change | Before | After |
| --- | --- | --- |
| Replay reads ahead within a record (b103a44c): rows in order; shuffled | 542; 736 | 293; 164 |
| A write takes the last row read, and a sweep tries the next four slots (166efade): in order; shuffled | 913; 1,179 | 589; 807 |
| That, with [fewer instructions](wider-writer.md#what-was-tried): in order; shuffled | 698; 1,101 | 270; 885 |
| Keys that count up are fetched ahead (6d520483): key order in a shuffled table | 885 | 445 |
| A slot is guessed from its key's number (6d520483): random keys, in a shuffled table where that fails, and in one where it holds | 931 | 699 |

A row that was written twice used to have the whole transaction looked up and encoded again. Any large tick with random keys has one. Each key's net change is now
kept up to date. That was not measured by itself.

**The first benchmark was wrong.** It stood for random order by inserting rows in a random order, and visiting them by key. Fetching the next key would have
won that without helping a random tick at all. The game now draws the keys, and `--shuffled` is a case of its own.

**What is left.** Random keys in a table whose slots have all been reused still wait for two misses a row, which were over half of the writer's time. No guess can help there, since
logic names one row at a time. One distance between key and slot for a whole table would be simpler than one for each block of keys. It was not built, because loading an image closes gaps and moves rows.
