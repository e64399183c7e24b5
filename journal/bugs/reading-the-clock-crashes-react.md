# Reading the clock crashed React

Found by a model that tested the Rust and TypeScript SDKs.

**How it showed.** `useWorld((client) => client.serverTimeMs)` ended in "Maximum update depth exceeded".

**Cause.** React renders until two readings of a store agree.

**Fix.** Each render keeps its reading until the client's version rises. A `read` may therefore return a new object too.

**Test.** "the clock is read anew for each render, and causes none".
