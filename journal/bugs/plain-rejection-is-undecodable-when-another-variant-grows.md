# A plain rejection was undecodable when another variant grew

Found by a model that tested the mends of the SDKs.

**How it showed.** A saved call was rejected with `NoGold`. A release gave `Busy` a field, and the updated client got `Undecodable`.

**Cause.** The reader asked whether any value of the type could have been cut down.

**Fix,** in every SDK. It asks that of the value at hand: whether reading it fills in a default or widens an `f32`. An empty list and a `None` gain from that too.

**What is left.** A rejection whose own variant has grown is still in doubt, since it has no offset. Only the world could tell, by keeping with each outcome the version that it ran in. That changes the log's records, for an error that is loud.

**Test.** `travels.rs` in `compare-sdk`, where every eighth game rejects with an enum.
