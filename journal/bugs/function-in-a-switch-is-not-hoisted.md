# A function of one `case` could not be called in another

Found by a model that compared the engine with Node. The call threw a `ReferenceError`.

**Cause.** esbuild turns a function in a block into a `let` at the start of that block. In a `switch` it puts that at the start of the `case`, although all cases share a scope. The generator of scopes had given each case a block of its own.

**Fix.** The build turns it back into a declaration. The generator then showed that a renamed generator function had the bundler's name in the other cases. Such names are now set in a first case that never matches.

**Cost.** None, but for that case in a `switch` whose function hides another of its name.

**Tests.** "scopes are as in Node", and "a function of one `case` can be called in another, also in a library and at the top level".
