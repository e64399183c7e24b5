# A save of 0.4.0 lost an argument that equalled its default

Found by a model that read the mends of the SDKs.

**How it showed.** A client that was ahead saved `count: 1`, its default, for a module without `count`. The call was sent from the save after a release with the default 5, and bought five.

**Cause.** The SDK of 0.4.0 pinned such a call to the version that lacked the field. The guard for those saves asked only whether a number was rounded.

**Fix,** in every SDK. The guard now compares what the module would get by way of the pinned version with what it would get directly. That covers rounding too, so the special test is gone.
If they differ, the call goes to a later version with the same result bytes, or is refused as unknown.

**Test.** `travels.rs` in `compare-sdk` changes defaults, and rewrites saves as 0.4.0 had them.
