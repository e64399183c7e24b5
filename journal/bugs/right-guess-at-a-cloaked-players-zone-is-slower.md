# A right guess at a cloaked player's zone was slower

**Found by** a model that tested the promise of privacy at a7d56ffb.

**How it showed.** Eve looked a cloaked player up by key and a guessed zone, 1,000 times in one query. A right guess took twice as long.

**Cause.** The rule's keys, which the guess had narrowed, were compared first. Only a right guess went on to the flag, past a long column.

**Fix.** Hints, the flag and the remainder are tried before the keys, and all keys are read even if the first differs.

**Test.** `a_hidden_row_is_read_as_far_for_every_guess` in `engine/views`.

## A hidden row's length

Timing still showed how long a hidden row was, since each column before the rule's was checked again on the way. Stored rows are valid, so a text, or a list whose elements have one width, is now stepped over by its length.
These are the best of 300 look-ups of a hidden row by its key, in a debug build on a busy machine:

| The column before the rule's | A few bytes, before | 50 KB, before | A few bytes, now | 50 KB, now |
| --- | --- | --- | --- | --- |
| A text | 4.5 µs | 32.9 µs | 4.7 µs | 4.7 µs |
| A list of `f32` | 4.6 µs | 42.0 µs | 4.8 µs | 5.0 µs |
| A list of `u32` | 4.6 µs | 82.4 µs | 5.0 µs | 68.6 µs |

**What remains.** A list whose elements differ in width does not store its length in bytes. A value that the rule itself tests is read whole, and so is any row by the commit that writes it.
Storing that length would change the format of every row on disk and on the wire. A copy of the primary key's index for each branch of a rule would avoid the look-up, but would take memory from worlds that are already full,
and would do nothing under a remainder. Neither was built.

A list of whole numbers is now stepped over by counting the bytes that end a number. For 51 KB that took 31 µs in place of 99 in a debug build, and the same loop alone took 1.9 µs when it was optimised.
A short list takes 0.07 µs, so **the length still shows**.

**Tests.** Those in `crates/schema/src/layout/stepping.rs`. One is expected to fail.
