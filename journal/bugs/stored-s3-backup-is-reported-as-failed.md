# A stored S3 backup was reported as failed

**Found by** a model that tested the operator's tools.

**How it showed.** The answer to the upload's completion was lost. `backup` exited with 1, though the object was whole.

**Cause.** Any error of that request was taken for a failure.

**Fix.** Each upload has a random mark in its metadata. After an error the command aborts the upload and looks: its own mark gives 0, another or none
gives 1, and no answer gives 3.

**Test.** `./test deploy s3`.
