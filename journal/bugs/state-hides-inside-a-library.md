# State hid inside a library, behind `require`, and in a closing iterator

**Found by** a model that tested TypeScript logic. The model that mended these found the last two rows.

| How it showed | Cause | Mend |
| --- | --- | --- |
| `monsters.get("orc").hp--` on a `Map` of immutable.js committed, and was forgotten | The walk that marks constants stops at a library's instance | The game's objects are known by their origin, and are *lent*, as below |
| So did a change to an export of the game's CommonJS file, through `export *` or a nested `require` | Only files that an `import` named were looked at | Each file's loader notes its exports |
| So did a change in a generator's `finally` while an exception closed it, or in a `DisposableStack` | The refusal was an uncatchable exception, and the language drops or wraps exceptions there | It is no longer an exception once it reaches the game's code. The call ends on the spot |
| A `scratch` instance of a decorated class could not be changed | The bundler keeps its private fields in weak maps, whose values were all constant | An entry's value gets the mark of its key |
| `id = next++` in a class's field changed a closure's variable in silence | QuickJS gives the initializer of fields line 0, so it was nobody's code | It has its class's line |
| A library failed when it changed its own `exports`, if the game's CommonJS file held those | The bundler makes that object, so it did not count as the library's | Whatever has a library's methods, and was not made for the game, is the library's |

## Whose is an object inside a library?

| Option | Verdict |
| --- | --- |
| Walk on through a library's instances | Not built. It would reach the library's caches, and nothing in the heap tells those from the game's objects. |
| Make all that the game's code has made constant | Not built. A heap keeps its items in the array that it was given, and three.js moves the game's vertices. |
| Refuse only the game's own writes to such objects | It misses `_.assign(monsters.get("orc"), ...)`. |
| Also refuse a library's write, once the call has passed the object as an argument | Chosen. Reading the arguments from the stack at the write would have needed no hook, but `options = options \|\| this.options` overwrites them. |

`_.cloneDeep(ORC)` is made by a library, and is the game's all the same. So plain data that a function returns to the game at the top level counts too.
The first form took every such result, and so a getter gave away a library's own array, after which a sound call failed. Now the result must have no other holder, which its reference count tells.

The first form also counted `this` as an argument. A tester showed that this failed sound calls on a game's subclass of three.js's `Mesh`, so it no longer does.

A library's write still goes unnoticed if the call passes the object inside a new array or object. That cannot be told from the library's care of its own state without walking every argument, so it stays a known issue.

**Cost.** Each function call tests a flag, and its arguments too if anything is lent. At the best of 400 runs in turn on a busy machine, a loop of tiny function calls took 8% longer, and one of reads and writes of rows 2%. A lent array has QuickJS's slow form, as a constant one has. A game that reuses objects from a library's pool must wrap the pool in `scratch`.

**Tests.** Ten in `hidden-state.test.ts` failed before. Outside the repository, 61 uses of about 40 npm libraries ran in Node and on both engines. All 19 changes of hidden state had committed, and now fail. The others gave the same results as before, which are Node's except that luxon needs `Intl`.
