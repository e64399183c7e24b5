# The Rust client looked a refusal up as a failure

Script: `rust-lookup-calls-a-refusal-a-failure`. A model that tested the clients and connectors found it.

In a full world a call ended as `Refused(MemoryFull)`, and the same client's `lookup` said `Failed`. The client sent the plain `Lookup` of 0.1.0, whose
answer has only the outcomes that that release knows. It now sends `ExtendedLookup`, as the other two SDKs do. Nothing else was tried, and it costs
a few bytes in the answer. The test is `a_look_up_asks_for_the_outcome_as_this_release_knows_it`.
