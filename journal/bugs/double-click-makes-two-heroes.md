# A double click on Enter made two heroes

Found by a model that tested the browser game and the console, in Chromium, with no script.

**How it showed.** Each had its starting gold, and only one could be played.

**Cause.** The form could be sent again while its request was out, and each request makes a hero.

**Fix.** The button is disabled until a refusal comes, which stops the Enter key too.

**Tests.** "a double click on Enter makes one hero" in `page.test.ts`, which counts the heroes' IDs, and "a name that was refused can be put
right".
