# Slow players evicted each other's downloads

**Found by** a model that tested 0.4.0 under stress.

**How it showed.** 400 players on links of 400 kbit/s each subscribed to 900 KB, on a node of 4 GiB. After 90 s five had their rows, after 8,044 disconnections.

**Cause.** Every snapshot was built at once, and room was made afterwards. A socket that had taken nothing for 500 ms counted as behind, but at that speed a full socket wakes the node every 650 ms.
So a download that went well was closed for a newcomer, and came back to do the same.

**Fix.** Downloads have a share of their own, for the whole node. While it is short, no read takes more than 128 KiB in one go. One that gathers more lets go of its rows and joins a line, in which players take turns.
Only a download that has made no progress for 10 s is closed for those who wait. Past half of the share each player has one at a time. The ledger of loans, with its trials and recalls, is gone.

| Option, reasoned about and not measured | Why not |
| --- | --- |
| Only judge progress over more seconds | Newcomers would be built and closed again and again. |
| Have all reads wait while the share is full | A few slow players would keep all logins out. |
| Build first, and hold the bytes back | Those bytes are the memory. |
| Recall the slowest download for a faster one, as before | Nobody knows that a newcomer is faster until it has begun. |

**Cost.** A fast player with a long snapshot now waits behind slow ones while the share is full, where it [used to evict one](slow-downloads-keep-a-faster-player-out.md). It waits for all who came before it, unless [theirs are far longer](a-short-download-waits-for-a-slow-crowd.md).
While the line is not empty, reads of over 2,000 rows take the slower way in slices.

**Tests.** `engine/sessions/tests/all/downloads.rs`. They replace four tests of loans, three of which required that a download be closed for a newcomer.
