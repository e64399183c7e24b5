# A save in a listener named a stream that was being given up

Scripts: `unknown-calls-id-is-given-to-another-call`, `csharp-unknown-calls-id-is-given-to-another-call` and `save-made-at-a-switch-stops-the-client`.
Found by a model that tested the clients.

**How it showed.** A purchase was lost on its link at a switch of players, or when all disks went back, and finished as unknown under `3-1`. The game saved
in its listener, as the manual says. After a reload another purchase committed under `3-1`, so a look-up of the first said `committed`. With a second call
pending, the save held request 2 without request 1, and every reload stopped with `Malformed`.

**Cause.** All three SDKs reported the calls in doubt first, and gave the stream up afterwards. A save in between named the old stream without the call that
held its next number. A call made in between was numbered on it.

**Fix.** A refusal of the stream now marks the calls in doubt with their old IDs and gives the stream up, in one step. Only then are they reported. A flag
that only `save` would heed was considered, but it would have left the calls that listeners make numbered on the old stream.

Reading for the same mistake gave a second window. A returning player's client resumes its old stream once, to shut the old connection out, and a save in
that connection's `connected` listener named the stream too. A save now leaves out a stream that is being left, unless it holds a call on it.

**Cost.** If a Welcome has shown a call's ID to be a twin's, and the stream is gone before the outcome comes, the call now ends as unknown under `0-0`
instead of as `id_taken`. Saves have no way to say the latter, and under its old ID a look-up would give the twin's outcome.

**Tests.** The scenarios `09-save-at-a-switch`, which failed in all three SDKs before the fix, and `09-save-on-returning`. The first version of the latter
forgot that the save also holds the returning player's own call, and so failed with the fix too. In TypeScript, also "a listener that hears of a lost call
neither saves nor calls on its stream".
