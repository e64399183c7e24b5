# Two backups to one S3 name both succeeded

**Found by** a model that tested the faults that the project had admitted.

**How it showed.** Two worlds' jobs ended together, and one world had no backup.

**Cause.** The command looked for the object, and then completed its upload without a condition.

**Fix.** The completion carries `If-None-Match: *`. The library offers that only for copies, so a second client adds the header. A server that ignores
it still has the race.

**Test.** `./test deploy s3`.
