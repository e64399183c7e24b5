# A hero's name could turn a price around

Found by a model that tested the browser game and the console, in Chromium, with no script.

**How it showed.** A hero whose name ended in U+202E offered 10 Ore for 910, and the row read 019 beside a live Accept.

**Cause.** Names were joined into sentences as strings. The test showed that no control character is needed: a Hebrew name moved the
quantity to the other side of the colon.

**Fix.** Every name on the page comes from `nameTag`, and is an inline block, which the browser orders apart from its line. It is cut at its
edges and set in italics, so that a name that reads like an offer is seen to be a name. Labels on the map are narrowed and clipped; that was
checked only in a screenshot.

**Options.** Refusing such names would leave out honest ones that run from the right. A plain `bdi` was not tried, since by the Unicode
algorithm U+2069 or U+2029 in the name ends the isolation. A greatest width alone was tried and failed: 32 wide letters still pushed "gold"
onto a second line. In an offer the name now shrinks instead.

**Tests.** Five names in `page.test.ts`, in offers both ways and in the news. They read the characters in the order of their places on the
screen, since the page's text was right all along. All five failed before.
