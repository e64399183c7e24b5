# A library's `eval` read another file's variable

**Found by** a model that tested the mends of logic in TypeScript.

**How it showed.** In a library that is an ES module, `eval("call")` gave this package's `call` in place of the library's own.

**Cause.** The bundler joins all top levels, and renames variables that clash. The build refused a direct `eval` by the bundler's warning, which it does not give for libraries.

**Fix.** The build looks for such calls in the bundle itself. One in a library that is a module now ends the call that runs it, in a way that cannot be caught.
The first mend failed the build instead. But the bundler keeps unused code that has an `eval`, so that refused libraries which had worked.
A CommonJS file had half of the same fault: its own variables keep their names, but its `eval` also saw those of the game. Such a file is now wrapped in a `with` that sends those names to the globals.

Giving a module Node's result was only reasoned about. Its renamed variables would need aliases that can be assigned to, which only `with` offers, and each of the module's statements would have to lie inside that.

**Cost.** A module's `eval` fails even if it names no variable. In a CommonJS library's `eval`, `typeof` throws for a name that only another file declares.

**Tests.** The two tests of a direct `eval` in `node.test.ts`.
