# An offer went to another hero than the heading named

Found by a model that tested the browser game and the console, in Chromium, with no script.

**How it showed.** With nobody picked, 5 of 30 offers made while walking went to another hero. An offer cannot be withdrawn. A reload also
dropped the pick.

**Cause.** The heading, the ring on the map and `propose` each found the nearest hero for themselves, and the heading did so only every 250
ms.

**Fix.** The partner is one field, set where the heading is written. That leaves a heading that changes between the player's glance and the
click, so it keeps its hero while the pointer is on the form or a field has the focus, unless that hero leaves the view or another is
picked. The button's focus does not count, since it lasts through the next walk. The pick is kept beside the pass. The ring now follows up
to 250 ms late.

**Tests.** The first three in `page.test.ts`. The first holds the panel's timer while a hero comes nearer. Its first form cleared all of the
page's timers, which would have stopped the SDK's too.

The test of the pick failed once under load. It clicked while the view still glided: 4 of 4 such clicks missed, and 0 of 4 after a second.
One miss started a walk, and the test then waited in vain for the old place. It now lets the view settle, and puts the hero back.
