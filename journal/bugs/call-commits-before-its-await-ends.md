# A call committed before its `await` had ended

Found by a model that built games as a new studio would. An `async` helper took 60 gold and waited for a promise that nothing settled. The call committed, and the payee got nothing.

**Cause.** The engine looked only for queued jobs and rejections. A function that waits for a pending promise has neither.

**Fix.** No job runs after a call, so every `await` is unfinished, and the engine notes each. It also notes a function of the game's that is handed to a pending promise. A library's own pending promises still pass. The error names the line.
At the top level, the jobs of libraries now run, so lru-cache builds.

**Cost.** None for a call without promises.

**Test.** "a call that leaves work to a promise does not commit".
