# A closure made a library's state constant

Found by a model that ran npm libraries and small programs in Node, in 0.4.0 and in the mended build. No release had it.

**How it showed.** A game handed matter-js to a factory, or loaded it in a `.cjs` file. Each call that made a body then failed with "`_nextId` cannot be changed". So did a function that a library had bound to its own state.

**Cause.** The marks of constants had begun to pass through closures and bound functions. They stop at a library's functions and instances, but matter-js is made of plain objects with methods.

**Fix.** Each object notes whether a library's function made it. The marks stop at such a bound function. Behind a closure, they also stop at such an object if it has a library's method of its own.
What the game's variables hold directly is marked first, so no change that failed in 0.4.0 passes in silence now. To ask only for the method would have freed the game's own `{ n: 0, roll: seedrandom() }`.

An object that the top level of an ES module makes has no such note, since to find that line for each object would take quadratic time. A closure that holds one still needs `scratch`.

**Cost.** To make an object in a call tests one more flag.

**Test.** "a library that a closure holds may change its own state, and not the game's".
