# A large error page ended the retries

Script: `large-error-page-ends-the-retries`. Found by a model that followed up the project's own reports.

**How it showed.** A 503 with a page of 300 KiB was final, with an hour of retries left.

**Cause.** Both the sender and the writer made the size a final error, whatever the status.

**Fix.** The sender only reports the status and headers of such a response. The writer lets those decide on a retry, and the size only on what the game gets in the end.
Passing on a body that is cut just past the limit would have been simpler. But removing secrets can shorten it, and it would then pass for whole.

**Cost.** None.

**Tests.** `the_last_attempt_comes_when_the_time_is_up_whatever_the_size_of_the_error_page`. For the sender, `many_headers_are_read_and_a_page_over_the_limit_keeps_its_status`.
