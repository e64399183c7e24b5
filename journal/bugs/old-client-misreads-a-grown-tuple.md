# An old client misread a tuple that had grown at its front

A model that tested the clients saw it by reading. A test in each SDK then showed that the client took the table.

**Cause.** The mend of [old-client-nested-field](old-client-nested-field.md) trims away the fields that a client lacks, by name. A tuple's names are its
positions, so after a conversion from `(x, y)` to `(zone, x, y)` an old client would read the zone as its `x`.

**Options.** A tuple that grew at its end has the same type as one that grew at its front, so the client cannot allow just the first.

**Fix.** Tuples, tuple structs and tuple variants are not trimmed, though structs inside them are. The client stops as incompatible, as released ones do.

**Tests.** "a tuple that has grown is not read by position", in each SDK's own tests. The conformance suite's tuples are in a struct that both of its modules share.

**Since 0.2.0,** nodes refuse clients of 0.1.0, so the code and the tests that served those [are gone](../client-protocol-2.md).
