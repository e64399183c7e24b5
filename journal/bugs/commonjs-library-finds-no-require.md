# A CommonJS library found no `require`

Found by a model that ran npm libraries and small programs in Node, in 0.4.0 and in the mended build. No release had it.

**How it showed.** A library asked `typeof require === "function"`, as UMD files do. It took its fallback, and a price of 0 committed in place of 900.

**Cause.** The bundle's format had changed to CommonJS, so that each file keeps its mode. In that format the bundler expects its host to have `require`, and the engine has none.

**Fix.** The build gives each CommonJS file a `require` that throws. The bundler has already resolved each call that names a file. A module has none, as in Node.

**Cost.** One more closure for each such file, at build time.

**Test.** "a CommonJS file has `require`, and a module has not".
