# An escaped secret stayed in an answer

**Seen.** `a_secret_is_removed_however_a_url_or_json_spells_it` failed in the first full run of the tests. A host's answer could have put a secret into the log.

**Cause.** The search took each `%` or backslash for the start of an escape if it could. A secret that holds `%25` was then not found in JSON, which escapes other characters but not that one.

**Mend.** The search follows both readings.
