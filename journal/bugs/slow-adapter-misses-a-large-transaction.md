# The C# test adapter was too slow for a large transaction

**Found by** the full test run, once, at a load average of about 200.

**How it showed.** On Mono without a JIT, `06-large-transactions` got no `transaction` event within the suite's 30 s.

**Cause.** The adapter built a new dynamic codec for each of the 100,000 rows that it printed. The scenario took 29 s even on four free cores. I first blamed its JSON writer's regular expression, which was worth only 2 s.

**Fix.** It keeps one codec for each type, and the scenario takes 7 s. The scenario and the suite's patience are unchanged.
