# A change to hidden state vanished, and calls that kept none failed

Found by a model that built games as a new studio would, and a model that compared the engine with Node. A counter in a private field gave every call the ID 1. Meanwhile these failed: a monster made with `Object.create(ORC)`, a class with decorators, a library with a source map, a copy of a constant buffer, and the build of a map of 4 MiB.

**Cause.** The top level's values were frozen from JavaScript. That cannot reach private fields or closures, and programs can observe it. Whose variable something was, was guessed from its name and from source maps.

**Fix.** The engine [marks constants itself](../giving-nodes-results.md#constants), and a variable belongs to the file that was loaded.

**Cost.** A bit is tested at each write to a property or a captured variable. A call that changes a variable in a top-level closure now fails, unless that closure is wrapped in `scratch`. The guide had allowed it.

**Tests.** `test/constants.test.ts`.
