# An import stores a joined file's header

**Found by** a model that tested the mends of `import`.

**How it showed.** Two CSV files with byte order marks and quoted cells were joined. The second header was stored as a row.

**Cause,** by reading. Only the first mark is stripped, so the second header's first cell counts as unquoted, and differs.

**Not mended,** for want of time. Its script in `tests/known-issues/data` is expected to fail.
