# A client with thousands of keys never caught up

Found in a profile of `./bench abuse/churn-of-keys`, where two thirds of the committed thread's time went into looking for commits in the history.

**Cause.** A connection that is behind looks for each of its topics' commits, up to the latest. With over a thousand topics that takes several slices, and on a busy node there are new commits by then.
So it began again, and could become live only in a pause between commits. Its transactions came, but it took the thread's spare time.

**Fix.** If the commits and their rows are fewer than its topics, it follows them all without looking.

**That slowed many ranges.** A model that tested the views found this by reading. For 2,500 ranges, a commit of ten rows is too long to follow, so it is read, which looks for every topic.
That was now done for each commit, even if it touched none. A resume after 200 such commits took 3,200,000 rows of work, and one after 300 took 86,000.
At the first commit that is too long, the connection now looks for its topics in the rest of the block after all.

**Tests.** `a_client_with_thousands_of_keys_catches_up_although_commits_never_pause` and `thousands_of_ranges_are_not_sought_again_for_each_commit_elsewhere`, in the views' `resumes.rs`.
