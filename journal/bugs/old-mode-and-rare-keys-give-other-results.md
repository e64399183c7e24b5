# The old mode and rare keys gave other results than in Node

Found by running test262 beside Node 26, with its tests of the old mode, and by trying a tester's table of small differences again.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `tiles[NaN] = 7` could be read back from a typed array | QuickJS did not take `NaN` for an index | `index-that-is-not-a-number` |
| `with (it) var gold = 1` left `it.gold` alone | The bundler renamed the variable, if it was declared twice and any file read a global of its name | The build restores the name |
| Two ways to write `"use strict"` with an escape made a function strict | The bundler prints the text without it | The build empties that text |
| `pop` threw on a proxy with a `defineProperty` trap | A check of fixed properties was too wide | `definition-through-a-proxy` |
| An iterator helper threw if its source used it while being closed | It counted as running before its first step | `return-before-the-first-step` |
| `Turn.Left ** 2` did not build for a negative member of an enum | The bundler leaves out the brackets | The build adds them where the parser stops, so no text is mistaken for code |

**Cost.** The bundle is parsed once more for each such power.

**Tests.** Each patch's own, "a CommonJS file keeps its mode after an escaped directive, and its names inside `with`", and "a negative member of an enum can be raised to a power".
