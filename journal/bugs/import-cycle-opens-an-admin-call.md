# An import cycle opened an administrator's call to every player

Found by a model that built games as a new studio would. Two files imported each other, and one declared a call with `access: ADMIN` before the other had set that constant. A player then granted itself 1,000,000 gold. Node refuses such files.

**Cause.** The bundler turns each top-level `const`, `let` and `class` into a `var`, so an early read gave `undefined`, which `call` took for "anyone".

**Fix.** The build turns them back into `let`, unless the file's own text has `var`, `enum` or `namespace` there. An `access` that is present and `undefined` fails the build too. Other options may still be `undefined`, since helpers pass theirs on and none of them grants anything.

**Cost.** Each read of a top-level variable checks that it is set. A game's own module can no longer be loaded with `require` or `import()`, since the bundler then declares its variables apart from their values.

**Tests.** "files and libraries load as in Node", and "a mistake at the top level fails the build, with its place".
