# A newer client's number was stored rounded

Found by a model that tested the C, C++ and C# clients.

**How it showed.** A release widened a price from `f32` to `f64`, and its client shipped first. A call that was saved before the publish and sent after it stored 16777218 for 16777217.5,
and its result was rounded too. A result that went from `u8` to `u32` had its call undone.

**Cause.** A version served a call unless it lacked a field. So the call was pinned to the narrower version, and the world converted both ways through that.

**Fix,** in every SDK. A version serves only if it loses nothing of the arguments' type, and can hold all of the results' types. Any other call floats.
A save of 0.4.0 may have pinned such a call already. It goes to a later version with the same result bytes, or is refused as unknown, if its own version would round what the current one takes exactly.

**Cost.** More calls float: those of a client with a wider number than the world's, or with a parameter that the world lacks. Such a call waits for the frames that have come, and takes about four more bytes each way.

**What is left.** A request that is on its way at the very publish was rounded for the release that it was sent to, as it would have been had it run a moment earlier.
Refusing every `f64` that is no `f32` would refuse nearly all calls of such a client.

**Test.** `travels.rs` in `compare-sdk`.
