# A click picked another hero, and a second press acted again

**Found by** a model that tested the console and the example's page in a browser.

**How it showed.** No click on a walking hero picked it. Enter pressed twice made two offers, and a double click on Accept reported a failure.

**Cause.** Clicks were tested against cached positions, while others are drawn 250 ms in the past. Only one button ignored a second click, and only
from the mouse.

**Fix.** Clicks use the drawn positions. The three buttons share `ignoreRepeats`.

**Test.** `examples/emberfall/web/test/page.test.ts`.
