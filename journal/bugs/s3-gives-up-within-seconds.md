# A backup to S3 gave up within seconds

Scripts: `s3-gives-up-within-seconds` and `s3-backup-needs-the-right-to-list`, found by a model that tested from other projects' bug reports.

**How it showed.** Under 30 s of `SlowDown`, the command failed after 2 to 7 s. It never repeated a 400 `RequestTimeout` or its own timeout. After a failed download,
`restore --check` said that a good backup was none. A key that could not list the bucket got a 403 that named no right.

**Cause.** The library draws each wait anew from 100 ms upward, and its time for retries was shorter than one request's. The download's thread only closed its pipe.

| Option, each only reasoned about but the last | Verdict |
| --- | --- |
| Give the library longer waits | It would still repeat no 400, and a mistyped endpoint or a missing role would take minutes to show. |
| Repeat its calls from outside | It gives the status only as text. |
| Send its requests ourselves | Chosen. That place sees the status and the whole body, and can skip malformed headers. It is patient only once something has been reached. |

The cost is that the library's own variables for its HTTP client, such as `AWS_PROXY_URL`, no longer count. The manual named only `AWS_ALLOW_HTTP`, which does.

A download's error now reaches whoever reads the pipe. A 403 names the rights. Taking it for "absent" would let a key that may only write overwrite a backup, on servers that ignore `If-None-Match`.

**Tests.** `crates/cli/tests/all/s3.rs`. No test waits for the timeout of five minutes.
