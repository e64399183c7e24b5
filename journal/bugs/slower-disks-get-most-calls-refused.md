# Disks that grow slower get most calls refused

**Open.** A model that tested the timers and the writer's load found it with `slower-disks-get-most-calls-refused`. The last release has it too.

**How it shows.** 100 players make 4,000 calls a second, and all voters' syncs begin to take 120 ms. In 6 of 12 such spells, most calls (96%) were refused as `Overloaded`
for as long as the disks stayed slow; 30 s were watched. Disks that are as slow from the start carry the same load with no refusal. Nothing is lost.

**Cause,** from reading. The writer's window gives [a longer way](longer-link-passes-for-full.md) one trial, at the first late step. If that is forbidden or dropped, the delay counts as a queue,
and a queue forbids the next trial. Otherwise the way's delay rises only while at most 4 KiB are on it, and a full window has 16 KiB. A link's round trip is measured anew after 10 s, but nothing else measures a disk's.
Which of the two ended the trial was not traced.

**No mend was tried.** It was found minutes before the release, and an earlier version of the trial had passed the surge tests and then dropped clients in real runs.
One option is to let a window that has stayed at its least size drain, and measure the way again.

**Test.** `disks_that_grow_slower_get_nobody_refused_while_there_is_room`, among the surges, is expected to fail. In its rig, commits fall from 4,500 a second to under 200.
