# Libraries hid a missing global, and could not change their own parts

**Found by** a model that tested TypeScript logic with npm libraries on a real node.

| How it showed | Cause | Mend |
| --- | --- | --- |
| zod called every address invalid, date-fns put one moment on two days in `tz("UTC")`, and i18next chose wrong plurals | They caught the `ReferenceError` for `URL` or `Intl`, and took it for bad input | Reading one of those ends the call. `typeof` still works, and so does a `try` while a library loads |
| After one top-level `encode` of protobufjs, msgpackr or cbor-x, every later one failed | The result is a view of the library's pool, and the whole buffer became constant | A library's buffer that also has a view which is not constant stays open, outside the constant views' bytes |
| msgpackr's `unpack(CONSTANT)` failed | It keeps a `DataView` on the array | A library may set properties on a typed array, as on a pattern |
| After `const { Bodies, Common } = Matter`, every new body failed | All plain objects in the game's variables were constant | An object with a library's methods stays the library's, if it was made as a library loaded |
| tweetnacl and cron-parser did not build | The bundler ignored `"browser": { "crypto": false }` | Such a module is empty, if no package has its name |

**What was not done.**

- `Buffer`, `process` and `crypto` can still be caught. Code for both Node and browsers tries them on purpose, and its other way gives the same result.
- Sparing every plain object with a library's methods would have been simpler, but a counter from a library's factory would then lose its changes in silence.
- The bundler's platform for browsers would have chosen other files for libraries that work today. random-js has no `browser` field, and still does not build.
- validator fills its defaults into the options that it is given, which fails for a constant. `_.defaults(state, ...)` does just the same, so this stays a known issue.

**Cost.** A call now also fails if a library tries `Intl` and has a right answer without it, as date-fns has for a fixed offset and i18next for English plurals. A tester showed that i18next no longer built with `en-US`, so `Intl.getCanonicalLocales` may still be tried. Each `require` passes through one more function.

**Tests.** "no `catch` hides that `Intl` or `URL` is missing, except while a library loads", "a constant view of a library's pool of bytes leaves the rest of the pool open", "a library may change a part of itself that the game has given a name", and "a library builds if browsers go without the module of Node's that it asks for".
