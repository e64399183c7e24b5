# A client with thousands of keys never caught up

Found in a profile of `./bench abuse/churn-of-keys`, where two thirds of the committed thread's time went into looking for commits in the history.

**Cause.** A connection that is behind looks for each of its topics' commits, up to the latest. With over a thousand topics that takes several slices, and on a busy node there are new commits by then.
So it began again, and could become live only in a pause between commits. Its transactions came, but it took the thread's spare time.

**Fix.** If the commits and their rows are fewer than its topics, it follows them all without looking.

**Test.** `a_client_with_thousands_of_keys_catches_up_although_commits_never_pause`, in the views' `resumes.rs`.
