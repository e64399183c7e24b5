# A publish overtook a rounded argument

Found by a model that tested the mends of the SDKs, and listed since as a known issue.

**How it showed.** A client was shipped ahead of the release that widened a price to `f64`. Its request was on its way at the publish, and the new module got 16777218 for 16777217.5.
The extended general test found a second form: an argument that equalled the client's default was left out, and the new module filled in its own, other default.

**Cause.** The SDK converts arguments for the version that it knows, and the world converts them on to the current one. Neither end could see that the two steps lose what one step would keep.

**Fix.** A request whose arguments may have lost something carries a fingerprint of the originals. If a later version makes up any part of them, they must have that fingerprint again in a recent version, or the call is refused for the moment.
At first only the current version counted, and the hash was of the bytes as they were. `orders.rs` showed a sound purchase refused when two publishes overtook it, and then when the publish reordered its parameters.
So the hash now takes fields in the order of their names.
[The design](../reading-results-across-releases.md#arguments-that-cross-a-publish) has the other options.

A model that tested the fix found three gaps.

- A client that was behind, and left out a parameter that had been dropped, was refused. The writer now looks for its types among the earlier versions too.
- An HTTP call was still rounded, since the node reads its JSON by the version that it knows. Such a call has no types of its own, so it is marked, and refused only if a publish widens one of its floats.
- A call that a save of 0.4.0 has pinned to a former version has no fingerprint. Giving it the same one would also refuse sound saved calls of clients whose release is not listed. [A second kind](second-publish-overtakes-a-saved-call.md) has mended it since.

**Cost.** Up to five bytes for each call of a client that is ahead, and one branch for every call in the writer. It needs format level 6. A client whose own release is not yet published may be refused at that moment although nothing was lost.

**Tests.** `travels.rs` in `compare-sdk` failed at 9 of 24 seeds for this. `a_call_that_was_cut_for_the_last_version_runs_only_if_it_has_lost_nothing` has the levels.
