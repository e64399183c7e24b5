# The build rewrote a text

Found by a model that ran npm libraries and small programs in Node, in 0.4.0 and in the mended build. No release had it.

**How it showed.** A game stored a script that ended in `//# sourceMappingURL=hud.js.map`, and the row had `sourceMapIgnored`.

**Cause.** To ignore a file's own source map, the build changed its comment with a pattern, which also matched inside strings.

**Fix.** The build leaves the text alone, and appends the comment of an empty map. The bundler heeds only the last one.

**Cost.** None.

**Test.** "a text that looks like the comment of a source map is kept".
