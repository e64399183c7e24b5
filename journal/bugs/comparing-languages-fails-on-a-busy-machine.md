# The comparison of Emberfall's two languages failed on a very busy machine

**Found by** a run of all suites on a machine with a load of over 500.

**How it showed.** The first run, in Rust, had 5% of its calls rejected, where the check allows 3%.

**Cause,** by reading. The two runs use a writer without a stopwatch, so that both make the calls in one order. The rehearsal that chooses those calls had a stopwatch, and so ordered them by how long they happened to take.

**Fix.** The rehearsal has no stopwatch either. The limit is unchanged.
