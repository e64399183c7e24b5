# The log's index by the stretch

An archive that cannot store makes the voters keep their log until their disks run short. The index took 40 bytes for each entry, and an entry may take as little as 70 bytes of disk.
So [memory ran out long before the disk did](bugs/a-stuck-archive-fills-the-voters-memory.md). Until then, a hold lapsed after 15 minutes by mistake, and mending that would have removed the only limit in time.

| Option | Memory for 100 GiB of log, in entries of 100 bytes | Verdict |
| --- | --- | --- |
| One slot for each entry | 40 GiB | The bug. |
| End the hold when the index is large | Any limit | Not built. With 16 MiB, an archive would get a gap after 400,000 entries, which is minutes. |
| An index file for each segment | None | Not built. It is a new format, and one more file that can be damaged. |
| One slot for each segment, which is scanned for each read | 0.2 MiB | Not built. Reading 32 MiB would hold up the syncs of the same thread. |
| One slot for each MiB | 5.5 MiB | Chosen. |

These figures are counted, not measured. A test checks that a million entries take less than 4 MiB, before and after a restart.

A stretch has one term, so the terms stay exact. That matters, because `EntryIndex::end_at` drops the whole log if it does not hold the position. A stretch remembers how many entries it was made of,
even if later ones are dropped, so its checksum can still be compared. No stretch passes through bytes that a start found damaged.

The first plan thinned only sealed segments. One segment can have 500,000 small entries, though, which would take 28 MB. So entries are joined as soon as they are synced and no longer among the newest.

The sizes follow from the segments' size, so the simulator's tiny segments use stretches too.
