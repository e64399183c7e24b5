# Giving Node's results

Testers found over twenty ways in which logic in TypeScript gave another result than Node, most of them in silence. It had been compared only with Rust, on fixed games.
So the first step was a test that generates programs and runs them in both. On 0.4.0, of 400 cases each, 57 of texts differed, 3 of numbers, 102 of dates, 41 of typed arrays and 329 of classes, and so did the first program of several files.

## The engine

A tester had tried four other builds of QuickJS, and none mended all the bugs. So this one stays, with a folder of patches. Each is found by its text and not by line numbers, and holds its own test.

- **Closures.** The tester had closed variables at each way out of a scope: after `continue`, and at three labels of a `try`. That left 1 of 49 wrong programs. Closing them as a scope is *entered* covers every way out at once, and costs one instruction for each captured variable.
  A `for` still needs its own close at `continue`, since its head is entered once. The scope of a `catch` was entered in dead code, and had to be moved behind its label.
- **Dates.** One line would have mended the reported offset, but a quarter of the generated dates differed, in many ways. So a new parser of about 350 lines follows Node's rules. None of 2,800 generated cases differs.
- **Ties in a sort.** I first listed these as harmless. But `a < b ? -1 : 0` left a list unsorted. Node's algorithm need not be copied: it always asks about the later element first, and any sort that asks the same gets the same order. For typed arrays it asks the other way round, which the generator showed.
- **`localeCompare`** went by character codes, which the guide said, but a list of names then differs from Node's. A small table now orders ASCII and Latin letters. All of Unicode's rules would add far more to each module.
- **Which engine is faulty.** A digest was proposed, but each studio compiled 0.4.0's engine with its own clang. New modules have a section with the engine's revision, and a module with an image and no such section is named.

I expected test262 and the generators to find what was left. They missed the worst of it: an array with holes kept elements after `length = 0`. That came from running the tests of Bellard's QuickJS, as did a wrong lookup of names beyond ASCII. Run those, and quickjs-ng's, at each release.

## The build

| Option | Verdict |
| --- | --- |
| Load each file as a module of QuickJS | Not built. It would get early reads, names and namespaces right by itself. But it loses the removal of unused code, and needs its own rules for CommonJS and for packages that are written for bundlers. |
| Keep esbuild, and restore what it drops | Chosen. It takes four small edits of the bundle, and one directive in the engine. |

esbuild's `keepNames` makes a call for every closure that is made, so the build removes the calls where the name is right anyway. Whether a `var` was one in the source is read from the source, through the map. For that, a library's own map is ignored, and its lines are those of the file that was loaded, as in Node.

## Constants

| Option | Verdict |
| --- | --- |
| Freeze from JavaScript, and guard assignments by rewriting | That was 0.4.0. It cannot reach private fields or closures. It makes inherited properties read-only, and sloppy libraries would ignore it in silence. |
| Compare the memory after a call | Not built. Reference counts change it, and it could name no line. |
| A mark on each object and captured variable | Chosen. Writes test one bit, and reads cannot tell. |

A library can catch the error, because lodash writes to a map inside a `try` to learn its kind. At first [the game could too](bugs/a-catch-hides-a-change-to-a-constant.md). immer freezes a map by replacing its methods, which it had skipped while constants were frozen, so that is allowed. A constant array is kept in QuickJS's slow form, as a frozen one was, so that the many fast paths need no check.

## Results

Test262's `language` and `built-ins` ran through the real build, each test in a call of its own, as strict code in a library. Asynchronous tests, `Temporal` and tests of refused syntax were left out.

| Of 30,292 tests | 0.4.0 | Now |
| --- | --- | --- |
| Passed | 29,791 | 29,901 |

Of the rest, 168 need `Atomics` and 31 `Promise.allKeyed`, 32 use promises, 52 compare a function's source, and 40 are refused by the build. The others throw, or fail in Node 20 in the same wrapper.

That comparison hid more than it seemed to. Node 20 fails each test of a newer feature, and the wrapper failed each that reads the global `this`. So we ran it again beside Node 26, with that `this`, and added the tests of the old mode and of detached buffers.
That found [four more wrong results](bugs/old-mode-and-rare-keys-give-other-results.md).

| Beside Node 26 | Tests | Passed | The rest |
| --- | --- | --- | --- |
| In strict mode | 29,571 | 29,215 | 251 fail in Node too, and ran again below. 52 compare a function's source, and most others throw or are refused by the build. |
| Those, the old mode, and detached buffers | 2,010 | 1,899 | Nearly all fail in the same way in Node. One counts a proxy's traps under `with`, which the guide lists. |

Six had failed for immutable buffers. Constants use those inside the engine and Node has none, so we removed their methods, between the two rows. Their other tests now throw, as in Node.

The engine changed again after those runs, so we ran test262 (3bdf15a6e2) again on the engine of 41be44af, now with `annexB`. Each test was a CommonJS file of a library, in each mode that it allows, in a call of its own.
Node 26 then ran those that had failed. A first run found [one more wrong result](bugs/a-function-in-a-block-overwrites-a-parameter.md), in 33 tests. These are the counts after its mend.

| Of 62,377 runs of 32,668 tests | Runs |
| --- | --- |
| Passed | 61,585 |
| Fail in Node too, in the same wrapper | 471 |
| Compare a function's source, which the guide lists | 102 |
| Are refused by the build | 91 |
| Fail the call for leaving work to a promise | 64 |
| Ran out of their second on a busy machine, so that their results are unknown | 42 |
| Throw or fail for `Intl`, or for a shared buffer that can grow | 20 |
| Look for a setter of `RegExp.input`, whose getter throws | 2 |

Of the 471, six fail another assertion than in Node, or with another value: three for that setter, one for the traps under `with`, and two for the name of the global object in Node's sandbox. The others fail alike, or loudly.
So no wrong result is left that the guide does not list. We left out 16,401 tests: asynchronous ones, modules, `import()`, expected errors of a whole script, `Temporal`, `Atomics`, other realms and `document.all`.

Twenty-four uses of npm libraries gave Node's results, among them lodash, zod, immer, moment, rxjs, mobx, three and lru-cache.

The speed was not settled. Five small loops ran in turn on both engines, but the machine was so busy that one engine's own times differed by up to 80%. Neither was ahead throughout.
