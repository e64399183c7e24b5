# A tick copied a watched list for each row

**Found by** a model that tested queries and views.

**How it showed.** Two players watched a subquery with a list of 4,096 values. A tick woke 18,000 monsters, and a node of 2 GiB ran out of memory.

**Cause.** A commit, and a read that it overtakes, keep a filter for each joined value. Each copy of a filter had its own tests.

**Fix.** Copies share their tests, as `SharedTests`. Long ones carry a digest, or hashing them for each row would still have been a product. Short ones
hash as before.

**Test.** `a_tick_does_not_copy_a_watched_list_for_each_row` in `engine/views/tests/query_memory.rs`.
