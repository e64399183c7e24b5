# Two backups to one S3 name both succeeded

**Found by** a model that tested the faults that the project had admitted.

**How it showed.** Two worlds' jobs ended together, and one world had no backup.

**Cause.** The command looked for the object, and then completed its upload without a condition.

**Fix.** The completion carries `If-None-Match: *`. The library offers that only for copies, so a second client adds the header. A server that ignores or refuses it still has the race. The first mend took no backup at all on one that answers 501, as a model that tested it found.

**Test.** `./test deploy s3`.
