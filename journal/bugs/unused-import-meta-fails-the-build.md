# An unused `import.meta` failed the build

Found by a model that ran npm libraries and small programs in Node, in 0.4.0 and in the mended build. No release had it.

**How it showed.** `import { Option } from "effect"` did not build, because of a file of that library that the game never used.

**Cause.** The bundler's warning of `import.meta` had been made an error. It warns as it reads a file, before it removes unused code.

**Fix.** The bundler puts a name in its place, and the build fails only if that name is left in the bundle.

**Cost.** One more pass over the bundle's tokens.

**Test.** "a library may have `import.meta` in code that the game does not use".
