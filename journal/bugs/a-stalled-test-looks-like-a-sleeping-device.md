# A stalled test looked like a sleeping device

**Found** by a run of CI on a loaded machine, in which the TypeScript client's clock was 5 ms off in "the quickest ways set the clock until a later exchange rules them out".

**Cause.** The test set `performance.now()` and left `Date.now()` running. The client takes a gain of over 50 ms by the time of day for a sleep of its device, and rightly widens its bounds. So any stall of that length failed the test. Seven other tests set only that one clock too.

**Mend.** `setClocks` in `sdks/typescript/test/clocks.ts` sets both, and all eight use it. No assertion changed.

**Test.** With a `Date.now()` that gains 60 ms at each reading, two tests of `time.test.ts` failed before, and none does now.
