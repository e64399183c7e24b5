# A row whose key got wider was reported as inserted and deleted

Script: `widened-key-is-reported-as-deleted`. Found by a model that tested the clients.

**How it showed.** A TypeScript page without bindings kept a list by each update's changes. After a key went from `u32` to `u64`, each row came as an insert
and then a delete, and the list was empty. The cache was right.

**Cause.** The old rows were searched with the new key, a `bigint`, which the old codec refused. C#'s tables without bindings compared keys only if their
types were the same.

**Fix.** TypeScript makes numbers of a key's bigints, where that is exact, before it searches. Converting the key's bytes was tried first, and broke the test
in which a `u32` key becomes an `i32`, since those types do not agree. C# converts the key if the types agree, as Rust matches such rows.

**Tests.** "without bindings, a row whose key gets wider is updated", in TypeScript and C#.

## Two suspicions from the same report

- Rust's `Finished::result::<C>()` compared types and not names, so a saved `Buy` read as a `Refund` with the same types. It is now `Undecodable`, as in C#.
  Test: `an_outcome_is_not_read_as_another_calls_with_the_same_types`.
- C#'s `Wait` and `PollUntil` took `Timeout.InfiniteTimeSpan` for -1 ms, and gave up after one poll. Test: `AnInfiniteTimeoutNeverRunsOut`.
