# A call that was made in a handler expired early

Found by a model that recorded clients while nodes failed under load.

**How it showed.** Three Rust calls with a patience of 0.4 to 0.6 s were refused as expired about 0.1 s after they were made. Each was made in a
handler, late in a long poll that followed a reconnect. None of them ran.

**Cause.** `call_within` counted from the time that the driver had last told, which in a handler is the start of the poll. A slow clock exchange was
the first guess, but the record showed that the poll had not returned for half a second.

**The fix.** A pool tells its clients how its time relates to the system's clock, and `call_within` reads that. Reading the clock before each event was
not tried: it would cost every event, and miss a handler that is slow itself. A client with a driver of its own still reads no clock.

**Test.** `patience_counts_from_the_call_however_long_ago_the_pool_told_the_time` in `crates/client/tests/all/movement.rs`.
