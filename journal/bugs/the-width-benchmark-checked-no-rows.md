# The benchmark of width checked no rows

**Symptom.** None. It was found by reading, while the action mix was being added to `./bench width`.

**Cause.** The check asked whether every cached `Avatar` and `Monster` equalled the world's. The clients had been given no row types, so they cached dynamic rows, and the
typed tables were empty. The check passed on nothing. Even with row types it would have passed a cache that lacked rows.

**Fix.** The clients now cache the game's row types, as the bots do. Each cache must equal the world's rows in the cells around its player, both ways.
