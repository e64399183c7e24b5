# An open console ignored a pasted link

Found by a model that tested the browser game and the console, in Chromium, with no script.

**How it showed.** Nothing happened, and the administrator's token stayed in the address bar.

**Cause.** The link differs only after the `#`, so the browser loads nothing, and the page read it only at its start.

**Fix.** The page reloads on `hashchange`. Signing in on the spot would have had to stop the old loop and drop another world's plots.

**Test.** "a link that is pasted into an open tab signs in" in `console.test.ts`, signed out and then signed in.
