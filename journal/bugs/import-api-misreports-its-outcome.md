# A batch's answers broke the rules for calls

Scripts: `import-api-misreports-its-outcome`, found by a model that tested the tools for data, and `import-in-doubt-reads-as-not-run` and
`import-succeeds-under-dry-runs-id`, by one that tested the clients.

**How it showed.** With the standbys paused, a batch got an error with no `outcome` and `retry: false`, which the manual says ran nothing. It committed. A real
batch under its dry run's ID got status 200, and was not made.

**Cause.** The handler had its own copy of the calls' code for IDs. It took any refusal for its own without comparing marks, and a dry run ends as a refusal.
By reading, a batch on an expired stream also lacked the outcome `gone`.

**Fix.** The copy is deleted. Calls, edits and batches implement one trait, and `Gateway::settle` decides for all. `retry: true` would invite a second edit
from a caller that gave no ID, so an edit, a publish or a timer's command without one gets `retry: false` with the outcome `unknown`.

**Cost.** One more copy of a batch in memory. Answers have more fields.

**Test.** `a_batch_and_an_edit_are_answered_as_a_call_is`, which fails against the last release.
