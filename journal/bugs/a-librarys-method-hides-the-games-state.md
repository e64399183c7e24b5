# A library's method hid the game's state, and a library could not cache on a pattern

**Found by** a model that tried the mends of hidden state in TypeScript logic.

**How it showed.** A top-level object of the game's was unguarded if the first function of its prototype came from a library, as `_.memoize(f)` does. A call that changed it committed, and the change was gone.
XRegExp failed every call that gave it a top-level pattern. That was new, since patterns had only just been guarded.

**Causes.** An object belonged to whoever wrote the first method of its prototype, though the order of a plain object's methods says nothing. And XRegExp keeps a cache on each pattern that it is given.

**Fix.** A prototype without a `constructor` is the game's if any of its methods is. A library may write to a pattern, as it may to its own instances.

**Left.** The same tester found three more places where a change vanishes, which have a test that is expected to fail, and a `scratch` instance of a decorated class that cannot be changed. There was no time to try those. They were [mended later](state-hides-inside-a-library.md).

**Test.** "a library may keep a cache on a pattern, and its method hides none of the game's state", in `hidden-state.test.ts`.
