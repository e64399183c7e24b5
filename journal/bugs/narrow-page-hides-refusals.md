# A narrow page hid every refusal

Found by a model that tested the browser game and the console, in Chromium, with no script.

**How it showed.** At 800 px or less, accepting an offer that one could not afford showed nothing.

**Cause.** The style sheet hid the news there.

**Fix.** The last three lines are fixed to the bottom of the window. Leaving them on the map would not do, since the map has scrolled away
when the player is at the panels.

**Test.** "a narrow page shows a refusal where the player is looking" in `page.test.ts`.
