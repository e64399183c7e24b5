# The logic benchmark lost its SDK

`./bench logic` writes a crate of 350 tables, whose manifest named `../module` from the benchmark's own folder. That folder moved from `crates/` to `engine/`,
so the path led nowhere. No test builds that crate, since it takes a minute. A model that tested the writer saw it by reading, and the path is mended.
