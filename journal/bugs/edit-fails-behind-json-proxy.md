# Commands that had run reported a plain failure

Scripts: `edit-fails-behind-json-proxy`, `rollback-behind-proxy-looks-failed`, `edit-lands-after-changes-says-no` and `call-gives-up-before-its-id`, from a
model that tested the tools for data.

**How it showed.** A committed edit exited with 1 behind a gateway whose 504 had a `code`, and so did a publish and a rollback behind any 504. An edit that
waited behind a long migration exited with 3 and advised `changes`, which showed nothing; it committed later, 7 times of 7. And `call` failed if its first node
died while it fetched an ID.

**Cause.** Three commands each had a rule for "may have run", and the others had none. An edit had no ID that its command knew.

**Fix.** `ApiError::may_have_run` decides for all, and `outcome.rs` turns that into the exit status.

- A request surely did not run only if no connection was made, or the answer has the form of a node's error and one of its listed codes. ureq's errors do not
  say when they happened, so its connector is wrapped to mark those from before the first byte.
- A success counts only if it has a field that the node's answer has. A header would be simpler, but proxies drop those.
- Reading the handlers showed that a voter's command that timed out, a failed disk, an `open` that had not committed and a call's second attempt answered with
  codes that mean "did not run". They now answer `outcome_unknown`.
- A command that had succeeded exited with 1 if it could not print. That is now 4 for all, as it was for `call` and `edit`.

Better advice alone would have passed the script for the late edit. But behind a proxy the command never sees the node's error, so there is no ID to cancel, and no look at
the world rules out an edit that is still on its way. So `edit` now chooses its ID first, and cancels it if the answer is lost. One statement may take 20 attempts, each with an ID.
Letting the node run through the caller's IDs was considered, but one ID would then not settle the edit. So under an ID the node tries once, and the command does the repeating.

A publish and the timers' commands got no such ID. They exit with 3 and say what to look at.

**Cost.** An edit costs a stream and one more request, and needs upgraded nodes. So does `open` to report success, and so did `purge` [at first](purge-disowns-a-voter-of-the-last-release.md). A proxy's own refusal, such as a 413, now gives 3.

**Tests.** `crates/cli/tests/all/lost_answers.rs` runs 17 commands against nine false or missing answers. All its tests fail against the last release.
