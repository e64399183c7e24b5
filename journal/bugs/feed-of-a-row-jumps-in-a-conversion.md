# The feed of one row went on with another after a conversion

**Found by** a model that tested the operator's tools. The [mend of renamed keys](feed-of-a-row-jumps-to-another.md) had left this case.

**How it showed.** A conversion filled the key `id` from the column `account`. `changes hero 1` printed Ann turning into Bob as one update, went on with Bob, and ended with 0.

**Cause.** Old and new rows were paired by the key's columns, also where code had made their values. The log has only the converted rows.

| Option | Outcome |
| --- | --- |
| Say in the manual that the feed follows the key | Tried first, since each line is true of that key. But whoever asks where a sword went is then shown another sword. |
| Fail at every conversion of the table | Reasoned only. Most conversions keep the key, and no row's history could cross one. |
| Run the conversion on the shown rows, and see which keep their key | Chosen. The command had compiled the module already. |

The log does not say which conversion ran. So each that takes the stored columns is run, and a row that any of them moves or fails on counts as moved. The feed of such a row
fails and says where to go on, and that of its table lists a deletion and an insertion. A copy is right with either.

**Cost.** The command runs the game's conversion once more for each shown row. That was not timed.

**Test.** `no_row_turns_into_another_when_a_conversion_changes_their_keys`, in `crates/cli/tests/all/changes.rs`.
