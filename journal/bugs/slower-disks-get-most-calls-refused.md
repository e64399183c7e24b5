# Disks that grow slower get most calls refused

**Mended in part:** the refusals now end after some seconds. A model that tested the timers and the writer's load found it with `slower-disks-get-most-calls-refused`. The last release has it too.

**How it shows.** 100 players make 4,000 calls a second, and all voters' syncs begin to take 120 ms. In 6 of 12 such spells, most calls (96%) were refused as `Overloaded`
for as long as the disks stayed slow; 30 s were watched. Disks that are as slow from the start carry the same load with no refusal. Nothing is lost.

**Cause,** from reading. The writer's window gives [a longer way](longer-link-passes-for-full.md) one trial, at the first late step. If that is forbidden or dropped, the delay counts as a queue,
and a queue forbids the next trial. Otherwise the way's delay rises only while at most 4 KiB are on it, and a full window has 16 KiB. A link's round trip is measured anew after 10 s, but nothing else measures a disk's.
Which of the two ended the trial was not traced.

**Mend.** The least window, 16 KiB, was larger than the 4 KiB under which a record counts as alone. So a closed window never let the way be measured. Under a queue it now closes to 4 KiB,
and a record that was alone and late then sets the delay at once. These are the calls refused in the surges' rig, of 4,500 a second, once syncs take this long:

| | 120 ms | 200 ms | 400 ms |
| --- | --- | --- | --- |
| Before | No end; 44,554 calls had no outcome after 15 s | not run | not run |
| The window closes to 4 KiB | 7,290 in 6 s | 14,620 in 8 s | 19,000 in 11 s |
| And the delay is set at once (chosen) | 3,305 in 5 s | 7,916 in 7 s | 8,254 in 11 s |

**Left.** Most calls of the first second or two are still refused. Until the way has run empty nothing tells a longer one from a narrower one, and guessing "longer" is what
dropped clients in [an earlier trial](longer-link-passes-for-full.md).

**Tests.** `refusals_end_while_disks_that_have_grown_slower_stay_so`, among the surges, fails without the mend. Since [the window keeps its peak](../commit-path.md#the-window), none are refused at 120 ms. `disks_that_grow_much_slower_get_nobody_refused_while_there_is_room`, at 200 ms, is still expected to fail.
