# The C# test adapter was too slow for a large transaction

**Found by** the full test run, once, at a load average of about 200.

**How it showed.** On Mono without a JIT, `06-large-transactions` got no `transaction` event within the suite's 30 s.

**Cause.** The adapter built a new dynamic codec for each of the 100,000 rows that it printed. The scenario took 29 s even on four free cores. I first blamed its JSON writer's regular expression, which was worth only 2 s.

**Fix.** It keeps one codec for each type, and the scenario takes 7 s. The scenario and the suite's patience are unchanged.

## The C++ adapter

The same scenario later failed once with the C++ adapter, at a like load. Under AddressSanitizer it built each transaction as one tree of JSON, copied that twice, and looked up its options twice for each row.
That took 12.3 s of CPU time, and the scenario took up to 45 s on half a CPU. It now appends each change as text, and takes 4.4 s. The scenario and the patience are again unchanged.
