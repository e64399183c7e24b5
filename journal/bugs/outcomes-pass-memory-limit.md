# Kept outcomes took the world to several times its limit

Script: `outcomes-pass-memory-limit`. Found by a model that tested the writer and game logic.

**How it showed.** One player opened 14,000 streams and made one rejected call on each. The world reached 1,077 of 512 MiB with no refusal.
With 45,000 streams a voter died.

**Cause.** Three allowances for one stream had no sum. A stream that kept under 4 KiB could always add 16 KiB. Short replies and refusals were always kept, 256 to a
stream. And, found by reading, a stream whose outcomes had been acknowledged held on to 4 KiB of buffer that nothing counted.

| Load, with a limit of 24 MiB | Held before, MiB | After |
| --- | --- | --- |
| Long rejections | 126 | 17 |
| Short rejections | 65 | 14 |
| Long rejections that are acknowledged | 33 | 4 |

**The fix.** A buffer has at most 192 bytes and twice what it keeps, and that is what the world counts. Once the world is short of room and its streams are large, the allowance
for long replies ends for a player with over 16 streams, and for all players from 1/16 past the limit.

A refusal is an outcome too, so refusing cannot bound the short ones. These options were reasoned about:

| Option | Result |
| --- | --- |
| Only a lower cap on one identity's streams | Guests are free, so the sum stays unbounded. |
| Count each stream as if it kept 256 refusals | About 57 KB for each, a hundred times what most take. |
| Store a run of refusals as one | Changes the stored format, and short replies differ. |
| Leave the request unread, as the writer does when its inputs are full | Chosen. The node sends it again, and it runs once its stream keeps less. A hoarder meets that first, others only past the limit. |

**Cost.** A stream counts 832 bytes in place of 576. In a world that is 1/16 past its limit with large streams, an HTTP caller, whose last 64 outcomes are never acknowledged, may
time out where it was refused. A stream whose replies are long reallocates its buffer more often; that was not timed.

**Tests.** `crates/writer/tests/held_memory.rs` gave the table above. `memory` in `crates/writer/tests/all` has the hoarder and the request that waits. My first hoarder's test used a limit
of 6 MiB and failed, since one identity's 4,096 outcomes are more than the reserve of so small a world. It now uses 32 MiB, the limit of a voter of 64.
