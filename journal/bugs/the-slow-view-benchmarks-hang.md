# The benchmarks with a slow view print nothing

`./bench abuse/slow-view-alone` and its two siblings never ended.

**Cause.** The slow viewer's steps were filed as slow moves, and their outcomes were sought among ordinary calls. That panicked, and the panic waited for the abuser's thread, which nobody had told to stop.
The outcomes now go to their own list.
