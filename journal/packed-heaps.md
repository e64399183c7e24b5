# Each table packs its own long rows

[Deleting rows gave no memory back](bugs/deleted-rows-leave-holes-that-kill-the-voters.md) if a few of their neighbours stayed. The tests had counted the bytes that a table asks for, which cannot show that.

## The options

| Option | Result |
| --- | --- |
| Count the holes as part of the world | Only reasoned about. Holes differ between nodes, so replay could refuse a confirmed commit. And deleting would still make no room. |
| Allocate each survivor anew, in a sweep | Only reasoned about. The allocator hands out the hole that was freed last, so rows trade places and no page empties. Nodes use two allocators, and neither tells how full a page is. |
| Dense arrays by size, in which the last block fills each hole | Only reasoned about. It leaves no holes at all, but each block must lead to its owner, and a read that revises its row would move rows that other threads hold. |
| One heap for the process | Only reasoned about. Both copies of the world would share pages and a lock, and one table's holes would need a pass over all. |
| A heap for each table and index, with pages of one size each | Built, in "Keep long rows and keys in pages of one size each". It held 84 MiB for a count of 35. |
| **The same, with all sizes cut from the same pages** | Chosen, in "Cut blocks of all sizes from the same pages". It holds 42 MiB at that point of the test, and at most 133 for a count of 128. |

The first heap lost because a page must be small beside what its class holds. With thirty sizes in use all pages were about 128 KiB. The allocator put 32 of those in one of its own, and the
same holes came back one level up. A shared page reaches 1 MiB once the whole heap has 8, and both allocators give such a block back whole.

## How it works

A freed block serves the next one of its size, so a table in a steady state moves nothing. When holes pass a sixteenth of the table, its emptiest pages are marked as leaving, and a pass over the slots
moves their blocks. No row changes its slot. Each freed byte pays for sixteen bytes of the pass, so there is no thread and no pause, and replay packs as the primary does.

The pass goes downward, since a table that shrinks moves rows to lower slots. A tree's pass keeps its place by a key.

**A wrong guess.** I first let a pass pick as many pages as would halve the holes. If the survivors fit none of the holes, that is half of all pages, and none is freed until the pass ends. The unit test's bound on holes
failed. A pass now moves at most a sixteenth of the table to new pages.

## The cost

Nanoseconds of the thread's own time for one operation on a million rows, in three runs in turn with 0.4.0. The machine's load was 90 to 230, so differences of a tenth are noise.

| Rows | Operation | 0.4.0 | Now |
| --- | --- | --- | --- |
| 100 to 160 bytes | insert | 224, 425, 231 | 321, 306, 317 |
| | update, same length | 727, 848, 745 | 817, 857, 806 |
| | update, random length | 1,242, 1,319, 1,038 | 1,184, 1,159, 1,127 |
| | read | 932, 853, 729 | 833, 757, 738 |
| | delete three of each four | 1,413, 1,389, 1,149 | 1,496, 1,430, 1,507 |
| Short, with an ordered index | insert | 1,143, 1,069, 901 | 991, 1,020, 871 |
| | update of the indexed column | 2,646, 2,320, 2,060 | 2,644, 2,575, 2,206 |

Short rows without an index were 5 to 15% slower in those runs, even in reads, whose code is the same. Instructions do not bear that out. These are for one operation on 100,000 rows, by callgrind, and include making the row:

| Rows | Insert | Update | Update, random length | Read | Delete |
| --- | --- | --- | --- | --- | --- |
| Short | 672 → 683 | 685 → 687 | 727 → 729 | 342 → 341 | 1,300 → 1,311 |
| Short, with an ordered index | 2,406 → 2,526 | 3,995 → 4,234 | 4,020 → 4,279 | 341 → 342 | 5,600 → 6,259 |
| 100 to 160 bytes | 808 → 932 | 872 → 920 | 1,212 → 1,857 | 340 → 341 | 1,554 → 2,896 |

A long row's block takes a lock that no other thread wants, and a reference count. An update that stays within its block's size now allocates nothing.

## What is not packed

The lists of members of a hash index, at 4 to 8 bytes a row, and the outcomes that streams keep. The segments of hash tables all shrink together, so they leave no survivors.
