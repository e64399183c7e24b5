# A resumed import went on from the wrong row

Found by a model that tested the latest mends, with `resumed-import-skips-rows`. It came with [the mend of a repeated batch](resumed-import-repeats-a-batch.md).

**How it showed.** An import was killed, a publish made a column required, and the import was resumed. 109 and 219 of 100,000 rows were never imported. After a publish that
added a column, a deleted row came back. Each time it exited with 0.

**Cause.** The world tells only how many batches it has made. The command cut the file again to learn their rows, by the rows' encoded sizes, which the publish had changed. By
reading, a file that was edited meanwhile did the same, and so did a row and a request from different lines.

| Option, all but the last only reasoned about | Verdict |
| --- | --- |
| Refuse if the schema has changed | The operator is left with no way to learn the row. |
| Keep each batch's last row in its outcome, or in its mark | The first changes a message between nodes, and the second weakens `id_taken`. |
| The same number of rows in every batch | A few large rows would make every batch of a long file tiny. |
| Cut by the file's text | Chosen. No publish changes that. |

**Fix.** Batches are cut by how much of the file their rows take, which is read without the table. The request that the command names ends in a checksum of the file, the row, the ID
and the limits of a batch, so anything else is refused. The row is found before the cells are read by their types. So if a publish has made the file unfit, the error says from which row to
import a mended one.

**Cost.** One more pass over the file. JSON Lines are longer than their encoding, so such a file may take more batches. The request has four parts in place of two.

**Test.** `an_import_goes_on_from_the_right_row_after_a_publish_and_refuses_another_file`.
