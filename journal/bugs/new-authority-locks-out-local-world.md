# A new authority locked a local world out

**Found by** a model that tested the operator's tools.

**How it showed.** After the three steps of `authority`, `cluster` refused its own directory.

**Cause.** A local world is known by a copy of `ca.pem`, which had to be equal and was never updated.

**Fix.** One common certificate is enough, and each step updates the copy. So a step that breaks off locks nobody out.

**Test.** `the_authority_changes_in_rolling_restarts` in `crates/cli`.
