# The TypeScript engine computed wrong values, which committed

Found by a model that built games as a new studio would, a model that compared the engine with Node, and a model that read other projects' bug reports. The model that mended them found those of the array with holes, of `new` and of `é`, with a generator and the tests of Bellard's QuickJS.

| How it showed | Cause in QuickJS | Patch |
| --- | --- | --- |
| A purchase of 9,000,000 passed a credit limit of 1,000 | A negative bigint and a negative float compared backwards | `negative-bigint-and-float` |
| A closure in a loop paid the wrong player | Variables were closed only on some ways out of a scope | `closures-of-each-round` |
| A receipt of 513 characters paid three times | `==` took a text in pieces for another type | `text-in-pieces` |
| `2030-03-14 18:30:15-05:00` was 05:00:15 | The offset was read as the time | `dates-from-text` |
| `[1, 2, 3]` was stored as `[1, 0, 0]` | `set` within one buffer overwrote its source | `typed-arrays-in-one-buffer` |
| `lastIndexOf(-1)` found nothing | A byte was compared with 16 bits | `last-index-of-a-negative-byte` |
| `{ ..."abc" }` was empty, and a new `WeakRef` had lost its target | Missing cases | `spread-of-a-text`, `weak-reference-lasts-for-the-call` |
| An array with holes kept elements after `length = 0`, and then had a wrong length | Deleting compacted the elements under the loop | `shortening-a-sparse-array` |
| `new (new A().B)()` called `B` without `new` | The parser misread the bundler's form, which has no brackets | `new-of-a-new` |
| `it.é` found the property `Ã©` | UTF-8 was looked up as Latin-1 | `names-beyond-ascii` |
| Tied players ranked differently, and `a < b ? -1 : 0` did not sort | The comparison was asked other questions | `ties-in-a-sort` |
| Rare orders and side effects of iterators, `groupBy`, proxies, `sort` and computed keys | Various | The other files |

**Fix.** One list of patches, in `sdks/typescript-logic/engine/patches`. [Giving Node's results](../giving-nodes-results.md) has the choices. A stored module keeps its engine, so `status`, `publish` and `rollback` name one that has the engine of 0.4.0.

**Cost.** Authors must build and publish again. Emberfall's module grew from 1.91 to 1.97 MB, with all the other mends.

**Tests.** Each patch holds its own, which `test/patches.test.ts` runs. `test/node.test.ts` generates programs. "a new game passes its tests, and `dev` publishes each save that is right" checks the warning.
