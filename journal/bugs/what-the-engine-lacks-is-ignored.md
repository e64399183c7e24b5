# What the TypeScript engine lacked was passed over in silence

Found by a model that built games as a new studio would, a model that compared the engine with Node, and a model that read other projects' bug reports. A named time zone gave UTC's day, `RegExp.$1` was `undefined` and so an order of five stored one, and `TextDecoder` ignored `fatal` and `stream`. A conversion that `game` did not list never ran.

**Cause.** QuickJS has no `Intl` and no such properties, and the package's own globals took no options.

**Fix.** The `toLocale` methods give what Node gives in American English and UTC, and throw for anything else. `RegExp.$1` and its like throw. The codecs are whole, and `structuredClone` knows errors, boxes and views. An unlisted conversion fails the build.

**Cost.** A rebuilt game writes `1/31/2030` and `1,234,567`, where it wrote `01/31/2030` and `1234567`. `localeCompare` now puts `ada` before `Zoe`, as Node does, and is slower.

**Tests.** "what the engine lacks throws", and "globals are as in Node".
