# React kept a rejected prediction

Found by a model that tested the Rust and TypeScript SDKs.

**How it showed.** After a rejection the page still showed the predicted position and a pending call.

**Cause.** The hooks listened to a list of events, which lacked calls, outcomes, progress, the schema, the token and closing.

**Fix.** They listen to `stateChanged`, which comes with every other event, and whenever the session is given work or changes its status.
Adding `finished` to the list would have been wrong: a listener takes outcomes, which would then leave saves unseen.

**Cost.** Every hook's `read` also runs after frames without rows. Only a changed value renders.

**Test.** "a prediction shows from the call until its rejection", and "the offset, the token and the status show without an update".
