# The build changed a program's meaning

Found by a model that built games as a new studio would, and a model that compared the engine with Node.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A release that added a static method stored `_Sword` in place of `Sword` | The bundler renames classes and functions | It now gives them their names back, and the build removes the calls that change nothing |
| `pathfinding` failed, and another library gave 900 in place of 50 | The whole script was strict | Each CommonJS file keeps its mode, and a library may add a global in a call |
| A player bought `constructor` from `import * as items` | That object inherited from `Object.prototype` | It has no prototype |
| `eval("hours")` gave this package's `hours` | The bundler joins all scopes | A direct `eval` in the game's files fails the build |

The first form of the mend for names removed a closing bracket too, so `const f = (function () {})` did not build. Test262 showed that within minutes of its landing.

**Cost.** A rebuilt game no longer finds rows that it stored under a name such as `_Sword`. A closure whose name shadows another pays for one call each time that it is made.

**Tests.** "classes are as in Node", "files and libraries load as in Node", and "a mistake at the top level fails the build, with its place".
