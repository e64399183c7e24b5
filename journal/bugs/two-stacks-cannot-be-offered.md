# Goods that the pack showed could not be offered

Found by a model that tested the browser game and the console, in Chromium, with no script.

**How it showed.** After offering all 40 Ore, buying 1 and letting the offer lapse, an offer of 41 got "You cannot spare that much".

**Cause.** The pack adds up all stacks of a good, but an offer comes out of one.

**Fix.** The module has a call `merge`, which the page makes first when its largest stack is too small. That costs such an offer one more
round trip. The call is last in the module's list, and no bot makes it, so the workloads are as they were.

**Options.** `combine` gives the exclusive or of two kinds, so Ore and Ore would make Timber. `propose` cannot draw on other stacks by
itself, since only the page knows which kinds are one good.

**Tests.** "all that the pack shows can be offered" in `page.test.ts`, and `merging_keeps_the_goods_and_takes_each_of_ones_own_items_once`.

The first of those failed once on a busy machine. By reading, it offered to whoever was nearest, which can be the hero of the test before. That hero leaves when its session ends, and the page then rightly
says that it has walked away, in place of the words that the test waits for. The test now picks a hero who stays, and so does the next one, which had the same race.
