# A change through a prototype vanished

Found by a model that tested the mended engine as a user. `++goblin.stats.kills` committed and was forgotten, if `stats` came from the goblin's prototype. So did a step of a text's iterator, and of `matchAll`.

**Cause.** Both the walk that marks constants and the guards had been written from examples. So we went through the engine's own list of classes, and tested each kind of object inside each kind that can hold one. Even for a value in a plain variable, 42 uses ended wrongly.

| Gap | Where |
| --- | --- |
| The walk did not get there | Prototypes, a function's `prototype` (which QuickJS makes at its first use), the prototype of a library's subclass, a `WeakRef`, a pattern's properties, what the game had set on a built-in object, and the exports of the game's own CommonJS files |
| Nothing asked | Four kinds of iterator, asynchronous generators, `arguments`, `compile`, `revoke`, disposable stacks, finalization registries, new private fields, those of a proxy, `enumerable`, a variable behind `with`, and a weak map's entry for a library's object |
| A call that kept no state failed | An iterator that had ended, `Math` once a constant held it, and a `scratch` array of which a constant was a second view |

**Fix.** The walk follows prototypes as far as their methods are the game's. Iterators are guarded at the two places that call any of them, in place of three of their kinds.
The global object's rule now serves all built-in objects: they are marked before the top level runs, and only what the game sets on them is constant.

The first form failed `new` of a game's subclass of zod's error, since zod adds methods to a prototype at its first use. Trying real libraries showed that. A library may now write to the prototype of a game's class, and to a subclass of its own.

We considered marking every object that the game's code had made, with no walk. That was not built, since a library may change the arrays and options that it was handed.

**Cost.** A built-in iterator tests one bit at each step. Each of the game's plain functions has its `prototype` in the image. A rebuilt game that made such changes now fails at that line.

**Test.** `test/hidden-state.test.ts`, all of whose tests failed before.
