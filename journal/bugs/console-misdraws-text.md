# The console drew text otherwise than it was stored

Found by a model that tested the browser game and the console, in Chromium, with no script.

**How it showed.** Several spaces became one, and a mark of direction reordered a name.

**Cause.** Cells collapsed white space and obeyed control characters. Inside a list or a struct, names in Hebrew also turned the numbers
between them around.

**Fix.** Cells keep their spaces, and show the escapes that `worldkeep query` prints. Each quoted string is isolated, which is safe once the
characters that end an isolation are escaped. The command let U+061C, U+200E and U+200F through, which reorder numbers too, and now escapes
them. Forcing all text to run from the left would have spelled honest names backwards.

**Tests.** The last two in `console.test.ts`. One compares the drawn characters with the command's output.
