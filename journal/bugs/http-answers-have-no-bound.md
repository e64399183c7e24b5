# One player's HTTP queries killed the primary

Script: `http-answers-have-no-bound`. Found by a model that tested the system under load.

**How it showed.** Answers of 24 MB, each on a connection that stayed open. A primary of 1 GiB died at the 22nd, and none was refused, though large answers may take 256 MiB in all.

**Cause.** Our socket did not say that it takes vectored writes. So hyper copied each body into the connection's own buffer and dropped the original, which owned the room. That buffer keeps its size
until the connection ends. The bound had no test through a socket.

**The fix.** The socket forwards vectored writes, so hyper holds the body itself until the last byte is taken. No other option was tried. Reading the code showed the same mistake twice more: a text was counted
only once it was complete, by its length and not its buffer, and the text of 4 KiB of rows, which long column names make many times larger, not at all. Now a text takes room before its buffer grows.

**Cost.** A buffer grows by half, and the old one counts until it has been moved. So the script gets 6 answers of 24 MB at once, where 10 would fit by their length. The node grew by 268 MiB.

**Test.** `answers_that_nobody_reads_keep_their_room_until_their_callers_leave` in `crates/cli/tests/all/memory.rs`. The old program refused none.
