# A resumed import brought deleted rows back

The limit was admitted in the manual, and a model that tested the tools for data showed it with `resumed-import-repeats-a-batch`.

**How it showed.** An import was stopped while a batch's answer was lost. The `--from-row` that it printed made that batch again, and a gift was claimed twice.

**Cause.** The batch's ID died with the process.

**Fix.** A batch whose answer is lost is settled by cancelling its ID. That alone fails when no node answers, or the process is killed. So a stream's IDs now
stand for consecutive batches, and a batch that is not made ends its stream. The error and each line of progress name a row with its ID, and
`--request-id` walks forward from there, cancelling, to the first batch that was not made. A stream keeps 64 outcomes, and a line of progress may be older than that. But an
outcome is let go only because later IDs were used, which proves that its batch committed. A file of progress beside the input was considered; it needs a
writable place, and is still one batch behind.

An import that stops part of the way now exits with 3, since repeating it whole is not safe.

**Cost.** A new stream for each batch that is refused and tried again. After an hour the stream has expired, and the command says that it cannot tell.

**Test.** `an_import_that_goes_on_from_any_of_its_lines_repeats_no_batch`, which fails against the last release.
